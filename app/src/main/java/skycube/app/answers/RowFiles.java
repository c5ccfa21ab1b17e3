package skycube.app.answers;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.NumberedKeySet;
import skycube.cube.Schema;
import skycube.sql.DetachedRows;
import skycube.sql.DiskBlockRows;
import skycube.sql.ListedGroups;
import skycube.sql.ListedGroupsCodec;
import skycube.sql.Row;
import skycube.sql.Rows;

/**
 * One revision's rows on disk. Hardly any is read again, so they are written as they lie: the totals unsorted, and only
 * the keys that no earlier revision had. The first reader sorts them into a further file, where each block of keys is
 * followed by its totals, and from then on a page costs only its own blocks. Safe for any thread.
 */
final class RowFiles implements PinnedRowsOnDisk {
    static final int ROWS_IN_BLOCK = 2_048;

    private final CursorFolder folder;
    private final ListedGroupsCodec codec;
    private final int count;
    private final int keyCount;
    private final long keyBytes;
    private final KeyFile keys;
    private final BlockFile totals;
    private volatile @Nullable Sorted sorted;

    RowFiles(CursorFolder folder, ListedGroups listing) throws IOException {
        this.folder = folder;
        codec = new ListedGroupsCodec(listing);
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
        var codec = ListedGroupsCodec.read(schema, in);
        NumberedKeySet keys = KeyFile.decode(in.below(Integer.MAX_VALUE), in.varint(), BlockFile.described(folder, in));
        return new DetachedRows(codec.decode(keys, in.below(Integer.MAX_VALUE), BlockFile.described(folder, in)));
    }

    /** The codec; the number of keys, their bytes and their file; the number of rows and their totals' file. */
    @Override
    public void describe(ByteWriter out) {
        codec.write(out);
        keys.describe(out.varint(keyCount).varint(keyBytes));
        totals.describe(out.varint(count));
    }

    @Override
    public void sync() throws IOException {
        keys.sync();
        totals.sync();
    }

    @Override
    public List<Row> page(int offset, int limit) {
        return read(rows -> rows.page(offset, limit));
    }

    @Override
    public List<Row> portion(int offset, int limit) {
        return read(rows -> rows.portion(offset, limit));
    }

    @Override
    public void delete() {
        folder.giveBack(keys);
        totals.delete();
        if (sorted instanceof Sorted inOrder) {
            inOrder.file.delete();
        }
    }

    private List<Row> read(Function<Rows, List<Row>> reader) {
        if (sorted == null) {
            synchronized (folder.sorting) {
                if (sorted == null) {
                    var rows = new DetachedRows(codec.decode(keys.read(keyCount, keyBytes), count, totals.from(0)));
                    keep(rows.listing().orElseThrow());
                    return reader.apply(rows);
                }
            }
        }
        return reader.apply(requireNonNull(sorted));
    }

    private void keep(ListedGroups inOrder) {
        BlockFile file = folder.newFile("sorted");
        var firstRows = new ArrayList<>(List.of(0));
        try {
            for (int from = 0; from < count; from = firstRows.getLast()) {
                ListedGroups part = inOrder.part(from, from + inOrder.portionSize(from, ROWS_IN_BLOCK));
                file.append(KeyFile.encode(part.keys(), 0, part.count()));
                file.append(codec.encode(part, 0, part.count()));
                firstRows.add(from + part.count());
            }
            sorted = new Sorted(file, firstRows);
        } catch (IOException _) {
            // The cursor must hold even so. Each page then sorts again.
            file.delete();
        }
    }

    private int sizeOfBlockAt(int from) {
        return Math.min(ROWS_IN_BLOCK, count - from);
    }

    /** The sorted file. Long keys make for blocks of fewer rows. */
    private final class Sorted implements DiskBlockRows {
        private final BlockFile file;
        /** The first row of each block, and then the number of all rows. */
        private final List<Integer> firstRows;

        Sorted(BlockFile file, List<Integer> firstRows) {
            this.file = file;
            this.firstRows = firstRows;
        }

        @Override
        public int count() {
            return count;
        }

        @Override
        public List<Row> portion(int offset, int limit) {
            int found = Collections.binarySearch(firstRows, offset);
            int block = found >= 0 ? found : -found - 2;
            int size = firstRows.get(block + 1) - firstRows.get(block);
            Supplier<byte[]> blocks = file.from(2 * block);
            byte[] keyBlock = blocks.get();
            NumberedKeySet blockKeys = KeyFile.decode(size, keyBlock.length, () -> keyBlock);
            return codec.decode(blockKeys, size, blocks).page(offset - firstRows.get(block), limit);
        }
    }
}
