package skycube.app.answers;

import java.io.IOException;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.NumberedKeySet;
import skycube.sql.Rows;

/**
 * The keys of one {@link NumberedKeySet#lineage}, each written once however many revisions have it. In a block, each key is its
 * length and its bytes. Safe for any thread.
 */
final class KeyFile {
    /** A file counts against one token's share of the folder, so no other token uses it. */
    record Id(String owner, Object lineage) {}

    final Id id;
    /** Guarded by the folder. */
    int users;

    private final BlockFile blocks;
    private int size;

    KeyFile(Id id, BlockFile blocks) {
        this.id = id;
        this.blocks = blocks;
    }

    /** Writes those that it lacks. */
    synchronized void extendTo(NumberedKeySet keys) throws IOException {
        while (size < keys.size()) {
            int end = endOfBlockAt(keys, size);
            blocks.append(encode(keys, size, end));
            size = end;
        }
    }

    /** The first so many. */
    NumberedKeySet read(int count, long keyBytes) {
        return decode(count, keyBytes, blocks.from(0));
    }

    void describe(ByteWriter out) {
        blocks.describe(out);
    }

    void sync() throws IOException {
        blocks.sync();
    }

    void delete() {
        blocks.delete();
    }

    private static int endOfBlockAt(NumberedKeySet keys, int from) {
        int end = from;
        for (long bytes = 0;
                end < Math.min(keys.size(), from + RowFiles.ROWS_IN_BLOCK) && bytes < Rows.PORTION_BYTES;
                end++) {
            bytes += keys.length(end);
        }
        return end;
    }

    static byte[] encode(NumberedKeySet keys, int from, int to) {
        var out = new ByteWriter(64 * (to - from));
        for (int row = from; row < to; row++) {
            out.bytes(keys.get(row));
        }
        return out.toArray();
    }

    /** @param keyBytes their lengths together, or more */
    static NumberedKeySet decode(int count, long keyBytes, Supplier<byte[]> blocks) {
        return NumberedKeySet.listed(count, keyBytes, new IntFunction<>() {
            private ByteReader block = new ByteReader(new byte[0]);

            @Override
            public byte[] apply(int row) {
                if (block.remaining() == 0) {
                    block = new ByteReader(blocks.get());
                }
                return block.raw((int) block.varint());
            }
        });
    }
}
