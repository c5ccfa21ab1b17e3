package skycube.wire.codec;

import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.cube.Cells;
import skycube.cube.Shape;
import skycube.cube.Span;
import skycube.wire.Report.Coarse;
import skycube.wire.Report.Status;
import skycube.wire.Report.Withheld;
import skycube.wire.codec.Fields.Field;

/** Codes statuses, each against the last one of its view and window. */
final class Statuses {
    private static final Status NO_STATUS = new Status(new Span(0, 0), false, Status.OPEN, 0, null, List.of());

    private final Fields fields;
    private final Memory memory;
    private final Splits splits;
    /** Coarse cells do not build on earlier ones, so each table passes for a new window. */
    private long coarseTables;

    Statuses(Fields fields, Memory memory) {
        this.fields = fields;
        this.memory = memory;
        splits = new Splits(fields, memory);
    }

    List<Status> code(Views.Known view, long position, WindowCoder windows, List<Status> statuses) {
        return fields.list(windows.size(Field.STATUSES, statuses.size()), statuses, NO_STATUS, status -> {
            Span window = windows.one(status.window());
            int cue = Odds.of(Odds.of(view.number, window.start()), window.end());
            boolean isFirst = fields.recall(cue, 0) == 0;
            fields.remember(cue, 1);
            boolean fresh = fields.flag(Field.FRESH, isFirst ? 1 : 0, status.fresh());
            long sealedAt = sealedAt(window, position, status.sealedAt());
            long late = fields.echo(
                    Field.LATE,
                    Odds.of(Odds.of(0, window.start()), window.end()),
                    status.late(),
                    value -> fields.number(Field.LATE, 0, value));
            int silentProducers =
                    fields.below(Field.SILENT_PRODUCERS, 0, Status.MAX_SILENT_PRODUCERS + 1, status.silentProducers());
            boolean isOpen = sealedAt == Status.OPEN;
            Withheld withheld = fields.flag(Field.WITHHOLDS, isOpen ? 1 : 0, status.withheld() != null)
                    ? withheld(view, cue, status.withheld())
                    : null;
            return new Status(
                    window, fresh, sealedAt, late, silentProducers, withheld, splits.code(isOpen, status.splits()));
        });
    }

    /** One seal closes all the windows that end together. */
    private long sealedAt(Span window, long position, long sealedAt) {
        return fields.echo(
                Field.SEALED_AT,
                Odds.of(0, window.end()),
                sealedAt,
                value -> fields.flag(Field.OPEN, 0, value == Status.OPEN)
                        ? Status.OPEN
                        : position - fields.signed(Field.SEALED_AT, 0, position - value));
    }

    private Withheld withheld(Views.Known view, int cue, @Nullable Withheld given) {
        Shape shape = view.shape;
        Withheld withheld = given != null ? given : new Withheld(shape.identities(), shape.identities(), false, null);
        return new Withheld(
                totals(Field.CAP, shape, Odds.of(cue, 1), withheld.caps()),
                totals(Field.TOTAL, shape, Odds.of(cue, 2), withheld.totals()),
                fields.flag(Field.PRESSED, 0, withheld.pressed()),
                fields.flag(Field.COARSE, 0, withheld.coarse() != null) ? coarse(view, cue, withheld.coarse()) : null);
    }

    private Coarse coarse(Views.Known view, int cue, @Nullable Coarse given) {
        Shape shape = view.shape;
        Coarse coarse = given != null ? given : new Coarse(new Cells(shape.folds()), shape.identities());
        Lane lane = memory.lane(fields.coder(), new Lane.Id(view.number, 0, Lane.COARSE), shape.keys(), shape.folds());
        return new Coarse(
                lane.code(fields.coder(), coarse.cells(), new Occasion(false, ++coarseTables, 0)),
                totals(Field.CAP, shape, Odds.of(cue, 3), coarse.caps()));
    }

    private long[] totals(Field field, Shape shape, int cue, long[] totals) {
        fields.coder().spend(8L * shape.width());
        long[] result = new long[shape.width()];
        for (int measure = 0; measure < result.length; measure++) {
            long identity = shape.folds().get(measure).identity();
            long last = fields.recall(cue + measure, identity);
            int detail = measure << 1 | (last == identity ? 1 : 0);
            result[measure] =
                    fields.remember(cue + measure, last + fields.signed(field, detail, totals[measure] - last));
        }
        return result;
    }
}
