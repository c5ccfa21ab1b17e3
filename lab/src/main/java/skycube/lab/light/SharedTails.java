package skycube.lab.light;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.LongSupplier;
import skycube.cube.ViewDemand;
import skycube.site.uplink.ReportSource;
import skycube.site.uplink.TailLoad;
import skycube.wire.TailMessage.TailRequest;

/** Loads each tail once for an original and its twins, which then page through it at their own pace. Any thread may call it. */
final class SharedTails {
    private static final long KEPT_MILLIS = 60_000;

    private final ReportSource reports;
    private final LongSupplier clockMillis;
    private final Map<TailLoad, Long> wantedAt = new LinkedHashMap<>();

    SharedTails(ReportSource reports, LongSupplier clockMillis) {
        this.reports = reports;
        this.clockMillis = clockMillis;
    }

    synchronized void demand(SortedMap<Long, List<ViewDemand>> byView) {
        reports.demand(byView);
    }

    /** Hands out only finished loads, since an uplink cancels one that it no longer wants. One tail loads at a time, as at a real site. */
    synchronized Optional<TailLoad> find(TailRequest request, long epoch, long memoryBytes) {
        long now = clockMillis.getAsLong();
        wantedAt.values().removeIf(at -> now - at > KEPT_MILLIS);
        Optional<TailLoad> found =
                wantedAt.keySet().stream().filter(load -> load.serves(request)).findFirst();
        if (found.isEmpty() && wantedAt.keySet().stream().allMatch(TailLoad::isDone)) {
            found = reports.loadTail(request, epoch, memoryBytes);
        }
        found.ifPresent(load -> wantedAt.put(load, now));
        return found.filter(TailLoad::isDone);
    }
}
