package skycube.duckdb;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A query's rows, which stay encoded until they are read. It is immutable, and safe for any thread.
 *
 * <p>A value is null, a Boolean, a String, a Long, a BigInteger beyond a long's range, a finite Double or a {@link
 * JsonValue}. Times and dates are milliseconds since the epoch. Decimals are doubles, and what is not finite is null.
 */
public final class ResultTable extends AbstractList<List<@Nullable Object>> {
    /** Rows are kept in blocks of about this size, so that a large result never needs a second copy of itself. */
    private static final int BLOCK_BYTES = 64 << 10;

    private final List<TypedColumn> columns;
    private final List<byte[]> blocks = new ArrayList<>();
    /** For each row, its block in the high half, and where it starts there in the low half. */
    private long[] places = new long[16];

    private int count;

    /** Reads a reply's rows, and its end. */
    ResultTable(List<TypedColumn> columns, DataInputStream in, long maxBytes) throws IOException {
        this.columns = columns;
        var block = new ByteArrayOutputStream();
        var out = new DataOutputStream(block);
        while (Protocol.readKind(in, Protocol.ROW, Protocol.END) == Protocol.ROW) {
            if (out.size() + (long) Long.BYTES * count > maxBytes) {
                throw Protocol.tooLarge();
            }
            places = count < places.length ? places : Arrays.copyOf(places, count + count / 2);
            places[count++] = (long) blocks.size() << Integer.SIZE | block.size();
            out.writeByte(Protocol.ROW);
            for (int column = 0; column < columns.size(); column++) {
                Protocol.writeValue(Protocol.readValue(in, maxBytes - out.size()), out);
            }
            if (block.size() >= BLOCK_BYTES) {
                blocks.add(block.toByteArray());
                block.reset();
            }
        }
        blocks.add(block.toByteArray());
    }

    /** The table whose {@link #blocks} those are. */
    public static ResultTable ofBlocks(List<TypedColumn> columns, List<byte[]> blocks) {
        List<ByteArrayInputStream> streams = Stream.concat(blocks.stream(), Stream.of(new byte[] {Protocol.END}))
                .map(ByteArrayInputStream::new)
                .toList();
        try {
            return new ResultTable(
                    columns,
                    new DataInputStream(new SequenceInputStream(Collections.enumeration(streams))),
                    Protocol.TRUSTED);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Its rows as the {@link Protocol} has them, for storing. Nobody may write to them. */
    public List<byte[]> blocks() {
        return List.copyOf(blocks);
    }

    public List<TypedColumn> columns() {
        return columns;
    }

    @Override
    public int size() {
        return count;
    }

    @Override
    public List<@Nullable Object> get(int row) {
        var in = new DataInputStream(
                new ByteArrayInputStream(blockOf(row), (int) places[Objects.checkIndex(row, count)], bytesOf(row)));
        var values = new ArrayList<@Nullable Object>(columns.size());
        try {
            in.skipNBytes(1);
            while (values.size() < columns.size()) {
                values.add(Protocol.readValue(in, Protocol.TRUSTED));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return values;
    }

    public int bytesOf(int row) {
        boolean isLastOfBlock = row + 1 == count || (int) places[row + 1] == 0;
        return (isLastOfBlock ? blockOf(row).length : (int) places[row + 1]) - (int) places[row];
    }

    /** It is equal for results with equal rows. */
    public long checksum() {
        var crc = new CRC32C();
        blocks.forEach(crc::update);
        return crc.getValue();
    }

    public long memoryBytes() {
        return blocks.stream().mapToLong(block -> block.length).sum() + (long) Long.BYTES * places.length;
    }

    private byte[] blockOf(int row) {
        return blocks.get((int) (places[row] >>> Integer.SIZE));
    }
}
