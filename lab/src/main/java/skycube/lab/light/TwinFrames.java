package skycube.lab.light;

import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.ViewDemand;
import skycube.site.uplink.FrameCredit;
import skycube.site.uplink.FrameSource;
import skycube.wire.FlowMessage.FlowControl;
import skycube.wire.FrameMessage.Progress;
import skycube.wire.Message;
import skycube.wire.OrderMessage.Orders;

/**
 * A twin's frames, which are its original's. A chain can be decoded only from its first frame, so a twin begins a chain
 * whenever its original does, and has the original begin one when it needs one itself.
 */
final class TwinFrames implements FrameSource {
    /** The original began to build the frame at {@code begun}, and had it ready at the elapsed time {@code readyAt}. */
    private record Copy(Built built, Now begun, long readyAt) {}

    private record Chain(Queue<Copy> frames, Queue<Message> notices) {
        Chain() {
            this(new ConcurrentLinkedQueue<>(), new ConcurrentLinkedQueue<>());
        }
    }

    /** Carries an original's chains to one twin. Only the original's thread may call it. */
    static final class Feed {
        /** The newest chain, until the twin has begun it. */
        private final AtomicReference<@Nullable Chain> offered = new AtomicReference<>();

        private Chain newest = new Chain();

        void beginChain() {
            newest = new Chain();
            offered.set(newest);
        }

        void add(Built frame, Now begun, long readyAt) {
            newest.frames().add(new Copy(frame, begun, readyAt));
        }

        void add(Message notice) {
            newest.notices().add(notice);
        }
    }

    private final Feed feed;
    private final TwinRequests requests;
    private final long lagMillis;
    private final TwinLinkControl link;
    private final FrameTimer timer;

    /** Null while it waits for the original's next chain. */
    private @Nullable Chain chain;

    private long sealedBefore;
    private long framesBacklogBytes;

    TwinFrames(Feed feed, TwinRequests requests, long lagMillis, TwinLinkControl link, FrameTimer timer) {
        this.feed = feed;
        this.requests = requests;
        this.lagMillis = lagMillis;
        this.link = link;
        this.timer = timer;
        startOver();
    }

    @Override
    public void startOver() {
        // Without the lock, a twin could ask for a chain just after the original has begun one for it.
        synchronized (requests) {
            chain = feed.offered.getAndSet(null);
            if (chain == null) {
                requests.newChain.set(true);
            }
        }
    }

    @Override
    public boolean needsNewChain() {
        return chain != null && feed.offered.get() != null;
    }

    @Override
    public void poll(Consumer<Message> toHubs, Now now) {
        chain = chain == null ? feed.offered.getAndSet(null) : chain;
        while (chain != null && chain.notices().poll() instanceof Message notice) {
            toHubs.accept(notice);
        }
        link.setFrameDue(dueFrame(now) != null);
    }

    @Override
    public Optional<Built> build(long number, long bytesPerSecond, long boldestBytes, Now now) {
        link.setFrameDue(false);
        if (chain == null || !(dueFrame(now) instanceof Copy next)) {
            return Optional.empty();
        }
        chain.frames().remove();
        Progress then = next.built().progress();
        sealedBefore = then.sealedBefore();
        framesBacklogBytes = 1_000 * then.backlogKilobytes();
        timer.onSent(number, then, now.since(next.readyAt()));
        return Optional.of(new Built(
                next.built().frame(),
                new Progress(
                        then.position(),
                        Math.min(then.cutAgeMillis() + now.since(next.begun().elapsed()), Integer.MAX_VALUE - 1),
                        then.sealedBefore(),
                        now.wall(),
                        bytesPerSecond / 1_000,
                        then.backlogKilobytes(),
                        then.silentProducers())));
    }

    @Override
    public void onOrders(Orders orders, Now now) {
        if (!orders.asks().isEmpty() && !needsNewChain()) {
            requests.add(orders, now);
        }
    }

    @Override
    public void breakSilence() {
        requests.frame.set(true);
    }

    @Override
    public long sealedBefore() {
        return sealedBefore;
    }

    @Override
    public long backlogBytes() {
        return framesBacklogBytes;
    }

    // The original's demands, limits and backlog decide what the frames hold, so a twin has no use for its own.

    @Override
    public void demand(SortedMap<Long, List<ViewDemand>> byView, Now now) {}

    @Override
    public void heed(List<FlowControl> outlooks, Now now) {}

    @Override
    public void heed(FrameCredit credit) {}

    @Override
    public void setTailBytes(long unsent) {}

    @Override
    public void close() {}

    private @Nullable Copy dueFrame(Now now) {
        return chain != null && chain.frames().peek() instanceof Copy next && now.since(next.readyAt()) >= lagMillis
                ? next
                : null;
    }
}
