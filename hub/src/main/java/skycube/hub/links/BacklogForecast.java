package skycube.hub.links;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import skycube.cube.Now;
import skycube.wire.FrameMessage;
import skycube.wire.Report;

/**
 * Estimates what one site has yet to send, and how long that will take. The site knows only the windows that it has
 * loaded. Each other window is assumed to cost what its view's past windows did, and to come at their pace. Only the
 * costliest views are tracked one by one, and the others by their mean, so the work does not grow with the number of
 * views.
 */
public final class BacklogForecast {
    /** For a view of which no past window has come yet. */
    private static final long FIRST_WINDOW_BYTES = 1_000;
    /** A seal's wait and the last rounds of asks, which take time and few bytes. */
    private static final long LAST_ROUNDS_MILLIS = 3_000;

    private static final long MEMORY_MILLIS = 10_000;
    private static final int DEAREST_VIEWS = 32;

    /**
     * The windows that a site owes.
     *
     * @param windows counted once for each plan
     * @param unsent those of which it has yet to say anything complete
     * @param mergeMillis what the hub needs to merge the site's largest windows on disk, once all has come
     */
    public record Debt(int windows, OptionalLong oldestEnd, List<Unsent> unsent, long mergeMillis) {
        long unsentWindows() {
            return unsent.stream().mapToLong(Unsent::windows).sum();
        }
    }

    /** Some windows, counted by view. Many sites' debts can share one. */
    public record Unsent(long windows, Map<Long, Long> byView) {
        private Stream<Long> viewsAmong(Set<Long> views) {
            return views.size() < byView.size()
                    ? views.stream().filter(byView::containsKey)
                    : byView.keySet().stream().filter(views::contains);
        }
    }

    /** The windows of one view that were sealed already when they were first reported. */
    private static final class Past {
        long newestEnd = Long.MIN_VALUE;
        long windows;
        long bytes;

        long bytesEach(double scale) {
            return windows == 0 ? FIRST_WINDOW_BYTES : Math.round(scale * bytes / windows);
        }
    }

    private final Map<Long, Past> pasts = new HashMap<>();
    private final Past cheapViews = new Past();
    private long loadedBytes;
    private long linkRate;
    private long frameAt;

    /** What has come in pages since the last frame. */
    private long tailBytes;
    /** While there was a backlog, lately: what came, and in how long. */
    private double carriedBytes;

    private double busySeconds;
    /** The present run of past windows. */
    private long runBeganAt;

    private long runWindows;
    private long runLastAt = Now.LONG_AGO;

    void onReport(Report report, long bytes, Now now) {
        for (Report.Status status : report.statuses()) {
            if (status.fresh() && status.sealedAt() != Report.Status.OPEN) {
                Past past = pasts.computeIfAbsent(report.view(), _ -> new Past());
                past.newestEnd = Math.max(past.newestEnd, status.window().end());
                past.windows++;
                extendRun(now);
            }
        }
        if (pasts.get(report.view()) instanceof Past past
                && report.statuses().stream().anyMatch(status -> status.window().end() <= past.newestEnd)) {
            past.bytes += bytes;
        }
        if (pasts.size() > 2 * DEAREST_VIEWS) {
            poolCheapViews();
        }
    }

    void retainViews(Predicate<Long> isInUse) {
        pasts.keySet().removeIf(isInUse.negate());
    }

    void onTailBytes(long bytes) {
        tailBytes += bytes;
    }

    void onFrame(FrameMessage.Progress progress, long frameBytes, Now now) {
        long bytes = frameBytes + tailBytes;
        tailBytes = 0;
        long millis = now.since(frameAt);
        double kept = StrictMath.exp(-1.0 * millis / MEMORY_MILLIS);
        boolean wasBusy = loadedBytes > 0 && millis < MEMORY_MILLIS;
        carriedBytes = kept * carriedBytes + (wasBusy ? bytes : 0);
        busySeconds = kept * busySeconds + (wasBusy ? millis / 1e3 : 0);
        // The site prices all that it has by its last report, so one of known names makes the rest seem cheap too.
        long said = 1_000 * progress.backlogKilobytes();
        loadedBytes = said == 0 ? 0 : Math.max(said, (said + loadedBytes - bytes) / 2);
        linkRate = 1_000 * progress.kilobytesPerSecond();
        frameAt = now.elapsed();
    }

    long bytes(Debt debt) {
        if (debt.unsent.isEmpty()) {
            return loadedBytes;
        }
        // What is loaded and not yet sent belongs to past windows too, so they cost more than they seem to so far.
        long pastBytes = cheapViews.bytes
                + pasts.values().stream().mapToLong(past -> past.bytes).sum();
        double scale = 1 + loadedBytes / (1.0 + pastBytes);
        return loadedBytes
                + debt.unsent.stream().mapToLong(some -> bytesOf(some, scale)).sum();
    }

    private long bytesOf(Unsent unsent, double scale) {
        long usual = cheapViews.bytesEach(scale);
        return usual * unsent.windows
                + unsent.viewsAmong(pasts.keySet())
                        .mapToLong(view -> unsent.byView.getOrDefault(view, 0L)
                                * (pasts.getOrDefault(view, cheapViews).bytesEach(scale) - usual))
                        .sum();
    }

    /** The longer of what the bytes and the windows take: either end's work may be slower than the link. */
    long millis(Debt debt, long bytes, Now now) {
        // The site's estimate of the rate swings after a change, so it counts for only one second of what has come.
        double bytesPerSecond = (carriedBytes + linkRate) / (busySeconds + 1);
        long forBytes = Math.round(1_000 * bytes / Math.max(1, bytesPerSecond));
        long forWindows =
                now.since(runLastAt) < MEMORY_MILLIS ? debt.unsentWindows() * now.since(runBeganAt) / runWindows : 0;
        return Math.max(forBytes, forWindows) + (debt.windows > 0 ? LAST_ROUNDS_MILLIS : 0) + debt.mergeMillis;
    }

    private void poolCheapViews() {
        pasts.entrySet().stream()
                .sorted(Comparator.comparingLong(view -> -view.getValue().bytesEach(1)))
                .skip(DEAREST_VIEWS)
                .toList()
                .forEach(view -> {
                    cheapViews.windows += view.getValue().windows;
                    cheapViews.bytes += view.getValue().bytes;
                    pasts.remove(view.getKey());
                });
    }

    private void extendRun(Now now) {
        if (now.since(runLastAt) >= MEMORY_MILLIS) {
            runBeganAt = now.elapsed();
            runWindows = 0;
        }
        runWindows++;
        runLastAt = now.elapsed();
    }
}
