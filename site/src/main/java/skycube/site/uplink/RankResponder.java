package skycube.site.uplink;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Function;
import skycube.cube.ViewShape;
import skycube.cube.aggregate.SpanValues;
import skycube.wire.RankOrder;
import skycube.wire.RankReply;

/** Serves the {@linkplain RankOrder rank searches} of one sealed window within one chain. Whatever it forgets, it can work out again. */
final class RankResponder {
    /** There is a search for each list of percentiles and set of sites that the view's queries have. They may take this much together. */
    private static final long MOST_SEARCH_BYTES = 48 << 20;

    /** So many searches are kept whatever their size. */
    private static final int LEAST_SEARCHES = 16;

    private static final long MOST_REPLY_BYTES = 8 << 20;
    private static final int LEAST_REPLIES = 16 * LEAST_SEARCHES;

    /** What a search or a reply takes, with its order, beside its contents. */
    private static final long ENTRY_BYTES = 500;

    private final ViewShape shape;

    /** By the order that each has answered last. Those at work are not among them. */
    private final SequencedMap<Long, RankCounter> counters = new LinkedHashMap<>();

    private final SequencedMap<RankOrder, byte[]> replies = new LinkedHashMap<>();

    /** By the key of a reply's last part, the frame that has it. One that waits here counts as in the last possible frame. */
    private final Map<Long, Long> frames = new HashMap<>();

    private final Deque<RankReply> unsent = new ArrayDeque<>();
    private long memoryBytes;

    RankResponder(ViewShape shape) {
        this.shape = shape;
    }

    /**
     * Returns the work that answers the last of those orders, if it needs any. Any thread may do that, and this one must then run its
     * result. Orders that go on from nothing known here are dropped: the hub repeats them with all the earlier ones.
     *
     * @param seen the first frame that the hub had not applied when it asked
     */
    Optional<Function<SpanValues, Runnable>> onOrders(List<RankOrder> orders, long seen) {
        RankOrder last = orders.getLast();
        if (replies.get(last) instanceof byte[] reply) {
            send(last, reply, seen);
            return Optional.empty();
        }
        for (int first = orders.size() - 1; first >= 0; first--) {
            long after = orders.get(first).after();
            RankCounter counter = after == RankOrder.START ? new RankCounter(shape) : counters.remove(after);
            if (counter != null) {
                List<RankOrder> due = orders.subList(first, orders.size());
                return Optional.of(values -> answer(counter, due, values));
            }
        }
        return Optional.empty();
    }

    /** Has the next report say that groups cross without their histograms. */
    void announceLackOfHistograms() {
        unsent.addFirst(RankReply.WITHOUT_HISTOGRAMS);
    }

    /** About how many cells would take as many bytes as its unsent replies. */
    long cells() {
        return unsent.isEmpty()
                ? 0
                : unsent.stream().mapToLong(part -> 1 + part.bytes().length).sum();
    }

    long memoryBytes() {
        return memoryBytes;
    }

    /** Takes at least one part, if there is any. */
    List<RankReply> take(long maxCells, long frame) {
        var taken = new ArrayList<RankReply>();
        for (long cells = 0; !unsent.isEmpty() && (taken.isEmpty() || cells < maxCells); ) {
            taken.add(unsent.remove());
            cells += taken.getLast().heapBytes();
            frames.replace(taken.getLast().key(), frame);
        }
        return taken.isEmpty() ? List.of() : taken;
    }

    private Runnable answer(RankCounter counter, List<RankOrder> orders, SpanValues values) {
        var answered = new LinkedHashMap<RankOrder, byte[]>();
        orders.forEach(order -> answered.put(order, counter.answer(order, values)));
        return () -> {
            replies.putAll(answered);
            if (!counter.isDone()) {
                counters.put(counter.lastOrder(), counter);
            }
            send(orders.getLast(), answered.lastEntry().getValue(), 0);
            trim();
        };
    }

    private void send(RankOrder order, byte[] reply, long seen) {
        List<RankReply> parts = RankReply.partsOf(order, reply);
        if (frames.getOrDefault(parts.getLast().key(), -1L) < seen) {
            frames.put(parts.getLast().key(), Long.MAX_VALUE);
            unsent.addAll(parts);
        }
    }

    private void trim() {
        long searchBytes = counters.values().stream()
                .mapToLong(counter -> ENTRY_BYTES + counter.memoryBytes())
                .sum();
        while (counters.size() > LEAST_SEARCHES && searchBytes > MOST_SEARCH_BYTES) {
            searchBytes -= ENTRY_BYTES + counters.pollFirstEntry().getValue().memoryBytes();
        }
        long replyBytes = replies.values().stream()
                .mapToLong(reply -> ENTRY_BYTES + reply.length)
                .sum();
        if (replies.size() > LEAST_REPLIES && replyBytes > MOST_REPLY_BYTES) {
            replies.clear();
            frames.clear();
            replyBytes = 0;
        }
        memoryBytes = searchBytes + replyBytes;
    }
}
