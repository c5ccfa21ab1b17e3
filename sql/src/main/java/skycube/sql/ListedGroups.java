package skycube.sql;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Fold;
import skycube.cube.NumberedKeySet;
import skycube.cube.columns.KeyFilter;

/**
 * All that it takes to give an answer's rows again: the groups that it lists, in some order, and which of them are in
 * doubt. Nothing in it changes, so it is safe for any thread.
 */
public final class ListedGroups {
    final CompiledPlan plan;
    final BoundedGroups groups;
    /** By place, the row of {@link #groups}. */
    final int[] rows;
    /** By row of {@link #groups}. */
    final BitSet maybe;

    ListedGroups(CompiledPlan plan, BoundedGroups groups, int[] rows, BitSet maybe) {
        this.plan = plan;
        this.groups = groups;
        this.rows = rows;
        this.maybe = maybe;
    }

    public Plan plan() {
        return plan;
    }

    public int count() {
        return rows.length;
    }

    /** The keys of all the groups that the rows were chosen from. */
    public NumberedKeySet keys() {
        return groups.keys();
    }

    /** The groups that pass a test of the plan's outputs. */
    public ListedGroups where(KeyFilter filter) {
        var cursor = new GroupEvaluationCursor(plan, groups);
        IntFunction<@Nullable Object> outputs =
                output -> plan.select().get(output).of(cursor).shown();
        return inOrderOf(RowPicker.where(rows, row -> {
            cursor.at(row);
            return filter.passes(outputs);
        }));
    }

    /** In the answer's order. */
    public ListedGroups sorted() {
        return inOrderOf(RowPicker.first(
                rows.length, rows, new UncertainGroupOrder(plan, groups, rows).by(UncertainGroupOrder.Case.ESTIMATED)));
    }

    /** In the order of the groups that the rows were chosen from. */
    public ListedGroups inOrderOfGroups() {
        return inOrderOf(IntStream.of(rows).sorted().toArray());
    }

    /** Visits the row of each listed group, which must be exact, with bytes that sort as ORDER BY does. */
    public void forEachSortKey(ObjIntConsumer<byte[]> visitor) {
        var ordering = new UncertainGroupOrder(plan, groups, rows);
        IntStream.of(rows).forEach(row -> visitor.accept(ordering.sortKey(row), row));
    }

    /** A copy of those places, which keeps no other group alive. */
    public ListedGroups part(int from, int to) {
        int[] kept = Arrays.copyOfRange(rows, from, to);
        long keyBytes = IntStream.of(kept).mapToLong(keys()::length).sum();
        NumberedKeySet keys = NumberedKeySet.listed(kept.length, keyBytes, place -> keys().get(kept[place]));
        long[][] low = new long[groups.low().length][];
        long[][] high = new long[low.length][];
        for (int slot = 0; slot < low.length; slot++) {
            low[slot] = pick(groups.low()[slot], kept);
            high[slot] = hasOneEnd(slot) ? low[slot] : pick(groups.high()[slot], kept);
        }
        int[] places = IntStream.range(0, kept.length).toArray();
        var doubtful = new BitSet();
        IntStream.of(places).filter(place -> maybe.get(kept[place])).forEach(doubtful::set);
        var large = new LargeSumBounds();
        IntStream.of(places).forEach(place -> large.copyRow(place, groups.large(), kept[place]));
        return new ListedGroups(plan, new BoundedGroups(keys, low, high, large, null), places, doubtful);
    }

    /** In this listing's order, which is the answer's only if it is {@link #sorted}. */
    public List<Row> page(int offset, int limit) {
        var cursor = new GroupEvaluationCursor(plan, groups);
        return IntStream.range(offset, (int) Math.min(rows.length, (long) offset + limit))
                .mapToObj(place -> row(cursor, rows[place]))
                .toList();
    }

    /** How much that output's true values, over all groups, exceed the listed lower bounds. It is known only for a plain count or sum of a plan that lists all groups. */
    public OptionalLong withheld(int output) {
        if (plan.listsAll()
                && groups.totals() instanceof long[] totals
                && plan.select().get(output).value() instanceof TypedNumber quantity
                && quantity.term() instanceof AggregateTerm total
                && (total instanceof AggregateTerm.Count || total instanceof AggregateTerm.Sum)
                && totals[total.slot()] != Fold.UNBOUNDED) {
            long listed = LongStream.of(pick(groups.low()[total.slot()], rows)).reduce(0, Fold::add);
            return listed <= totals[total.slot()]
                    ? OptionalLong.of(totals[total.slot()] - listed)
                    : OptionalLong.empty();
        }
        return OptionalLong.empty();
    }

    /** How many of those places it takes for their keys to have {@link Rows#PORTION_BYTES}; all, if they have fewer. */
    public int portionSize(int offset, int limit) {
        int size = 0;
        for (long bytes = 0; size < Math.min(limit, rows.length - offset) && bytes < Rows.PORTION_BYTES; size++) {
            bytes += keys().length(rows[offset + size]);
        }
        return size;
    }

    /** The lengths of the listed groups' keys together. */
    public long listedKeyBytes() {
        return IntStream.of(rows).mapToLong(keys()::length).sum();
    }

    /** The keys count in full. Revisions share them with their board, but may be all that keeps them. */
    long memoryBytes() {
        long ends = IntStream.range(0, groups.low().length)
                .map(slot -> hasOneEnd(slot) ? 1 : 2)
                .sum();
        return keys().memoryBytes()
                + groups.large().memoryBytes()
                + Long.BYTES * ends * keys().size()
                + (long) Integer.BYTES * rows.length;
    }

    ListedGroups inOrderOf(int[] someRows) {
        return new ListedGroups(plan, groups, someRows, maybe);
    }

    /** Whether the slot is exact in all rows, and so shares one array. */
    boolean hasOneEnd(int slot) {
        return groups.low()[slot] == groups.high()[slot];
    }

    private Row row(GroupEvaluationCursor cursor, int row) {
        return new Row(
                plan.select().stream().map(output -> output.of(cursor.at(row))).toList(), maybe.get(row));
    }

    private static long[] pick(long[] column, int[] rows) {
        return IntStream.of(rows).mapToLong(row -> column[row]).toArray();
    }
}
