package skycube.wire.codec;

import java.util.List;
import java.util.function.Consumer;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.KeyedTotals;
import skycube.cube.PartialTotals;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.wire.Report;
import skycube.wire.Report.Block;

/** Reports of one block, by one text column. */
final class Tables {
    static final ViewShape COUNTS = new ViewShape(List.of(Column.Type.TEXT), List.of(Fold.COUNT), 0);
    static final ViewShape SUMS = new ViewShape(List.of(Column.Type.TEXT), List.of(Fold.COUNT, Fold.SUM), 0);

    private Tables() {}

    static Report report(ViewShape shape, Consumer<KeyedTotals> fill) {
        PartialTotals totals = PartialTotals.empty(shape);
        fill.accept(totals.groups());
        var block = new Block(List.of(new Span(0, 60_000)), totals);
        return new Report(shape.width(), shape, 1, List.of(), false, List.of(block), List.of());
    }

    static void add(KeyedTotals cells, String name, long records) {
        cells.merge(cells.row(new GroupKeyBuilder().text(name)), 0, records);
    }
}
