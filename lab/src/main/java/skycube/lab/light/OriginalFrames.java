package skycube.lab.light;

import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Consumer;
import skycube.app.SystemClock;
import skycube.cube.Now;
import skycube.cube.ViewDemand;
import skycube.hub.asks.SiteOrderBatcher;
import skycube.site.uplink.FrameCredit;
import skycube.site.uplink.FrameSource;
import skycube.wire.FlowMessage.FlowControl;
import skycube.wire.Message;
import skycube.wire.OrderMessage.Orders;

/**
 * The frames of a light site that makes its own, with a copy for each of its twins. The hubs steer only the original.
 * What they ask of a twin alone is answered by the whole group.
 */
final class OriginalFrames implements FrameSource {
    private final FrameSource frames;
    private final List<TwinFrames.Feed> feeds;
    private final TwinRequests requests;
    private final FrameTimer timer;

    /** Remembers what the group was lately asked for, so that it answers once however many of its sites are asked. */
    private SiteOrderBatcher asked = new SiteOrderBatcher();

    OriginalFrames(FrameSource frames, List<TwinFrames.Feed> feeds, TwinRequests requests, FrameTimer timer) {
        this.frames = frames;
        this.feeds = feeds;
        this.requests = requests;
        this.timer = timer;
        beginChain();
    }

    @Override
    public Optional<Built> build(long number, long bytesPerSecond, long boldestBytes, Now now) {
        Optional<Built> built = frames.build(number, bytesPerSecond, boldestBytes, now);
        built.ifPresent(frame -> {
            timer.onSent(number, frame.progress(), 0);
            feeds.forEach(feed -> feed.add(frame, now, SystemClock.elapsed()));
        });
        return built;
    }

    @Override
    public void onOrders(Orders orders, Now now) {
        var _ = newAsksIn(orders, now);
        frames.onOrders(orders, now);
    }

    @Override
    public void poll(Consumer<Message> toHubs, Now now) {
        while (requests.takeDueOrders(now).orElse(null) instanceof Orders ofTwin) {
            newAsksIn(ofTwin, now).ifPresent(news -> frames.onOrders(news, now));
        }
        if (requests.frame.getAndSet(false)) {
            frames.breakSilence();
        }
        frames.poll(toHubs.andThen(notice -> feeds.forEach(feed -> feed.add(notice))), now);
    }

    @Override
    public boolean needsNewChain() {
        return requests.newChain.get();
    }

    @Override
    public void startOver() {
        frames.startOver();
        beginChain();
    }

    @Override
    public void demand(SortedMap<Long, List<ViewDemand>> byView, Now now) {
        frames.demand(byView, now);
    }

    @Override
    public void heed(List<FlowControl> outlooks, Now now) {
        frames.heed(outlooks, now);
    }

    @Override
    public void heed(FrameCredit credit) {
        frames.heed(credit);
    }

    @Override
    public void setTailBytes(long unsent) {
        frames.setTailBytes(unsent);
    }

    @Override
    public void breakSilence() {
        frames.breakSilence();
    }

    @Override
    public void close() {
        frames.close();
    }

    @Override
    public long sealedBefore() {
        return frames.sealedBefore();
    }

    @Override
    public long backlogBytes() {
        return frames.backlogBytes();
    }

    private void beginChain() {
        asked = new SiteOrderBatcher();
        synchronized (requests) {
            feeds.forEach(TwinFrames.Feed::beginChain);
            requests.onNewChain();
        }
    }

    private Optional<Orders> newAsksIn(Orders orders, Now now) {
        if (feeds.isEmpty()) {
            return Optional.empty();
        }
        orders.asks().forEach(ask -> asked.ask(ask, now));
        return asked.take(orders.chain(), orders.seen(), now);
    }
}
