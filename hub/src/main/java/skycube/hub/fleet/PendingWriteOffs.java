package skycube.hub.fleet;

import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import skycube.cube.Now;

/**
 * The write-offs that were lately asked for, and that cannot be decided alone. A hub that may have missed a change needs every site
 * that stays, and a write-off needs the other hub unless that is removed with it. An operator asks for one thing at a time, so
 * the last request carries out the earlier ones too.
 */
final class PendingWriteOffs {
    private static final Duration LIFE = Duration.ofMinutes(10);

    private record Request(long from, long askedAt) {}

    private final SortedMap<String, Request> bySite = new TreeMap<>();

    void add(String site, long from, Now now) {
        bySite.put(site, new Request(from, now.elapsed()));
    }

    /** A site that has come back was not lost, and its next outage is no reason to write it off. */
    void forgetThoseOf(Predicate<String> isBack) {
        bySite.keySet().removeIf(isBack);
    }

    /** Says in the outcome of the request of that time if it stays noted. A request that is settled does not. */
    ChangeOutcome explain(String site, Now asked, ChangeOutcome outcome) {
        if (!(outcome instanceof ChangeOutcome.Unsettled(String reason))) {
            bySite.remove(site);
            return outcome;
        }
        return of(List.of(site), asked).isEmpty()
                ? outcome
                : new ChangeOutcome.Unsettled(
                        ("%s. This write-off stays noted at this hub for %d minutes. Those of lost sites, and the removal of a lost hub,"
                                        + " take effect together once they are enough")
                                .formatted(reason, LIFE.toMinutes()));
    }

    /** For each of those sites that has such a request, the time from which it is to be written off. */
    SortedMap<String, Long> of(List<String> sites, Now now) {
        var times = new TreeMap<String, Long>();
        bySite.forEach((site, request) -> {
            if (sites.contains(site) && now.since(request.askedAt) < LIFE.toMillis()) {
                times.put(site, request.from);
            }
        });
        return times;
    }
}
