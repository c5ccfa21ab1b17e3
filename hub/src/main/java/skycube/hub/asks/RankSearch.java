package skycube.hub.asks;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import skycube.cube.CorruptException;
import skycube.cube.NumberedKeySet;
import skycube.sql.Plan;
import skycube.wire.RankOrder;
import skycube.wire.RankReply;
import skycube.wire.ValueInterval;
import skycube.wire.codec.RankCodec;

/**
 * A hub's side of one {@linkplain RankOrder rank search}, over some sites' part in one window. Its orders follow from the sites' counts and
 * replies alone. So the other hub gives the same ones, and a search that was forgotten is played again from the stored replies.
 */
final class RankSearch {
    /** A round has about this many pieces in all, or else four for each slot. The last few slots thus end in few rounds. */
    private static final int PIECES_PER_ROUND = 1 << 14;

    private static final int LEAST_DEPTH = 2;

    /**
     * One site's exact totals.
     *
     * @param groups as the window's keys number them
     * @param values by percentile, how many each of those groups has
     */
    record SiteCounts(int[] groups, long[][] values) {}

    private static final class Slot {
        final int group;
        final int target;

        /** Among the values in the interval, from 1. */
        long rank;

        ValueInterval interval = ValueInterval.all(0);
        boolean isPicked;

        Slot(int group, int target) {
            this.group = group;
            this.target = target;
        }
    }

    /** The slots in which a site has values, ascending, with how many those are and the site's hint. */
    private record OpenSlots(IntArrayList slots, LongArrayList values, IntArrayList hints) {
        OpenSlots() {
            this(new IntArrayList(), new LongArrayList(), new IntArrayList());
        }

        void add(int slot, long count, int hint) {
            slots.add(slot);
            values.add(count);
            hints.add(hint);
        }
    }

    /** One site during one round. All sites' replies are read side by side, and their next orders written, a slot at a time. */
    private static final class Exchange {
        final OpenSlots open;
        final OpenSlots next = new OpenSlots();
        final RankCodec in;
        final RankCodec out = RankCodec.writer();
        final long[] counts;
        int at;
        long values;
        int hint;

        Exchange(OpenSlots open, byte[] reply, int depth) {
            this.open = open;
            in = RankCodec.reader(reply);
            counts = new long[1 << depth];
        }

        /** Moves to that slot, if the site has it. */
        boolean enter(int slot) {
            if (at == open.slots.size() || open.slots.getInt(at) != slot) {
                return false;
            }
            values = open.values.getLong(at);
            hint = open.hints.getInt(at++);
            return true;
        }
    }

    private final Plan plan;
    private final List<RankOrder.Target> targets;
    private final List<Slot> slots = new ArrayList<>();

    /** These three are by site. */
    private final List<OpenSlots> open = new ArrayList<>();

    private final List<List<RankOrder>> orders = new ArrayList<>();
    private final LongArrayList checksums = new LongArrayList();

    /** By percentile and group; -1 where there is none. */
    private final long[][] found;

    private IntArrayList openSlots;

    /** How many times the intervals are halved in the replies that are due; 0 for the first ones. */
    private int depth;

    RankSearch(Plan plan, NumberedKeySet keys, List<SiteCounts> sites) {
        this.plan = plan;
        RankOrder first = firstOrder(plan);
        targets = first.targets();
        found = new long[targets.size()][keys.size()];
        Arrays.stream(found).forEach(column -> Arrays.fill(column, -1));
        int[] inOrder = IntStream.range(0, keys.size()).toArray();
        IntArrays.quickSort(inOrder, keys::compare);
        for (int group : inOrder) {
            IntStream.range(0, targets.size()).forEach(target -> slots.add(new Slot(group, target)));
        }
        openSlots = IntArrayList.toList(IntStream.range(0, slots.size()));
        int[] hashes = IntStream.range(0, keys.size())
                .map(group -> RankOrder.hashOf(keys.get(group)))
                .toArray();
        for (SiteCounts site : sites) {
            addSite(site, hashes);
            orders.add(new ArrayList<>(List.of(first)));
        }
    }

    static RankOrder firstOrder(Plan plan) {
        return RankOrder.first(plan.percentiles().stream()
                .map(one -> new RankOrder.Target(one.distribution(), (float) one.fractionFromLeast()))
                .toList());
    }

    boolean isDone() {
        return openSlots.isEmpty();
    }

    /** The value of that percentile, or -1 if the group has no values. The search must be done. */
    long found(int percentile, int group) {
        return group < found[percentile].length ? found[percentile][group] : -1;
    }

    /** All that the site has been ordered, if a reply to the last is due. */
    List<RankOrder> ordersTo(int site) {
        return isDone() || (depth > 0 && open.get(site).slots.isEmpty()) ? List.of() : List.copyOf(orders.get(site));
    }

    long memoryBytes() {
        return open.stream().mapToLong(site -> 16L * site.slots.size()).sum()
                + 80L * slots.size()
                + (long) Long.BYTES * found.length * found[0].length;
    }

    /**
     * Plays the next round, and returns true, if all its replies are there.
     *
     * @param replies by site
     * @throws CorruptException if one makes no sense. The search is then of no further use
     */
    boolean advance(List<Map<Long, RankReply>> replies) {
        var exchanges = new ArrayList<Exchange>();
        var speaking = new IntArrayList();
        for (int site = 0; site < open.size(); site++) {
            if (!ordersTo(site).isEmpty()) {
                byte[] reply = RankReply.join(orders.get(site).getLast(), replies.get(site))
                        .orElse(null);
                if (reply == null) {
                    return false;
                }
                exchanges.add(new Exchange(open.get(site), reply, depth));
                speaking.add(site);
            }
        }
        playRound(exchanges);
        for (int at = 0; depth == 0 && at < exchanges.size(); at++) {
            if (exchanges.get(at).in.checksum(0) != checksums.getLong(at)) {
                throw new CorruptException("a site has counted other values than its totals say");
            }
        }
        long counted =
                openSlots.intStream().filter(slot -> !slots.get(slot).isPicked).count();
        depth = Math.clamp(
                63 - Long.numberOfLeadingZeros(PIECES_PER_ROUND / Math.max(1, counted)),
                LEAST_DEPTH,
                RankCodec.MAX_DEPTH);
        for (int at = 0; at < exchanges.size(); at++) {
            List<RankOrder> own = orders.get(speaking.getInt(at));
            own.add(new RankOrder(own.getLast().id(), exchanges.get(at).out.finish(depth)));
            open.set(speaking.getInt(at), exchanges.get(at).next);
        }
        if (isDone()) {
            slots.clear();
            orders.forEach(List::clear);
        }
        return true;
    }

    private void addSite(SiteCounts site, int[] hashes) {
        int[] rows = new int[hashes.length];
        Arrays.fill(rows, -1);
        IntStream.range(0, site.groups.length).forEach(row -> rows[site.groups[row]] = row);
        var own = new OpenSlots();
        long checksum = 0;
        for (int index = 0; index < slots.size(); index++) {
            Slot slot = slots.get(index);
            long values = rows[slot.group] < 0 ? 0 : site.values[slot.target][rows[slot.group]];
            if (values > 0) {
                own.add(index, values, 0);
                checksum += RankOrder.checksumOf(hashes[slot.group], slot.target, values);
            }
        }
        open.add(own);
        checksums.add(checksum);
    }

    private void playRound(List<Exchange> exchanges) {
        var staying = new IntArrayList();
        var present = new ArrayList<Exchange>();
        long[] sums = new long[depth == 0 ? ValueInterval.GRADES : 1 << depth];
        for (int index : openSlots) {
            present.clear();
            for (Exchange site : exchanges) {
                if (site.enter(index)) {
                    present.add(site);
                }
            }
            Arrays.fill(sums, 0);
            if (!present.isEmpty() && (depth == 0 ? centre(index, present, sums) : narrow(index, present, sums))) {
                staying.add(index);
            }
        }
        openSlots = staying;
    }

    /**
     * Each hint stands for the values from it to the nearer end. The centre is the hint at which those reach the rank. But where the sites
     * have enough values for that to take nearly all hints, it is the middle one.
     */
    private boolean centre(int index, List<Exchange> sites, long[] weights) {
        Slot slot = slots.get(index);
        RankOrder.Target target = targets.get(slot.target);
        boolean isFromTop = target.fraction() > 0.5;
        long values = 0;
        long weight = 0;
        for (Exchange site : sites) {
            site.hint = site.in.hint(slot.target, site.values, 0);
            long rank = target.rankAmong(site.values);
            long own = isFromTop ? site.values - rank + 1 : rank;
            weights[isFromTop ? weights.length - 1 - site.hint : site.hint] += own;
            weight += own;
            values += site.values;
        }
        slot.rank = plan.percentiles().get(slot.target).rank(values);
        int step = 0;
        for (long left = Math.min(isFromTop ? values - slot.rank + 1 : slot.rank, (weight + 1) / 2);
                left > weights[step];
                step++) {
            left -= weights[step];
        }
        slot.interval = ValueInterval.all(isFromTop ? weights.length - 1 - step : step);
        for (Exchange site : sites) {
            site.out.centre(slot.target, site.values, site.hint, slot.interval.centre());
            site.next.add(index, site.values, site.hint);
        }
        return true;
    }

    /** Returns whether the slot stays open. */
    private boolean narrow(int index, List<Exchange> sites, long[] sums) {
        Slot slot = slots.get(index);
        ValueInterval interval = slot.interval;
        if (slot.isPicked) {
            Exchange site = sites.getFirst();
            found[slot.target][slot.group] =
                    site.in.enter(slot.target, site.hint, interval).value(interval, 0);
            return false;
        }
        for (Exchange site : sites) {
            site.in.enter(slot.target, site.hint, interval).counts(interval, site.values, site.counts);
            for (int piece = 0; piece < sums.length; piece++) {
                sums[piece] += site.counts[piece];
            }
        }
        int piece = 0;
        for (; slot.rank > sums[piece]; piece++) {
            slot.rank -= sums[piece];
        }
        slot.interval = interval.piece(depth, piece);
        for (Exchange site : sites) {
            site.out.enter(slot.target, site.hint, interval).piece(interval, site.counts, piece);
            long values = site.counts[piece];
            if (values > 0 && !slot.interval.isSingle()) {
                boolean hasAll = values == sums[piece] && values <= RankCodec.MAX_PICKED;
                slot.isPicked = site.out.pick(slot.interval, values, hasAll ? (int) slot.rank : 0) > 0;
                site.next.add(index, values, site.hint);
            }
        }
        found[slot.target][slot.group] = slot.interval.low();
        return !slot.interval.isSingle();
    }
}
