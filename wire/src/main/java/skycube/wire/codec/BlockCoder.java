package skycube.wire.codec;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.Partial;
import skycube.cube.Shape;
import skycube.cube.Span;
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
record BlockCoder(Fields fields, Memory memory, Views.Known view, Regime regime, Span window, long position) {
    private static final List<Fold> COUNT = List.of(Fold.COUNT);
    private static final int WHOLE_KEYS = -1;

    /** @param totals to a decoder, empty ones, which it fills */
    void code(Partial totals) {
        Shape shape = view.shape;
        TimeSteps cut = TimeSteps.of(shape, totals).orElse(null);
        int steps = shape.keys().contains(Column.Type.INTEGER)
                ? fields.below(
                        Field.TIME_STEPS,
                        0,
                        TimeSteps.MAX_STEPS + 1,
                        cut == null ? 0 : cut.steps().size())
                : 0;
        if (steps == 0) {
            tables(shape, WHOLE_KEYS, window.start(), totals);
            return;
        }
        int column = fields.below(Field.TIME_STEPS, 1, shape.keys().size(), cut == null ? 0 : cut.column());
        steps(steps, cut != null ? cut : new TimeSteps(shape, column, totals));
    }

    private void steps(int count, TimeSteps cut) {
        if (fields.flag(Field.TIME_STEPS, 2, cut.rest().size() > 0)) {
            tables(view.shape, WHOLE_KEYS, window.start(), cut.rest());
        }
        Shape shape = cut.shapeOfSteps();
        boolean isDecoding = cut.steps().isEmpty();
        var given = cut.steps().entrySet().iterator();
        for (int i = 0; i < count; i++) {
            fields.coder().spend(512L * (shape.distributions() + 1) + shape.width());
            var step = isDecoding ? Map.entry(0L, Partial.empty(shape)) : given.next();
            long time = time(step.getKey());
            tables(shape, cut.column(), window.start() ^ time << 8, step.getValue());
            if (isDecoding) {
                cut.restore(time, step.getValue());
            }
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
     * @param leftOut the key that the tables lack, or {@link #WHOLE_KEYS}
     * @param period differs between tables whose keys count their records from different beginnings
     */
    private void tables(Shape shape, int leftOut, long period, Partial totals) {
        Coder coder = fields.coder();
        var occasion = new Occasion(regime.isComplete(), period, position);
        memory.lane(coder, lane(leftOut, Lane.GROUPS), shape.keys(), shape.folds())
                .code(coder, totals.groups(), occasion);
        for (int table = 0; table < shape.distributions(); table++) {
            coder.spend(shape.keys().size());
            var types = new ArrayList<>(shape.keys());
            types.add(Column.Type.INTEGER);
            memory.lane(coder, lane(leftOut, table), types, COUNT)
                    .code(coder, totals.histograms().get(table), occasion);
        }
    }

    private Lane.Id lane(int leftOut, int table) {
        Lane.Id usual = regime.lane(view.number, window, table);
        return leftOut == WHOLE_KEYS ? usual : new Lane.Id(view.number, Odds.of(usual.regime(), ~leftOut), table);
    }
}
