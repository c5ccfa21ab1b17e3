package skycube.wire.pages;

import java.util.Arrays;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.KeySorter;
import skycube.cube.KeyedTotals;
import skycube.cube.Totals;

/**
 * One table's groups in the order of their keys, to be read once. It takes five times the room of pages, and a tenth of the time.
 *
 * <pre>
 * for each group: how many bytes its key shares with the one before, the rest of the key with its length, its totals
 * </pre>
 */
final class LooseRun implements GroupCursor {
    private static final int FETCHED_ROWS = 32;

    private final byte[] bytes;
    private final ByteReader in;
    private final Totals totals;
    private byte[] key = new byte[0];
    private int keyLength;

    /** Groups without records, and those outside the range, are left out. */
    LooseRun(KeyedTotals table, KeyRange range) {
        bytes = write(table, range);
        in = new ByteReader(bytes);
        totals = new Totals(table.folds());
        totals.ensure(0);
    }

    int bytes() {
        return bytes.length;
    }

    @Override
    public boolean advance() {
        if (in.remaining() == 0) {
            return false;
        }
        int shared = (int) in.varint();
        int rest = in.count();
        keyLength = shared + rest;
        key = key.length >= keyLength ? key : Arrays.copyOf(key, 2 * keyLength);
        System.arraycopy(bytes, in.skip(rest), key, shared, rest);
        for (int measure = 0; measure < totals.width(); measure++) {
            totals.read(0, measure, in);
        }
        return true;
    }

    @Override
    public byte[] key() {
        return key;
    }

    @Override
    public int keyLength() {
        return keyLength;
    }

    @Override
    public Totals totals() {
        return totals;
    }

    private static byte[] write(KeyedTotals table, KeyRange range) {
        var out = new ByteWriter();
        var key = new GroupKeyBuilder();
        var last = new GroupKeyBuilder();
        int[] rows = KeySorter.of(table.keys());
        for (int place = 0; place < rows.length; place++) {
            if (place % FETCHED_ROWS == 0) {
                table.fetchAhead(rows, place, Math.min(rows.length, place + FETCHED_ROWS));
            }
            int row = rows[place];
            key.clear().encoded(table.keys(), row);
            if (table.get(row, 0) > 0 && range.contains(key.bytes(), key.length())) {
                int shared = Math.max(0, Arrays.mismatch(last.bytes(), 0, last.length(), key.bytes(), 0, key.length()));
                out.varint(shared).varint(key.length() - shared).raw(key.bytes(), shared, key.length() - shared);
                for (int measure = 0; measure < table.width(); measure++) {
                    table.write(row, measure, out);
                }
                last.clear().encoded(key.bytes(), 0, key.length());
            }
        }
        return out.toArray();
    }
}
