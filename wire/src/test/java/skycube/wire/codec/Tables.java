package skycube.wire.codec;

import java.util.List;
import java.util.function.Consumer;
import skycube.cube.Cells;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.Key;
import skycube.cube.Partial;
import skycube.cube.Shape;
import skycube.cube.Span;
import skycube.wire.Report;
import skycube.wire.Report.Block;

/** Reports of one block, by one text column. */
final class Tables {
    static final Shape COUNTS = new Shape(List.of(Column.Type.TEXT), List.of(Fold.COUNT), 0);
    static final Shape SUMS = new Shape(List.of(Column.Type.TEXT), List.of(Fold.COUNT, Fold.SUM), 0);

    private Tables() {}

    static Report report(Shape shape, Consumer<Cells> fill) {
        Partial totals = Partial.empty(shape);
        fill.accept(totals.groups());
        var block = new Block(List.of(new Span(0, 60_000)), totals);
        return new Report(shape.width(), shape, 1, List.of(), false, List.of(block), List.of());
    }

    static void add(Cells cells, String name, long records) {
        cells.merge(cells.row(new Key().text(name)), 0, records);
    }
}
