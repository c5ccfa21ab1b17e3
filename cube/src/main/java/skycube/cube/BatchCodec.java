package skycube.cube;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import skycube.cube.LazyBatchColumns.Packed;

/**
 * A batch as bytes, for the log and for the disk. One node encodes a batch and three decode it, so decoding is what is
 * made cheap: numbers are only {@linkplain PackedNumbers bit-packed}, and text is compressed once per distinct value.
 *
 * <pre>
 * magic, version  B7 01
 * size            varint, at most 2^24
 * fields          varint
 * times           packed
 * for each field  00, then its values, packed; or
 *                 01, the number of entries (varint), their lengths (packed), the records' entries (packed),
 *                     the length of one zstd frame (varint), and that frame, which holds the entries' bytes
 * checksum        CRC-32C of all before it, four bytes, high byte first
 * </pre>
 *
 * A batch may lack the optional fields at the schema's end, or have further ones: the schema can grow between writing and reading.
 *
 * <p>Decoding checks the checksum and every length and range. That entries are distinct and valid UTF-8 rests on the
 * checksum alone.
 */
public final class BatchCodec {
    private static final int MAGIC = 0xb7;
    private static final int VERSION = 1;
    private static final int INTEGERS = 0;
    private static final int TEXTS = 1;
    private static final int MAX_RECORDS = 1 << 24;
    private static final int MAX_TEXT_BYTES = 1 << 28;

    private static final int USUAL_RECORD_BYTES = 24;

    private BatchCodec() {}

    /** A batch from {@link #decodeOnDemand} gives the bytes that it came from, at no cost. */
    public static byte[] encode(Batch batch) {
        if (batch.columns() instanceof LazyBatchColumns packed
                && packed.source() instanceof LazyBatchColumns.Source source
                && source.times() == batch.times()
                && source.times().length == batch.size()) {
            return source.bytes();
        }
        if (batch.size() > MAX_RECORDS) {
            throw new IllegalArgumentException("a batch holds at most 2^24 records, not " + batch.size());
        }
        var out =
                new ByteWriter(USUAL_RECORD_BYTES * batch.size()).oneByte(MAGIC).oneByte(VERSION);
        out.varint(batch.size()).varint(batch.columns().size());
        PackedNumbers.write(batch.times(), batch.size(), out);
        for (Batch.Values column : batch.columns()) {
            switch (column) {
                case Batch.Integers(long[] values) -> PackedNumbers.write(values, batch.size(), out.oneByte(INTEGERS));
                case Batch.Texts texts -> writeTexts(texts, batch.size(), out.oneByte(TEXTS));
            }
        }
        byte[] bytes = out.raw(new byte[Integer.BYTES], 0, Integer.BYTES).toArray();
        ByteBuffer.wrap(bytes).putInt(bytes.length - Integer.BYTES, checksum(bytes));
        return bytes;
    }

    /** @throws CorruptException if the bytes are damaged, or were written for a schema with other types of fields */
    public static Batch decode(Schema schema, byte[] bytes) {
        Batch batch = decodeOnDemand(schema, bytes);
        return new Batch(batch.size(), batch.times(), List.copyOf(batch.columns()));
    }

    /**
     * Checks the checksum and the layout now, but unpacks a column, and checks its values, only when it is first asked
     * for. A node whose views leave a column out never pays for it. The bytes must not change afterwards.
     */
    public static Batch decodeOnDemand(Schema schema, byte[] bytes) {
        var in = new ByteReader(bytes);
        int size = readSize(in);
        int fields = in.count();
        int required = schema.fields().stream()
                .filter(field -> !field.isOptional())
                .mapToInt(field -> field.index() + 1)
                .max()
                .orElse(0);
        expect("number of fields", Math.max(fields, required), fields);
        if (in.remaining() < Integer.BYTES) {
            throw new CorruptException("a batch of " + bytes.length + " bytes has no room for its checksum");
        }
        expect("checksum", ByteBuffer.wrap(bytes).getInt(bytes.length - Integer.BYTES), checksum(bytes));
        long[] times = unpack(PackedNumbers.read(size, in, bytes), size, Long.MIN_VALUE, Long.MAX_VALUE);
        var columns = new ArrayList<Packed>();
        for (int index = 0; index < fields; index++) {
            int type = in.below(TEXTS + 1);
            if (index < schema.fields().size()) {
                Column.Field field = schema.fields().get(index);
                expect("type of " + field.name(), field.type() == Column.Type.TEXT ? TEXTS : INTEGERS, type);
            }
            columns.add(type == TEXTS ? readTexts(size, in, bytes) : readIntegers(size, in, bytes));
        }
        expect("bytes after the last field", Integer.BYTES, in.remaining());
        return new Batch(size, times, new LazyBatchColumns(columns, new LazyBatchColumns.Source(bytes, times)));
    }

    /** How many records the bytes claim to hold, which bounds what decoding them allocates besides text. */
    public static int sizeOf(byte[] bytes) {
        return readSize(new ByteReader(bytes));
    }

    private static int readSize(ByteReader in) {
        expect("magic", MAGIC, in.oneByte());
        expect("version", VERSION, in.oneByte());
        return in.below(MAX_RECORDS + 1);
    }

    private static void writeTexts(Batch.Texts texts, int size, ByteWriter out) {
        int[] offsets = texts.offsets();
        long[] numbers = new long[Math.max(size, texts.entries())];
        for (int entry = 0; entry < texts.entries(); entry++) {
            numbers[entry] = offsets[entry + 1] - offsets[entry];
        }
        PackedNumbers.write(numbers, texts.entries(), out.varint(texts.entries()));
        for (int record = 0; record < size; record++) {
            numbers[record] = texts.codes()[record];
        }
        PackedNumbers.write(numbers, size, out);
        int length = offsets[texts.entries()] - offsets[0];
        out.bytes(PooledZstd.compress(texts.bytes(), offsets[0], length));
    }

    private static Packed readIntegers(int size, ByteReader in, byte[] bytes) {
        PackedNumbers values = PackedNumbers.read(size, in, bytes);
        return new Packed(0, () -> new Batch.Integers(unpack(values, size, Column.NULL, Column.MAX_INTEGER)));
    }

    private static Packed readTexts(int size, ByteReader in, byte[] bytes) {
        int entries = in.below(Math.max(size, bytes.length) + 1);
        int[] offsets = unpackOffsets(PackedNumbers.read(entries, in, bytes), entries);
        int length = offsets[entries];
        PackedNumbers codes = PackedNumbers.read(size, in, bytes);
        int frameLength = in.count();
        int frame = in.skip(frameLength);
        return new Packed(
                length,
                () -> new Batch.Texts(
                        entries,
                        PooledZstd.decompress(bytes, frame, frameLength, length),
                        offsets,
                        unpackCodes(codes, size, entries)));
    }

    private static long[] unpack(PackedNumbers packed, int count, long least, long most) {
        long[] values = new long[count];
        for (int i = 0; i < count; i++) {
            values[i] = within(packed.get(i), least, most);
        }
        return values;
    }

    private static int[] unpackOffsets(PackedNumbers lengths, int entries) {
        int[] offsets = new int[entries + 1];
        for (int entry = 0, end = 0; entry < entries; entry++) {
            end += (int) within(lengths.get(entry), 0, MAX_TEXT_BYTES - end);
            offsets[entry + 1] = end;
        }
        return offsets;
    }

    private static int[] unpackCodes(PackedNumbers packed, int size, int entries) {
        int[] codes = new int[size];
        for (int record = 0; record < size; record++) {
            codes[record] = (int) within(packed.get(record), 0, entries - 1);
        }
        return codes;
    }

    private static int checksum(byte[] bytes) {
        return FileOperations.checksum(bytes, 0, bytes.length - Integer.BYTES);
    }

    private static long within(long value, long least, long most) {
        if (value < least || value > most) {
            throw new CorruptException("in a batch: expected " + least + " to " + most + ", found " + value);
        }
        return value;
    }

    private static void expect(String what, long expected, long found) {
        if (expected != found) {
            throw new CorruptException("a batch's " + what + ": expected " + expected + ", found " + found);
        }
    }
}
