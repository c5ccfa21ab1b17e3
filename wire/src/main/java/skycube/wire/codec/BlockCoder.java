package skycube.wire.codec;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.PartialTotals;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.wire.BlockTotals;
import skycube.wire.NumberedCells;
import skycube.wire.codec.FieldCoder.Field;

/**
 * Codes the cells of one block, each table in its {@link TableCodingModel}. A block is
 *
 * <pre>
 * if the view has an integer key: the number of its {@link TimeSlicedBlock}
 * without steps: the tables
 * with steps: the time's column; whether there is a rest, and its tables; each step's time and tables
 * </pre>
 */
record BlockCoder(
        FieldCoder fields, ModelMemory memory, ViewCoder views, ViewCoder.Known view, BlockKind regime, Span window) {
    private static final List<Fold> COUNT = List.of(Fold.COUNT);

    /** @param given null at a decoder */
    BlockTotals code(@Nullable PartialTotals given) {
        ViewShape shape = view.shape;
        var tables = new ArrayList<NumberedCells>(1 + shape.distributions());
        TimeSlicedBlock cut = given == null || !view.hasIntegerKey
                ? null
                : TimeSlicedBlock.of(shape, given).orElse(null);
        int steps = view.hasIntegerKey
                ? fields.below(
                        Field.TIME_STEPS,
                        view.hadSteps ? 4 : 0,
                        TimeSlicedBlock.MAX_STEPS + 1,
                        cut == null ? 0 : cut.steps().size())
                : 0;
        view.hadSteps = steps > 0;
        if (steps == 0) {
            codeTables(shape, TableCodingModel.WHOLE_KEYS, window.start(), given, tables);
        } else {
            codeSteps(steps, cut, tables);
        }
        return BlockTotals.Numbered.of(shape, tables);
    }

    private void codeSteps(int count, @Nullable TimeSlicedBlock cut, List<NumberedCells> tables) {
        int column = fields.below(Field.TIME_STEPS, 1, view.shape.keys().size(), cut == null ? 0 : cut.column());
        if (fields.flag(Field.TIME_STEPS, 2, cut != null && cut.rest().size() > 0)) {
            codeTables(
                    view.shape, TableCodingModel.WHOLE_KEYS, window.start(), cut == null ? null : cut.rest(), tables);
        }
        RangeCoder.require(view.shape.keys().get(column) == Column.Type.INTEGER, "a time that is no integer");
        ViewShape shape = TimeSlicedBlock.shapeOfSteps(view.shape, column);
        for (int left = count; left > 0; left--) {
            fields.coder().spend(512L * (shape.distributions() + 1) + shape.width());
            var step = cut == null ? null : cut.steps().pollFirstEntry();
            long time = time(step == null ? 0 : step.getKey());
            int first = tables.size();
            codeTables(shape, column, window.start() ^ time << 8, step == null ? null : step.getValue(), tables);
            tables.subList(first, tables.size())
                    .replaceAll(table -> TimeSlicedBlock.restore(table, view.shape, column, time));
        }
    }

    /** A step is mostly the view's last one, or as far from that as the last change was. */
    private long time(long wanted) {
        int cue = HashedBitModel.of(view.number, Field.TIME_STEPS.ordinal());
        long last = fields.recall(cue, 0);
        long change = fields.flag(Field.TIME_STEPS, 3, wanted == last)
                ? 0
                : fields.echo(Field.TIME_STEPS, cue, wanted - last, value -> fields.time(Field.TIME_STEPS, 0, value));
        return fields.remember(cue, last + change);
    }

    /**
     * @param leftOut see {@link TableCodingModel.Id}
     * @param period differs between tables whose keys count their records from different beginnings
     */
    private void codeTables(
            ViewShape shape, int leftOut, long period, @Nullable PartialTotals given, List<NumberedCells> tables) {
        RangeCoder coder = fields.coder();
        SharedTrafficVolume peers = regime.isLive() ? views.peersOf(view, window, period) : new SharedTrafficVolume();
        var occasion = new TableContext(regime.isComplete(), period, view.position, peers);
        TableCodingModel groups = groupsLane(
                new TableCodingModel.Id(view.number, regime.laneOf(window), leftOut, TableCodingModel.GROUPS), shape);
        tables.add(groups.code(coder, given == null ? null : given.groups(), occasion));
        for (int table = 0; table < shape.distributions(); table++) {
            coder.spend(shape.keys().size());
            var types = new ArrayList<>(shape.keys());
            types.add(Column.Type.INTEGER);
            TableCodingModel lane = memory.lane(
                    coder, new TableCodingModel.Id(view.number, regime.laneOf(window), leftOut, table), types, COUNT);
            // A histogram counts the very records that its groups have just counted.
            SharedTrafficVolume ofGroups =
                    groups.lastExposure() > 0 ? SharedTrafficVolume.of(groups.lastExposure()) : peers;
            tables.add(lane.code(
                    coder,
                    given == null ? null : given.histograms().get(table),
                    new TableContext(regime.isComplete(), period, view.position, ofGroups)));
        }
    }

    /** A view mostly stays in one lane, and looking that up would miss the processor's cache several times. */
    private TableCodingModel groupsLane(TableCodingModel.Id id, ViewShape shape) {
        TableCodingModel lane = view.lastLane;
        if (lane == null || view.lastLaneSweeps != memory.sweeps() || !lane.id.equals(id)) {
            lane = memory.lane(fields.coder(), id, shape.keys(), shape.folds());
            view.lastLane = lane;
            view.lastLaneSweeps = memory.sweeps();
        }
        return lane;
    }
}
