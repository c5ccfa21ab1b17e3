package skycube.wire.codec;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.Partial;
import skycube.cube.Shape;
import skycube.cube.Span;
import skycube.wire.BlockTotals;
import skycube.wire.NumberedCells;
import skycube.wire.codec.Fields.Field;

/**
 * Codes the cells of one block, each table in its {@link Lane}. A block is
 *
 * <pre>
 * if the view has an integer key: the number of its {@link TimeSteps}
 * without steps: the tables
 * with steps: the time's column; whether there is a rest, and its tables; each step's time and tables
 * </pre>
 */
record BlockCoder(Fields fields, Memory memory, Views views, Views.Known view, Regime regime, Span window) {
    private static final List<Fold> COUNT = List.of(Fold.COUNT);

    /** @param given null at a decoder */
    BlockTotals code(@Nullable Partial given) {
        Shape shape = view.shape;
        var tables = new ArrayList<NumberedCells>(1 + shape.distributions());
        TimeSteps cut = given == null || !view.hasIntegerKey
                ? null
                : TimeSteps.of(shape, given).orElse(null);
        int steps = view.hasIntegerKey
                ? fields.below(
                        Field.TIME_STEPS,
                        view.hadSteps ? 4 : 0,
                        TimeSteps.MAX_STEPS + 1,
                        cut == null ? 0 : cut.steps().size())
                : 0;
        view.hadSteps = steps > 0;
        if (steps == 0) {
            codeTables(shape, Lane.WHOLE_KEYS, window.start(), given, tables);
        } else {
            codeSteps(steps, cut, tables);
        }
        return new BlockTotals.Numbered(shape, tables);
    }

    private void codeSteps(int count, @Nullable TimeSteps cut, List<NumberedCells> tables) {
        int column = fields.below(Field.TIME_STEPS, 1, view.shape.keys().size(), cut == null ? 0 : cut.column());
        if (fields.flag(Field.TIME_STEPS, 2, cut != null && cut.rest().size() > 0)) {
            codeTables(view.shape, Lane.WHOLE_KEYS, window.start(), cut == null ? null : cut.rest(), tables);
        }
        Coder.require(view.shape.keys().get(column) == Column.Type.INTEGER, "a time that is no integer");
        Shape shape = TimeSteps.shapeOfSteps(view.shape, column);
        for (int left = count; left > 0; left--) {
            fields.coder().spend(512L * (shape.distributions() + 1) + shape.width());
            var step = cut == null ? null : cut.steps().pollFirstEntry();
            long time = time(step == null ? 0 : step.getKey());
            int first = tables.size();
            codeTables(shape, column, window.start() ^ time << 8, step == null ? null : step.getValue(), tables);
            tables.subList(first, tables.size())
                    .replaceAll(table -> TimeSteps.restore(table, view.shape, column, time));
        }
    }

    /** A step is mostly the view's last one, or as far from that as the last change was. */
    private long time(long wanted) {
        int cue = Odds.of(view.number, Field.TIME_STEPS.ordinal());
        long last = fields.recall(cue, 0);
        long change = fields.flag(Field.TIME_STEPS, 3, wanted == last)
                ? 0
                : fields.echo(Field.TIME_STEPS, cue, wanted - last, value -> fields.time(Field.TIME_STEPS, 0, value));
        return fields.remember(cue, last + change);
    }

    /**
     * @param leftOut see {@link Lane.Id}
     * @param period differs between tables whose keys count their records from different beginnings
     */
    private void codeTables(
            Shape shape, int leftOut, long period, @Nullable Partial given, List<NumberedCells> tables) {
        Coder coder = fields.coder();
        PeerExposure peers = regime.isLive() ? views.peersOf(view, window, period) : new PeerExposure();
        var occasion = new Occasion(regime.isComplete(), period, view.position, peers);
        Lane groups = groupsLane(new Lane.Id(view.number, regime.laneOf(window), leftOut, Lane.GROUPS), shape);
        tables.add(groups.code(coder, given == null ? null : given.groups(), occasion));
        for (int table = 0; table < shape.distributions(); table++) {
            coder.spend(shape.keys().size());
            var types = new ArrayList<>(shape.keys());
            types.add(Column.Type.INTEGER);
            Lane lane =
                    memory.lane(coder, new Lane.Id(view.number, regime.laneOf(window), leftOut, table), types, COUNT);
            // A histogram counts the very records that its groups have just counted.
            PeerExposure ofGroups = groups.lastExposure() > 0 ? PeerExposure.of(groups.lastExposure()) : peers;
            tables.add(lane.code(
                    coder,
                    given == null ? null : given.histograms().get(table),
                    new Occasion(regime.isComplete(), period, view.position, ofGroups)));
        }
    }

    /** A view mostly stays in one lane, and looking that up would miss the processor's cache several times. */
    private Lane groupsLane(Lane.Id id, Shape shape) {
        Lane lane = view.lastLane;
        if (lane == null || view.lastLaneSweeps != memory.sweeps() || !lane.id.equals(id)) {
            lane = memory.lane(fields.coder(), id, shape.keys(), shape.folds());
            view.lastLane = lane;
            view.lastLaneSweeps = memory.sweeps();
        }
        return lane;
    }
}
