package skycube.site.uplink;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.CorruptException;
import skycube.cube.HistogramBuckets;
import skycube.cube.NumberedKeySet;
import skycube.cube.ViewShape;
import skycube.cube.aggregate.SpanValues;
import skycube.wire.RankOrder;
import skycube.wire.RankOrder.Target;
import skycube.wire.ValueInterval;
import skycube.wire.codec.RankCodec;

/**
 * A site's side of one {@linkplain RankOrder rank search}. It reads the window's values again for each round, until so few are left in
 * the open slots that it can keep them. Its memory therefore follows the groups, however long the window is. One thread at a time may use it.
 */
final class RankCounter {
    /** They take 20 MB. */
    private static final int MOST_KEPT_VALUES = 1 << 20;

    private static final long SLOT_BYTES = 150;
    private static final long VALUE_BYTES = 20;

    private static final class Slot {
        final int group;
        final int target;
        final int hint;
        ValueInterval interval;

        /** How many of the site's values lie in the interval. */
        long values;

        /** See {@link RankCodec#pick}. */
        int pick;

        /** By piece, how many values it has. If the slot is picked, the values themselves. */
        long[] tally = {};

        int picked;

        Slot(int group, int target, int hint, long values) {
            this.group = group;
            this.target = target;
            this.hint = hint;
            this.values = values;
            interval = ValueInterval.all(hint);
        }

        void add(int depth, long value, long count) {
            if (pick == 0) {
                tally[interval.pieceOf(depth, value)] += count;
            } else {
                Arrays.fill(tally, picked, picked + (int) count, value);
                picked += (int) count;
            }
        }
    }

    private record KeptValues(List<Slot> slots, LongArrayList values, IntArrayList counts) {
        KeptValues() {
            this(new ArrayList<>(), new LongArrayList(), new IntArrayList());
        }
    }

    private final ViewShape shape;
    private List<Target> targets = List.of();
    private NumberedKeySet groups = new NumberedKeySet();

    /** The open ones, in the order of their groups' keys and then of the targets. */
    private List<Slot> slots = List.of();

    private @Nullable KeptValues kept;
    private long lastOrder = RankOrder.START;
    private int rounds;

    RankCounter(ViewShape shape) {
        this.shape = shape;
    }

    /** The id of the order that it has answered last. */
    long lastOrder() {
        return lastOrder;
    }

    boolean isDone() {
        return slots.stream().allMatch(slot -> slot.pick > 0);
    }

    long memoryBytes() {
        return groups.memoryBytes() + SLOT_BYTES * slots.size() + (kept == null ? 0 : VALUE_BYTES * kept.slots.size());
    }

    /** Returns the reply. If it throws, the counter is of no further use. */
    byte[] answer(RankOrder order, SpanValues source) {
        if (order.after() != lastOrder) {
            throw new CorruptException("the orders of a rank search have a gap");
        }
        lastOrder = order.id();
        if (rounds++ == 0) {
            targets = order.targets();
            return hints(source.read(shape, () -> new GradeHistograms(shape)));
        }
        RankCodec in = RankCodec.reader(order.bytes());
        if (rounds == 2) {
            slots.forEach(slot -> slot.interval = ValueInterval.all(in.centre(slot.target, slot.values, slot.hint, 0)));
        } else {
            narrow(in);
        }
        count(in.depth(), source);
        return counts();
    }

    private byte[] hints(GradeHistograms histograms) {
        groups = histograms.groups();
        int[] inOrder = IntStream.range(0, groups.size()).toArray();
        IntArrays.quickSort(inOrder, groups::compare);
        RankCodec out = RankCodec.writer();
        slots = new ArrayList<>();
        long checksum = 0;
        for (int group : inOrder) {
            for (int target = 0; target < targets.size(); target++) {
                long values = histograms.values(group, targets.get(target).distribution());
                if (values > 0) {
                    int hint = out.hint(target, values, histograms.gradeOf(group, targets.get(target)));
                    slots.add(new Slot(group, target, hint, values));
                    checksum += RankOrder.checksumOf(RankOrder.hashOf(groups.get(group)), target, values);
                }
            }
        }
        out.checksum(checksum);
        return out.finish(0);
    }

    private void narrow(RankCodec in) {
        var open = new ArrayList<Slot>();
        for (Slot slot : slots) {
            int piece = slot.pick > 0
                    ? RankCodec.OUT
                    : in.enter(slot.target, slot.hint, slot.interval).piece(slot.interval, slot.tally, 0);
            slot.values = 0;
            if (piece != RankCodec.OUT) {
                slot.interval = slot.interval.piece(Integer.numberOfTrailingZeros(slot.tally.length), piece);
                slot.values = slot.interval.isSingle() ? 0 : slot.tally[piece];
            }
            if (slot.values > 0) {
                slot.pick = in.pick(slot.interval, slot.values, 0);
                open.add(slot);
            }
        }
        slots = open;
    }

    private void count(int depth, SpanValues source) {
        boolean keeps = slots.stream().mapToLong(slot -> slot.values).sum() <= MOST_KEPT_VALUES;
        if (!(kept instanceof KeptValues earlier)) {
            kept = source.read(shape, () -> new Pass(depth, keeps)).found;
            return;
        }
        var pass = new Pass(depth, true);
        for (int at = 0; at < earlier.slots.size(); at++) {
            pass.add(earlier.slots.get(at), earlier.values.getLong(at), earlier.counts.getInt(at));
        }
        kept = pass.found;
    }

    private byte[] counts() {
        RankCodec out = RankCodec.writer();
        for (Slot slot : slots) {
            out.enter(slot.target, slot.hint, slot.interval);
            if (slot.pick > 0) {
                Arrays.sort(slot.tally);
                out.value(slot.interval, slot.tally[slot.pick - 1]);
            } else {
                out.counts(slot.interval, slot.values, slot.tally);
            }
        }
        return out.finish(0);
    }

    /** Fills the slots' tallies from nothing. */
    private final class Pass implements SpanValues.Reader {
        private final int depth;
        private final @Nullable KeptValues found;

        /** By group, the place of its first open slot, or else the number of slots. */
        private final int[] firstSlots = new int[groups.size()];

        /** By group, the first and the last bucket that any of its open slots meets. They spare most cells a look at the slots. */
        private final char[] buckets = new char[2 * groups.size()];

        private final List<Slot> inCell = new ArrayList<>();

        Pass(int depth, boolean keeps) {
            this.depth = depth;
            found = keeps ? new KeptValues() : null;
            Arrays.fill(firstSlots, slots.size());
            for (int at = slots.size() - 1; at >= 0; at--) {
                Slot slot = slots.get(at);
                int first = HistogramBuckets.of(slot.interval.low());
                int last = HistogramBuckets.of(slot.interval.high());
                boolean hasOthers = firstSlots[slot.group] < slots.size();
                buckets[2 * slot.group] = (char) (hasOthers ? Math.min(first, buckets[2 * slot.group]) : first);
                buckets[2 * slot.group + 1] = (char) Math.max(last, buckets[2 * slot.group + 1]);
                firstSlots[slot.group] = at;
                slot.tally = new long[slot.pick > 0 ? (int) slot.values : 1 << depth];
                slot.picked = 0;
            }
        }

        @Override
        public boolean enter(int distribution, byte[] key, int keyLength, int bucket) {
            int group = groups.find(key, 0, keyLength);
            if (bucket < buckets[2 * group] || bucket > buckets[2 * group + 1]) {
                return false;
            }
            inCell.clear();
            for (int at = firstSlots[group]; at < slots.size() && slots.get(at).group == group; at++) {
                Slot slot = slots.get(at);
                if (targets.get(slot.target).distribution() == distribution && slot.interval.meets(bucket)) {
                    inCell.add(slot);
                }
            }
            return !inCell.isEmpty();
        }

        @Override
        public void add(long value, long count) {
            for (int at = 0; at < inCell.size(); at++) {
                add(inCell.get(at), value, count);
            }
        }

        void add(Slot slot, long value, long count) {
            if (slot.values > 0 && slot.interval.contains(value)) {
                slot.add(depth, value, count);
                if (found != null) {
                    found.slots.add(slot);
                    found.values.add(value);
                    found.counts.add((int) count);
                }
            }
        }
    }
}
