package skycube.app.answers;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.sql.DiskBlockRows;
import skycube.sql.Row;
import skycube.sql.Rows;

/** Rows that no plan can make again from totals, as those of outer SQL, on disk in their order. It is safe for any thread. */
final class PlainRowFile implements PinnedRowsOnDisk {
    private final BlockFile file;
    private final Blocks rows;

    PlainRowFile(CursorFolder folder, Rows source) throws IOException {
        file = folder.newFile("rows");
        var firstRows = new ArrayList<>(List.of(0));
        try {
            for (int from = 0; from < source.count(); from = firstRows.getLast()) {
                List<Row> portion = source.portion(from, Math.min(RowFiles.ROWS_IN_BLOCK, source.count() - from));
                file.append(RowCodec.encode(portion));
                firstRows.add(from + portion.size());
            }
        } catch (IOException e) {
            file.delete();
            throw e;
        }
        rows = new Blocks(
                source.fingerprint(), firstRows, block -> file.from(block).get(), 0);
    }

    /** Loads the rows that an earlier process {@linkplain #describe described}, checking every block. */
    static Rows described(CursorFolder folder, ByteReader in) {
        long fingerprint = in.fixed();
        List<Integer> firstRows = in.list(() -> in.below(Integer.MAX_VALUE));
        List<byte[]> blocks = Stream.generate(BlockFile.described(folder, in))
                .limit(firstRows.size() - 1)
                .toList();
        return new Blocks(
                OptionalLong.of(fingerprint),
                firstRows,
                blocks::get,
                blocks.stream().mapToLong(block -> block.length).sum());
    }

    /** The rows' fingerprint; the first row of each block, and then their number; the file. */
    @Override
    public void describe(ByteWriter out) {
        file.describe(out.fixed(rows.fingerprint().orElseThrow()).list(rows.firstRows(), row -> out.varint(row)));
    }

    @Override
    public List<Row> page(int offset, int limit) {
        return rows.page(offset, limit);
    }

    @Override
    public List<Row> portion(int offset, int limit) {
        return rows.portion(offset, limit);
    }

    @Override
    public void sync() throws IOException {
        file.sync();
    }

    @Override
    public void delete() {
        file.delete();
    }

    private record Blocks(OptionalLong fingerprint, List<Integer> firstRows, IntFunction<byte[]> read, long memoryBytes)
            implements DiskBlockRows {
        @Override
        public int count() {
            return firstRows.getLast();
        }

        @Override
        public List<Row> portion(int offset, int limit) {
            int found = Collections.binarySearch(firstRows, offset);
            int block = found >= 0 ? found : -found - 2;
            return RowCodec.decode(read.apply(block)).stream()
                    .skip(offset - firstRows.get(block))
                    .limit(limit)
                    .toList();
        }
    }
}
