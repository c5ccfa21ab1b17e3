package skycube.site.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import skycube.cube.Batch;
import skycube.cube.BatchCodec;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Column;
import skycube.cube.CorruptException;
import skycube.cube.Digest;
import skycube.cube.NullText;
import skycube.cube.Schema;
import skycube.site.SiteTime;
import skycube.wire.SchemaFormat;

/**
 * A body that holds a batch in the log's own encoding, so that the site neither parses nor encodes it. It is saved whole or not at
 * all. An entry that cannot be applied would stop every node, so all that the parser guarantees of a batch is checked here.
 *
 * <pre>
 * schemaDigest:8 hash:8 length batch     see {@link BatchCodec}
 * </pre>
 *
 * @param hash tells a retry from another batch. It is that of the lines from which the batch was made, so either form may repeat the other.
 */
public record BinaryBody(Batch batch, long hash) {
    public static final String MEDIA_TYPE = "application/x-skycube-batch";

    private static final int MAX_RECORDS = 1 << 20;

    /** It covers all of the schema, since a sender with an outdated one may have read its lines in another way. */
    public static long digestOf(Schema schema) {

        return Digest.of(SchemaFormat.encode(schema));
    }

    public byte[] encode(long schemaDigest) {
        return new ByteWriter()
                .fixed(schemaDigest)
                .fixed(hash)
                .bytes(BatchCodec.encode(batch))
                .toArray();
    }

    /** @throws BodyException with {@code NEEDS_LINES} if the site could not save every record, or the body is damaged */
    static BinaryBody read(byte[] body, Schema schema, SiteTime now, RequestMemoryBudget.Share share)
            throws BodyException {
        try {
            var in = new ByteReader(body);
            require(in.fixed() == digestOf(schema), "it was made under another schema");
            long hash = in.fixed();
            byte[] encoded = in.bytes();
            require(in.remaining() == 0, "it goes on after its batch");
            int size = BatchCodec.sizeOf(encoded);
            long numberBytes = (long) Long.BYTES * size * (1 + schema.fields().size());
            require(size <= MAX_RECORDS && numberBytes <= DecodedBody.MAX_BYTES, "it has too many records");
            share.growBy(numberBytes);
            Batch batch = BatchCodec.decodeOnDemand(schema, encoded);
            require(batch.columns().size() == schema.fields().size(), "it has another number of fields");
            require(Math.max(batch.memoryBytes(), textBytes(batch)) <= DecodedBody.MAX_BYTES, "it has too much text");
            share.growBy(2 * batch.memoryBytes());
            requireTimely(batch, now);
            for (Column.Field field : schema.fields()) {
                requireSound(batch, field);
            }
            return new BinaryBody(batch, hash);
        } catch (CorruptException e) {
            throw refusal(String.valueOf(e.getMessage()));
        }
    }

    static BodyException refusal(String reason) {
        return new BodyException(BodyException.Reason.NEEDS_LINES, "send this batch as lines: " + reason);
    }

    /** A text counts for each record that has it, as it would in lines, and will in an export. */
    private static long textBytes(Batch batch) {
        long bytes = 0;
        for (Batch.Values column : batch.columns()) {
            if (column instanceof Batch.Texts texts) {
                for (int record = 0; record < batch.size(); record++) {
                    int entry = texts.codes()[record];
                    bytes += texts.offsets()[entry + 1] - texts.offsets()[entry];
                }
            }
        }
        return bytes;
    }

    private static void requireTimely(Batch batch, SiteTime now) throws BodyException {
        for (int record = 0; record < batch.size(); record++) {
            require(LineLimits.isTimely(batch.times()[record], now), "a record's time is out of range");
        }
    }

    private static void requireSound(Batch batch, Column.Field field) throws BodyException {
        switch (batch.values(field)) {
            case Batch.Integers(long[] values) -> {
                for (int record = 0; record < batch.size() && !field.canBeNull(); record++) {
                    require(values[record] != Column.NULL, "a required number is null");
                }
            }
            case Batch.Texts texts -> {
                require(texts.areEntriesDistinct(), "a dictionary has a text twice");
                boolean isAscii = isAscii(texts.bytes());
                for (int entry = 0; entry < texts.entries(); entry++) {
                    int from = texts.offsets()[entry];
                    int to = texts.offsets()[entry + 1];
                    require(to - from <= LineLimits.MAX_TEXT_BYTES, "a text is too long");
                    require(
                            isAscii
                                    || isUtf8(texts.bytes(), from, to)
                                    || (field.canBeNull() && NullText.is(texts.bytes(), from, to)),
                            "a text is not UTF-8");
                }
            }
        }
    }

    private static boolean isAscii(byte[] bytes) {
        int all = 0;
        for (byte one : bytes) {
            all |= one;
        }
        return all >= 0;
    }

    /** Decoding replaces whatever is malformed, so only valid bytes come back the same. */
    private static boolean isUtf8(byte[] bytes, int from, int to) {
        byte[] again = new String(bytes, from, to - from, UTF_8).getBytes(UTF_8);
        return Arrays.equals(again, 0, again.length, bytes, from, to);
    }

    private static void require(boolean holds, String otherwise) throws BodyException {
        if (!holds) {
            throw refusal(otherwise);
        }
    }
}
