package skycube.hub.ledger;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Cells;
import skycube.cube.Keys;
import skycube.cube.Partial;
import skycube.cube.Shape;
import skycube.cube.Totals;
import skycube.hub.Store;
import skycube.wire.Plain;

/**
 * Groups in the order of their keys, read a piece at a time, so that thousands of runs can be merged in little memory.
 *
 * <pre>
 * key    't', the board, site, run, piece
 * piece  under zstd: whether another follows, then up to {@value #GROUPS_IN_PIECE} groups (key, totals)
 * </pre>
 */
final class Run {
    static final char TABLE = 't';
    private static final int GROUPS_IN_PIECE = 512;

    private final IntFunction<byte[]> pieces;
    /** Its one row is the present group's. */
    private final Totals totals;

    private byte[] key = {};
    private ByteReader piece = new ByteReader(key);
    private int nextPiece;
    private boolean hasMorePieces = true;

    /** It stands before its first group. */
    Run(IntFunction<byte[]> pieces, Shape shape) {
        this.pieces = pieces;
        totals = new Totals(shape.folds());
        totals.ensure(0);
    }

    /** The groups that have records, read from memory. */
    static Run of(Shape shape, Keys keys, Totals totals) {
        int[] rows = inOrder(keys, totals);
        return new Run(piece -> piece(keys, totals, rows, piece), shape);
    }

    static byte[] key(BoardId board, String site, int run) {
        return board.key(TABLE).text(site).fixed(run).toArray();
    }

    static byte[] key(byte[] run, int piece) {
        return new ByteWriter().raw(run, 0, run.length).fixed(piece).toArray();
    }

    static List<Store.Put> write(byte[] run, Shape shape, List<Partial> blocks) {
        Cells cells = blocks.size() == 1 ? blocks.getFirst().groups() : new Cells(shape.folds());
        if (blocks.size() > 1) {
            blocks.forEach(block -> cells.addAll(block.groups()));
        }
        int[] rows = inOrder(cells.keys(), cells);
        var puts = new ArrayList<Store.Put>();
        for (int piece = 0; piece == 0 || piece * GROUPS_IN_PIECE < rows.length; piece++) {
            puts.add(new Store.Put(key(run, piece), Plain.compress(piece(cells.keys(), cells, rows, piece))));
        }
        return puts;
    }

    /** The rows that have records. */
    private static int[] inOrder(Keys keys, Totals totals) {
        int[] rows = IntStream.range(0, totals.size())
                .filter(row -> totals.get(row, 0) > 0)
                .toArray();
        IntArrays.mergeSort(rows, keys::compare);
        return rows;
    }

    private static byte[] piece(Keys keys, Totals totals, int[] rows, int piece) {
        int end = Math.min(rows.length, (piece + 1) * GROUPS_IN_PIECE);
        var out = new ByteWriter().flag(end < rows.length);
        for (int place = piece * GROUPS_IN_PIECE; place < end; place++) {
            out.bytes(keys.get(rows[place]));
            for (int measure = 0; measure < totals.width(); measure++) {
                totals.write(rows[place], measure, out);
            }
        }
        return out.toArray();
    }

    byte[] key() {
        return key;
    }

    void mergeInto(Totals target, int row) {
        target.merge(row, totals, 0);
    }

    /** Moves to the next group, if there is one. */
    boolean advance() {
        if (piece.remaining() == 0 && hasMorePieces) {
            piece = new ByteReader(pieces.apply(nextPiece++));
            hasMorePieces = piece.flag();
        }
        if (piece.remaining() == 0) {
            return false;
        }
        key = piece.bytes();
        for (int measure = 0; measure < totals.width(); measure++) {
            totals.read(0, measure, piece);
        }
        return true;
    }
}
