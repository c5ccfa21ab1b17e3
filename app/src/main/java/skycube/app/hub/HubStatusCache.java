package skycube.app.hub;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import skycube.app.http.Problem;
import skycube.cube.Now;
import skycube.hub.Hub;
import skycube.hub.model.FailureBoundary.Kind;
import skycube.hub.model.HubStatus;
import skycube.hub.model.StandingQuery;

/**
 * Gives {@code /metrics} and {@code /v1/status} the hub's state in time. Only the hub's thread may read that, and in a flood
 * one of its turns can take seconds. A request that the thread does not get to soon is given the last reading instead.
 */
final class HubStatusCache {
    /** A scrape takes two readings, and is promised within a second. */
    private static final long WAIT_MILLIS = 250;

    /** The status is read this often even if nobody asks, so that the last reading is never much older than a turn. */
    private static final Duration READING_GAP = Duration.ofSeconds(2);

    private final class Reading<T> {
        private final Function<Now, T> source;
        private CompletableFuture<?> underWay = CompletableFuture.completedFuture(null);
        private volatile @Nullable T last;

        Reading(Function<Now, T> source) {
            this.source = source;
        }

        Optional<T> newest() {
            renew().copy()
                    .completeOnTimeout(null, WAIT_MILLIS, TimeUnit.MILLISECONDS)
                    .join();
            return Optional.ofNullable(last);
        }

        synchronized CompletableFuture<?> renew() {
            if (underWay.isDone()) {
                underWay = hubCaller.loop().submit(now -> last = source.apply(now));
            }
            return underWay;
        }
    }

    private final HubCaller hubCaller;
    private final Reading<HubStatus> status;
    private final Reading<List<StandingQuery>> queries;

    private HubStatusCache(HubCaller hubCaller) {
        this.hubCaller = hubCaller;
        Hub hub = hubCaller.hub();
        status = new Reading<>(hub::status);
        queries = new Reading<>(_ -> hub.waitingFor().isEmpty()
                ? hub.failures().confine(Kind.REQUEST, "the list of queries", hub::queries, List::of)
                : List.of());
    }

    static HubStatusCache start(HubCaller hubCaller) {
        var statusCache = new HubStatusCache(hubCaller);
        Thread.ofVirtual().name("hub-monitor").start(statusCache::keepReading);
        return statusCache;
    }

    /** The one question that a hub answers while it is catching up. */
    HubStatus status() {
        hubCaller.requireRunning();
        return statusIfRead()
                .orElseThrow(() -> new Problem(503, "this hub is starting; ask again, or ask the other hub"));
    }

    /** Empty until the hub's thread has had its first turn. */
    Optional<HubStatus> statusIfRead() {
        return status.newest();
    }

    /** Empty while the hub does not serve. */
    List<StandingQuery> queries() {
        return queries.newest().orElse(List.of());
    }

    private void keepReading() {
        try {
            while (true) {
                var _ = status.renew();
                Thread.sleep(READING_GAP);
            }
        } catch (InterruptedException _) {
            // Requests still take their own readings.
        }
    }
}
