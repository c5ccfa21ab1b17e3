package skycube.site.log.sorted;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import skycube.cube.Batch;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Column;
import skycube.cube.Filter;

/** The beginnings of the least and the greatest value that one text field has in a block. */
record TextRange(int field, byte[] least, byte[] greatest) {
    /** For records that are not sorted by any text. */
    static final TextRange NONE = new TextRange(-1, new byte[0], new byte[0]);

    private static final int MAX_BYTES = 64;

    static TextRange of(int field, Batch.Texts texts, int leastRecord, int greatestRecord) {
        return new TextRange(field, beginningOf(texts, leastRecord), beginningOf(texts, greatestRecord));
    }

    static TextRange read(ByteReader in) {
        return new TextRange((int) in.signed(), in.bytes(), in.bytes());
    }

    void write(ByteWriter out) {
        out.signed(field).bytes(least).bytes(greatest);
    }

    /** It is false only if no record of the block can pass. */
    boolean mayPass(Filter filter) {
        return switch (filter) {
            case Filter.And(var terms) -> terms.stream().allMatch(this::mayPass);
            case Filter.Or(var terms) -> terms.stream().anyMatch(this::mayPass);
            case Filter.In(Column.Field tested, var values)
            when tested.index() == field -> values.stream().anyMatch(this::mayHold);
            default -> true;
        };
    }

    private boolean mayHold(String value) {
        byte[] bytes = value.getBytes(UTF_8);
        byte[] beginning = Arrays.copyOf(bytes, Math.min(bytes.length, MAX_BYTES));
        return Arrays.compareUnsigned(least, beginning) <= 0 && Arrays.compareUnsigned(beginning, greatest) <= 0;
    }

    private static byte[] beginningOf(Batch.Texts texts, int record) {
        int entry = texts.codes()[record];
        int from = texts.offsets()[entry];
        return Arrays.copyOfRange(texts.bytes(), from, Math.min(from + MAX_BYTES, texts.offsets()[entry + 1]));
    }
}
