package skycube.hub.ledger;

import java.util.Arrays;
import java.util.Optional;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Keys;
import skycube.cube.Shape;
import skycube.cube.Span;
import skycube.wire.Plain;

/**
 * One hub's sheet on its way to the other's board, which numbers the groups differently.
 *
 * <pre>
 * copy    records, shape, the key of each of the sheet's groups, the whole sheet
 * lesson  the row on this board of each of those groups, the whole sheet
 * </pre>
 */
final class Lesson {
    private Lesson() {}

    /** Empty if it would take more than about that many bytes. */
    static Optional<byte[]> copyOf(Sheet sheet, Shape shape, Keys keys, long mostBytes) {
        Tally groups = sheet.groups();
        if (groups.size() * keys.keyBytes() / Math.max(1, keys.size()) + sheet.memoryBytes() / 2 > mostBytes) {
            return Optional.empty();
        }
        var out = new ByteWriter().varint(sheet.total(0));
        Plain.write(shape, out);
        out.varint(groups.size());
        for (int row = 0; row < groups.size(); row++) {
            out.bytes(keys.get((int) groups.number(row)));
        }
        sheet.write(out);
        return Optional.of(out.toArray());
    }

    /** Reads the whole copy without using it, so that a flaw shows before any board is changed. */
    static void check(byte[] copy, Span window) {
        var in = new ByteReader(copy);
        in.varint();
        Shape shape = Plain.readShape(in);
        for (int left = in.count(); left > 0; left--) {
            in.skip(in.count());
        }
        new Sheet(shape, window).read(in);
    }

    /** Writes a copy's lesson and adds its keys, unless it is about records that have yet to come to that sheet. */
    static boolean write(byte[] copy, Sheet sheet, Shape shape, Keys keys, ByteWriter out) {
        var in = new ByteReader(copy);
        if (in.varint() > sheet.total(0) || !Plain.readShape(in).equals(shape)) {
            return false;
        }
        int groups = in.count();
        out.varint(groups);
        for (int row = 0; row < groups; row++) {
            out.varint(keys.add(in.bytes()));
        }
        out.raw(copy, copy.length - in.remaining(), in.remaining());
        return true;
    }

    /** @param blank to read the other hub's sheet into */
    static void replay(ByteReader in, Sheet sheet, Sheet blank, Keys keys) {
        int[] groupOfRow = new int[in.count()];
        Arrays.setAll(groupOfRow, _ -> in.below(keys.size()));
        blank.read(in);
        sheet.learnFrom(blank, groupOfRow);
    }
}
