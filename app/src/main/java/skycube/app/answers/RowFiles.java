package skycube.app.answers;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Keys;
import skycube.cube.Schema;
import skycube.sql.ListedRows;
import skycube.sql.Listing;
import skycube.sql.ListingCodec;
import skycube.sql.Row;
import skycube.sql.Rows;

/**
 * One revision's rows on disk. Hardly any is read again, so they are written as they lie: the totals unsorted, and only
 * the keys that no earlier revision had. The first reader sorts them into a further file, where each block of keys is
 * followed by its totals, and from then on a page costs only its own blocks. Safe for any thread.
 */
final class RowFiles {
    static final int ROWS_IN_BLOCK = 2_048;

    private final CursorFolder folder;
    private final ListingCodec codec;
    private final int count;
    private final int keyCount;
    private final long keyBytes;
    private final KeyFile keys;
    private final BlockFile totals;
    private volatile @Nullable BlockFile sorted;

    RowFiles(CursorFolder folder, Listing listing) throws IOException {
        this.folder = folder;
        codec = new ListingCodec(listing);
        count = listing.count();
        keyCount = listing.keys().size();
        keyBytes = listing.keys().keyBytes();
        keys = folder.take(listing.keys());
        totals = folder.newFile("totals");
        try {
            keys.extendTo(listing.keys());
            for (int from = 0; from < count; from += ROWS_IN_BLOCK) {
                totals.append(codec.encode(listing, from, from + sizeOfBlockAt(from)));
            }
        } catch (IOException e) {
            delete();
            throw e;
        }
    }

    /** Loads and sorts the rows that an earlier process {@linkplain #describe described}, checking every block. */
    static Rows described(CursorFolder folder, Schema schema, ByteReader in) {
        var codec = ListingCodec.read(schema, in);
        Keys keys = KeyFile.decode(in.below(Integer.MAX_VALUE), in.varint(), BlockFile.described(folder, in));
        return new ListedRows(codec.decode(keys, in.below(Integer.MAX_VALUE), BlockFile.described(folder, in)));
    }

    /** The codec; the number of keys, their bytes and their file; the number of rows and their totals' file. */
    void describe(ByteWriter out) {
        codec.write(out);
        keys.describe(out.varint(keyCount).varint(keyBytes));
        totals.describe(out.varint(count));
    }

    /** Syncs the files that {@link #describe} names. */
    void sync() throws IOException {
        keys.sync();
        totals.sync();
    }

    List<Row> page(int offset, int limit) {
        BlockFile file = sorted;
        return file != null ? read(file, offset, limit) : sortAndPage(offset, limit);
    }

    /** Once, when nobody reads any more. */
    void delete() {
        folder.giveBack(keys);
        totals.delete();
        if (sorted instanceof BlockFile file) {
            file.delete();
        }
    }

    private List<Row> sortAndPage(int offset, int limit) {
        synchronized (folder.sorting) {
            if (sorted instanceof BlockFile file) {
                return read(file, offset, limit);
            }
            Listing listing = codec.decode(keys.read(keyCount, keyBytes), count, totals.from(0))
                    .sorted();
            keep(listing);
            return listing.page(offset, limit);
        }
    }

    private void keep(Listing inOrder) {
        BlockFile file = folder.newFile("sorted");
        try {
            for (int from = 0; from < count; from += ROWS_IN_BLOCK) {
                Listing part = inOrder.part(from, from + sizeOfBlockAt(from));
                file.append(KeyFile.encode(part.keys(), 0, part.count()));
                file.append(codec.encode(part, 0, part.count()));
            }
            sorted = file;
        } catch (IOException _) {
            // The cursor must hold even so. Each page then sorts again.
            file.delete();
        }
    }

    private List<Row> read(BlockFile file, int offset, int limit) {
        var page = new ArrayList<Row>();
        Supplier<byte[]> blocks = file.from(2 * (offset / ROWS_IN_BLOCK));
        for (int next = offset; next < count && page.size() < limit; next = offset + page.size()) {
            int skipped = next % ROWS_IN_BLOCK;
            int size = sizeOfBlockAt(next - skipped);
            byte[] keyBlock = blocks.get();
            Keys blockKeys = KeyFile.decode(size, keyBlock.length, () -> keyBlock);
            page.addAll(codec.decode(blockKeys, size, blocks).page(skipped, limit - page.size()));
        }
        return page;
    }

    private int sizeOfBlockAt(int from) {
        return Math.min(ROWS_IN_BLOCK, count - from);
    }
}
