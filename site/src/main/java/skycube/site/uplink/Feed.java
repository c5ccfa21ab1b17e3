package skycube.site.uplink;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import skycube.cube.Demand;
import skycube.cube.Now;
import skycube.site.Cube;
import skycube.wire.FrameCodec;
import skycube.wire.Message.Gone;
import skycube.wire.Message.Orders;
import skycube.wire.Message.Progress;

/**
 * Builds one chain's frames. Each spends its bytes in this order: the refreshes that are due, cheapest first, none
 * beyond a fair share of the link; then top-ups, the window that is nearest to done first.
 */
final class Feed {
    /** Cuts made only to see whether the cube has caught up with a new view are no closer than this. */
    private static final long CUT_GAP_MILLIS = 200;
    /** With no view to report, an empty frame still shows the hubs the site and its time. */
    private static final long LONGEST_SILENCE_MILLIS = 8_000;

    private static final long IDLE_MILLIS = 45_000;
    /** Long enough for the hub's next ask to arrive. */
    private static final long IDLE_WHEN_SHORT_MILLIS = 3_000;

    private static final long SMALL_BYTES = 1 << 20;

    record Built(byte[] frame, Progress progress) {}

    private record Errand(Channel channel, Outbox outbox, long bytes) {
        /** An open window will need the link again anyway, so finishing a sealed one is worth more. */
        long rank() {
            return outbox.isSealed() ? bytes : 4 * bytes;
        }
    }

    private final Uplink.Parts parts;
    private final FrameCodec.Encoder encoder;
    private final SortedMap<Long, Channel> channels = new TreeMap<>();
    private final Deque<Channel> due = new ArrayDeque<>();
    private Cube.Cut cut;
    private long cutAt = Now.LONG_AGO;
    private long builtAt = Now.LONG_AGO;
    private long fairBytes;
    private long backlogBytes;

    Feed(Uplink.Parts parts) {
        this.parts = parts;
        encoder = parts.codec().encoder();
        cut = parts.cube().cut();
    }

    long backlogBytes() {
        return backlogBytes;
    }

    void demand(SortedMap<Long, List<Demand>> byView) {
        for (long view : List.copyOf(channels.keySet())) {
            if (!byView.containsKey(view)) {
                Channel channel = requireNonNull(channels.remove(view));
                channel.windows().close();
                due.remove(channel);
            }
        }
        byView.forEach((view, demands) -> channels.computeIfAbsent(
                        view,
                        _ -> new Channel(
                                parts.cube(),
                                demands.getFirst().view(),
                                parts.layout().schema()))
                .demand(demands, cut.sealedBefore()));
    }

    void onOrders(Orders orders, Now now) {
        orders.steers().forEach(steer -> withView(steer.view(), windows -> windows.onSteer(steer)));
        orders.asks()
                .forEach(ask ->
                        withView(ask.view(), windows -> windows.onAsk(ask, orders.seen(), cut.sealedBefore(), now)));
    }

    /** Keeps loads going, and memory within its budget. Views that hold little are never kept waiting by the others. */
    void poll(Consumer<Gone> onGone, Now now) {
        boolean isShort =
                channels.values().stream().mapToLong(Feed::sealedBytes).sum() > parts.memoryBytes();
        channels.forEach((view, channel) -> {
            channel.windows().forgetIdle(now.elapsed() - IDLE_MILLIS, 0);
            if (isShort) {
                channel.windows().forgetIdle(now.elapsed() - IDLE_WHEN_SHORT_MILLIS, SMALL_BYTES / 4);
            }
            channel.poll(
                    !isShort || sealedBytes(channel) < SMALL_BYTES,
                    window -> onGone.accept(new Gone(view, window)),
                    now);
        });
    }

    /** The next frame, if there is anything to say. Call it only when the link can take one. */
    Optional<Built> build(long number, long bytesPerSecond, Now now) {
        if (due.isEmpty()) {
            cutIfDue(bytesPerSecond, now);
        }
        long maxBytes = reportBytes(bytesPerSecond);
        var draft = new Draft(encoder, number, maxBytes);
        // A costly refresh does not share a frame with the cheap ones before it, which would wait for it.
        while (!due.isEmpty()
                && draft.room() > 0
                && (draft.isEmpty() || due.element().wantedBytes() < draft.room())) {
            due.remove().refresh(cut, Math.min(fairBytes, maxBytes), draft, now);
        }
        if (due.isEmpty()) {
            topUp(draft, now);
        }
        if (draft.isEmpty() && now.since(builtAt) < LONGEST_SILENCE_MILLIS) {
            return Optional.empty();
        }
        builtAt = now.elapsed();
        return Optional.of(new Built(
                encoder.finish(),
                new Progress(
                        cut.position(), cut.sealedBefore(), now.wall(), bytesPerSecond / 1_000, backlogBytes / 1_000)));
    }

    void close() {
        channels.values().forEach(channel -> channel.windows().close());
        parts.cube().stopCutting();
    }

    private void cutIfDue(long bytesPerSecond, Now now) {
        boolean wanted = now.since(cutAt) >= LONGEST_SILENCE_MILLIS
                || channels.values().stream().anyMatch(channel -> channel.isDue(now));
        if (!wanted || now.since(cutAt) < CUT_GAP_MILLIS) {
            return;
        }
        cut = parts.cube().cut();
        cutAt = now.elapsed();
        channels.values().forEach(channel -> channel.onCut(cut));
        // Sorting by magnitude alone keeps the order much the same from frame to frame, which the codec can predict.
        channels.values().stream()
                .filter(channel -> channel.isInCut() && channel.isDue(now))
                .sorted(Comparator.comparingInt(channel -> 64 - Long.numberOfLeadingZeros(channel.wantedBytes() >> 12)))
                .forEach(due::add);
        fairBytes = fairShare(2 * bytesPerSecond);
    }

    /** The most that any one refresh may take so that all fit the budget: what is cheaper than that gives up nothing. */
    private long fairShare(long budget) {
        long[] wanted = due.stream().mapToLong(Channel::wantedBytes).sorted().toArray();
        long left = budget;
        int served = 0;
        for (; served < wanted.length - 1 && wanted[served] <= left / (wanted.length - served); served++) {
            left -= wanted[served];
        }
        return left / Math.max(1, wanted.length - served);
    }

    private void topUp(Draft draft, Now now) {
        for (Channel channel : channels.values()) {
            if (channel.hasNewSeries() && draft.room() > 0) {
                channel.topUp(List.of(), draft.room(), draft, now);
            }
        }
        List<Errand> errands = errands();
        backlogBytes = errands.stream().mapToLong(Errand::bytes).sum();
        for (Errand errand : errands) {
            if (draft.room() == 0 || (!draft.isEmpty() && errand.bytes() > draft.room())) {
                return;
            }
            if (errand.outbox().backlog() > 0) {
                errand.channel().topUp(List.of(errand.outbox()), draft.room(), draft, now);
            }
            backlogBytes -= errand.bytes() - errand.channel().backlogBytes(errand.outbox());
        }
    }

    private List<Errand> errands() {
        var errands = new ArrayList<Errand>();
        for (Channel channel : channels.values()) {
            for (Outbox outbox : channel.windows().all()) {
                long bytes = channel.backlogBytes(outbox);
                if (bytes > 0) {
                    errands.add(new Errand(channel, outbox, bytes));
                }
            }
        }
        errands.sort(Comparator.comparingLong(Errand::rank));
        return errands;
    }

    /** A fifth of a second on a good link, which a tenfold drop makes two; up to half a second on one that has dropped. */
    private static long reportBytes(long bytesPerSecond) {
        return Math.clamp(bytesPerSecond / 5, Math.min(100_000, bytesPerSecond / 2), 500_000);
    }

    private static long sealedBytes(Channel channel) {
        long bytes = 0;
        for (Outbox outbox : channel.windows().all()) {
            bytes += outbox.isSealed() ? outbox.memoryBytes() : 0;
        }
        return bytes;
    }

    private void withView(long view, Consumer<Windows> action) {
        Channel channel = channels.get(view);
        if (channel != null) {
            action.accept(channel.windows());
        }
    }
}
