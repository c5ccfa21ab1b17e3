package skycube.lab.light;

import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CopyOnWriteArrayList;
import skycube.app.SystemClock;
import skycube.cube.Now;
import skycube.cube.ViewDemand;
import skycube.lab.traffic.HashedRandom;
import skycube.site.uplink.FrameSource;
import skycube.site.uplink.ReportSource;
import skycube.site.uplink.TailLoad;
import skycube.wire.TailMessage.TailRequest;

/**
 * One original and its twins. Each has a real uplink on a thread of its own, with its own sessions, votes, chains and
 * deliveries. They share the costly work, which is to make frames and to sort tails.
 */
final class TwinGroup {
    /** A twin sends each frame up to this much later than its original, as if its leader were slower. */
    private static final int LONGEST_LAG_MILLIS = 300;

    private final ReportSource reports;
    private final SharedTails tails;
    private final List<TwinFrames.Feed> feeds = new CopyOnWriteArrayList<>();
    private final TwinRequests requests = new TwinRequests();

    /** @param reports those of the original's cube */
    TwinGroup(ReportSource reports) {
        this.reports = reports;
        tails = new SharedTails(reports, SystemClock::elapsed);
    }

    ReportSource original(FrameTimer timer) {
        return new ReportSource() {
            @Override
            public FrameSource beginFrames(Now now) {
                return new OriginalFrames(reports.beginFrames(now), feeds, requests, timer);
            }

            @Override
            public void demand(SortedMap<Long, List<ViewDemand>> byView) {
                tails.demand(byView);
            }

            @Override
            public Optional<TailLoad> loadTail(TailRequest request, long epoch, long memoryBytes) {
                return feeds.isEmpty()
                        ? reports.loadTail(request, epoch, memoryBytes)
                        : tails.find(request, epoch, memoryBytes);
            }
        };
    }

    /** The original must demand the twin's views too. */
    ReportSource addTwin(String site, TwinLinkControl link, FrameTimer timer) {
        var feed = new TwinFrames.Feed();
        feeds.add(feed);
        long lagMillis = Math.floorMod(HashedRandom.roll(0, site.hashCode()), LONGEST_LAG_MILLIS);
        return new ReportSource() {
            @Override
            public FrameSource beginFrames(Now now) {
                return new TwinFrames(feed, requests, lagMillis, link, timer);
            }

            @Override
            public void demand(SortedMap<Long, List<ViewDemand>> byView) {}

            @Override
            public Optional<TailLoad> loadTail(TailRequest request, long epoch, long memoryBytes) {
                return tails.find(request, epoch, memoryBytes);
            }
        };
    }
}
