package skycube.duckdb;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A query's rows, which stay encoded until they are read. It is immutable, and safe for any thread.
 *
 * <p>A value is null, a Boolean, a String, a Long, a BigInteger beyond a long's range, a finite Double or a {@link
 * JsonValue}. Times and dates are milliseconds since the epoch. Decimals are doubles, and what is not finite is null.
 */
public final class ResultTable extends AbstractList<List<@Nullable Object>> {
    private final List<TypedColumn> columns;
    private final byte[] bytes;
    /** Where each row starts, and then where the last one ends. */
    private final int[] starts;

    private ResultTable(List<TypedColumn> columns, byte[] bytes, int[] starts) {
        this.columns = columns;
        this.bytes = bytes;
        this.starts = starts;
    }

    /** Reads a reply's rows, and its end. */
    static ResultTable read(List<TypedColumn> columns, DataInputStream in) throws IOException {
        var bytes = new ByteArrayOutputStream();
        var out = new DataOutputStream(bytes);
        int[] starts = new int[16];
        int count = 0;
        for (int kind = in.readByte(); kind != Protocol.END; kind = in.readByte()) {
            if (kind == Protocol.FAILED) {
                throw Protocol.readFailure(in);
            }
            for (int column = 0; column < columns.size(); column++) {
                Protocol.writeValue(Protocol.readValue(in), out);
            }
            starts = ++count < starts.length ? starts : Arrays.copyOf(starts, 2 * count);
            starts[count] = bytes.size();
        }
        return new ResultTable(columns, bytes.toByteArray(), Arrays.copyOf(starts, count + 1));
    }

    public List<TypedColumn> columns() {
        return columns;
    }

    @Override
    public int size() {
        return starts.length - 1;
    }

    @Override
    public List<@Nullable Object> get(int row) {
        var in = new DataInputStream(new ByteArrayInputStream(bytes, starts[row], bytesOf(row)));
        var values = new ArrayList<@Nullable Object>(columns.size());
        try {
            while (values.size() < columns.size()) {
                values.add(Protocol.readValue(in));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return values;
    }

    public int bytesOf(int row) {
        return starts[row + 1] - starts[row];
    }

    /** It is equal for results with equal rows. */
    public long checksum() {
        var crc = new CRC32C();
        crc.update(bytes);
        return crc.getValue();
    }

    public long memoryBytes() {
        return bytes.length + (long) Integer.BYTES * starts.length;
    }
}
