package skycube.wire.codec;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import skycube.cube.Column;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.KeyedTotals;
import skycube.cube.LargeSumConverter;
import skycube.cube.PartialTotals;
import skycube.cube.ViewShape;
import skycube.wire.KeyNumbers;
import skycube.wire.NumberedCells;

/**
 * A block that is cut into one block for each step of a time key, without that key. With the time in it, every key would
 * be new to its {@link TableCodingModel} at each step, and nothing that was learned of a domain would help with the next minute.
 *
 * <p>Only an encoder chooses, and no choice is wrong. It takes an integer above those of any field for a time.
 *
 * @param column the time's place among the keys
 * @param rest the cells of the steps that are not worth a block, with their whole keys
 */
record TimeSlicedBlock(ViewShape shape, int column, SortedMap<Long, PartialTotals> steps, PartialTotals rest) {
    static final int MAX_STEPS = 64;

    /** A step with under this share of the cells, such as that of a few late records, would mislead its lane. */
    private static final double LEAST_SHARE = 1.0 / MAX_STEPS;

    private static final int NOWHERE = -1;

    /** The keys of a step's table, each with the time in its place again. */
    private record Restored(KeyNumbers ofStep, ViewShape shape, int column, long time) implements KeyNumbers {
        @Override
        public Object lineage() {
            return List.of(ofStep.lineage(), time);
        }

        @Override
        public int size() {
            return ofStep.size();
        }

        @Override
        public GroupKeyBuilder key(int number, GroupKeyBuilder buffer) {
            byte[] key = ofStep.key(number, buffer).toArray();
            int at = startOfTime(shape, column, key);
            RangeCoder.require(at != NOWHERE, "a key with too few columns");
            return buffer.clear().encoded(key, 0, at).integer(time).encoded(key, at, key.length);
        }
    }

    /** Empty if the block has no time key, or no step that is worth a block. */
    static Optional<TimeSlicedBlock> of(ViewShape shape, PartialTotals totals) {
        return IntStream.range(0, totals.groups().size() == 0 ? 0 : shape.keys().size())
                .filter(column -> shape.keys().get(column) == Column.Type.INTEGER)
                .mapToObj(column -> new TimeSlicedBlock(shape, column, new TreeMap<>(), PartialTotals.empty(shape)))
                .filter(cut -> cut.timeOf(totals.groups().keys().get(0)) > Column.MAX_INTEGER)
                .filter(cut -> cut.take(totals))
                .findFirst();
    }

    static ViewShape shapeOfSteps(ViewShape shape, int column) {
        var keys = new ArrayList<>(shape.keys());
        keys.remove(column);
        return new ViewShape(keys, shape.folds(), shape.distributions());
    }

    /** Gives the keys of a step's table their time again. */
    static NumberedCells restore(NumberedCells step, ViewShape shape, int column, long time) {
        return new NumberedCells(
                new Restored(step.keys(), shape, column, time),
                step.size(),
                step.numbers(),
                step.columns(),
                step.firstNew(),
                step.keyBytes() + (long) Long.BYTES * step.size(),
                step.largeSums());
    }

    /** Shares out the cells, unless no step is worth it. */
    private boolean take(PartialTotals totals) {
        chooseSteps(totals.groups());
        var shorter = new GroupKeyBuilder();
        for (int table = 0; table <= shape.distributions() && !steps.isEmpty(); table++) {
            KeyedTotals from = table(totals, table);
            for (int row = 0; row < from.size(); row++) {
                byte[] key = from.keys().get(row);
                if (steps.get(timeOf(key)) instanceof PartialTotals step) {
                    int at = startOfTime(shape, column, key);
                    shorter.clear().encoded(key, 0, at).encoded(key, at + 1 + key[at], key.length);
                    copy(from, row, table(step, table), shorter);
                } else {
                    copy(from, row, table(rest, table), shorter.clear().encoded(key, 0, key.length));
                }
            }
        }
        return !steps.isEmpty();
    }

    private void chooseSteps(KeyedTotals groups) {
        var cellsByTime = new Long2IntOpenHashMap();
        for (int row = 0; row < groups.size(); row++) {
            cellsByTime.addTo(timeOf(groups.keys().get(row)), 1);
        }
        cellsByTime.forEach((time, cells) -> {
            if (time != NOWHERE && cells >= LEAST_SHARE * groups.size()) {
                steps.put(time, PartialTotals.empty(shapeOfSteps(shape, column)));
            }
        });
    }

    /** {@link #NOWHERE} unless the key has a time that {@link GroupKeyBuilder#integer} would write in the same bytes. */
    private long timeOf(byte[] key) {
        int at = startOfTime(shape, column, key);
        boolean isTime = at != NOWHERE && at + 6 < key.length && key[at] == 6 && key[at + 1] != 0;
        return isTime ? GroupKeyBuilder.integerAt(key, at) : NOWHERE;
    }

    private static int startOfTime(ViewShape shape, int column, byte[] key) {
        int at = 0;
        for (int before = 0; before < column && at <= key.length; before++) {
            if (shape.keys().get(before) == Column.Type.INTEGER && at < key.length) {
                at += key[at] & 0xff;
            } else {
                while (at < key.length && key[at] != 0) {
                    at++;
                }
            }
            at++;
        }
        return at <= key.length ? at : NOWHERE;
    }

    private static KeyedTotals table(PartialTotals totals, int table) {
        return table == 0 ? totals.groups() : totals.histograms().get(table - 1);
    }

    private static void copy(KeyedTotals from, int row, KeyedTotals to, GroupKeyBuilder key) {
        int target = to.size();
        RangeCoder.require(to.row(key) == target, "a key twice");
        for (int measure = 0; measure < from.width(); measure++) {
            to.set(target, measure, from.get(row, measure));
            if (from.hasLargeSums()
                    && from.isLargeSum(row, measure)
                    && LargeSumConverter.isFinite(from.sum(row, measure))) {
                to.setSum(target, measure, from.sum(row, measure));
            }
        }
    }
}
