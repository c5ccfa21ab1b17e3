package skycube.cube.columns;

import java.util.List;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * Some rows, with one chunk of {@link ValueColumn} for each column. Its bytes are the number of rows, and the list of chunks.
 */
public record ColumnBlock(int rows, List<byte[]> chunks) {
    /** A filter on a key reads a block of each hour, and a scan pays for each block. This many rows serve both. */
    public static final int MAX_ROWS = 4_096;

    public static ColumnBlock read(byte[] bytes) {
        var in = new ByteReader(bytes);
        return new ColumnBlock(in.below(MAX_ROWS + 1), in.list(in::bytes));
    }

    public byte[] toBytes() {
        var out = new ByteWriter(chunkBytes() + 8 * chunks.size() + 8).varint(rows);
        return out.list(chunks, out::bytes).toArray();
    }

    public int chunkBytes() {
        return chunks.stream().mapToInt(chunk -> chunk.length).sum();
    }

    public ValueColumn column(int place) {
        return ValueColumn.decode(rows, chunks.get(place));
    }

    /** Only the first {@code wanted} rows can be read from it. */
    public ValueColumn column(int place, int wanted) {
        return ValueColumn.decodeFirst(wanted, rows, chunks.get(place));
    }

    /** The same rows with only those columns. */
    public ColumnBlock only(List<Integer> places) {
        return new ColumnBlock(rows, places.stream().map(chunks::get).toList());
    }
}
