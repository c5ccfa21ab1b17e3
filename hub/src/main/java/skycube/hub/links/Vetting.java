package skycube.hub.links;

import java.util.Arrays;
import skycube.cube.Buckets;
import skycube.cube.Cells;
import skycube.cube.Column;
import skycube.cube.CorruptException;
import skycube.cube.Fold;
import skycube.cube.Key;
import skycube.cube.Range;
import skycube.cube.Shape;
import skycube.cube.Split;
import skycube.wire.Frame;
import skycube.wire.Report;
import skycube.wire.Report.Block;
import skycube.wire.Report.Status;
import skycube.wire.Report.Withheld;

/** Checks that a decoded frame makes sense before any of it is applied, so that a faulty site cannot stop the hub. */
final class Vetting {
    private Vetting() {}

    static Frame check(Frame frame) {
        for (Report report : frame.reports()) {
            Shape shape = report.shape();
            require(
                    shape.width() > 0 && shape.folds().getFirst() == Fold.COUNT && report.position() >= 0,
                    "a shape or position");
            for (Block block : report.blocks()) {
                check(block.totals().groups(), shape, false);
                block.totals().histograms().forEach(histogram -> check(histogram, shape, true));
            }
            report.statuses().forEach(status -> check(status, shape));
        }
        return frame;
    }

    private static void check(Status status, Shape shape) {
        Withheld withheld = status.withheld();
        if (withheld != null) {
            require(withheld.caps()[0] > 0 && Arrays.stream(withheld.caps()).allMatch(cap -> cap >= -1), "a cap");
            if (withheld.coarse() != null) {
                check(withheld.coarse().cells(), shape, false);
            }
        }
        for (Split split : status.splits()) {
            Range range = split.range();
            require(
                    split.pieces().stream()
                            .allMatch(piece -> range.low() <= piece.low()
                                    && piece.low() <= piece.high()
                                    && piece.high() <= range.high()
                                    && piece.high() - piece.low() < Math.max(1, Split.pieceWidth(range))
                                    && piece.count() > 0),
                    "a split");
        }
    }

    private static void check(Cells cells, Shape shape, boolean isHistogram) {
        var buffer = new Key();
        for (int row = 0; row < cells.size(); row++) {
            byte[] key = buffer.clear().encoded(cells.keys(), row).bytes();
            int at = 0;
            for (int column = 0; column < shape.keys().size(); column++) {
                at = skip(shape.keys().get(column), key, at, buffer.length());
            }
            int end = isHistogram ? skip(Column.Type.INTEGER, key, at, buffer.length()) : at;
            require(end == buffer.length() && cells.get(row, 0) >= 0, "a cell");
            for (int measure = 1; measure < cells.width(); measure++) {
                require(shape.folds().get(measure) != Fold.SUM || cells.get(row, measure) >= 0, "a negative sum");
            }
            require(!isHistogram || Long.compareUnsigned(Key.integerAt(key, at), Buckets.COUNT) < 0, "a bucket");
        }
    }

    private static int skip(Column.Type type, byte[] key, int from, int length) {
        require(from < length, "a key");
        if (type == Column.Type.INTEGER) {
            require(key[from] >= 0 && key[from] <= 8 && from + key[from] < length, "a key");
            return from + 1 + key[from];
        }
        int at = from;
        while (at < length && key[at] != 0) {
            at += key[at] == 1 ? 2 : 1;
        }
        require(at < length, "a key");
        return at + 1;
    }

    private static void require(boolean holds, String what) {
        if (!holds) {
            throw new CorruptException("the frame has " + what + " that no site would send");
        }
    }
}
