package skycube.cube;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class BatchCodecTest {
    /** What version 1 wrote for {@link #SAMPLE}. Every later version must still read it. */
    private static final String VERSION_1 =
            "b7010305ce9891ccdb680801fb0001021e000001022728b52ffd201ef10000696d672e6578616d706c652e636f6d62c3"
                    + "bc636865722e6578616d706c65010300040b010002241528b52ffd200c6100002f766964656f2f612e74732f00900309"
                    + "005e02000000290f8b070000000000000002000000000000000d961000440067bcd103";

    private static final List<List<Object>> SAMPLE = List.of(
            List.of(1799000041000L, "img.example.com", "/video/a.ts", 200L, 494351L, 4246L),
            List.of(1799000041250L, "bücher.example", "", 503L, 1L << 40, 0L),
            List.of(1799000040999L, "img.example.com", "/", 200L, 0L, 17L));

    @Test
    void randomBatchesComeBackAsTheyWereFromOneReusedBuilder() {
        var random = new SplittableRandom(1);
        var builder = new BatchBuilder(Schema.CDN);
        for (int round = 0; round < 400; round++) {
            var records = randomRecords(random, random.nextInt(1 << random.nextInt(13)));
            Batch batch = build(builder, records);
            Batch.Texts domains = batch.texts(Schema.CDN.fields().getFirst());

            assertThat(domains.entries())
                    .isEqualTo(records.stream().map(r -> r.get(1)).distinct().count());
            assertThat(recordsOf(BatchCodec.decode(Schema.CDN, BatchCodec.encode(batch))))
                    .isEqualTo(records);
        }
    }

    @Test
    void theBytesOfVersionOneStayReadable() {
        assertThat(recordsOf(BatchCodec.decode(Schema.CDN, HexFormat.of().parseHex(VERSION_1))))
                .isEqualTo(SAMPLE);
    }

    @Test
    void everyFlippedBitAndEveryTruncationIsCorruption() {
        byte[] bytes = BatchCodec.encode(build(new BatchBuilder(Schema.CDN), SAMPLE));
        for (int bit = 0; bit < 8 * bytes.length; bit++) {
            byte[] flipped = bytes.clone();
            flipped[bit / 8] ^= (byte) (1 << bit % 8);
            byte[] cut = Arrays.copyOf(bytes, bit / 8);

            assertThatThrownBy(() -> BatchCodec.decode(Schema.CDN, flipped)).isInstanceOf(CorruptException.class);
            assertThatThrownBy(() -> BatchCodec.decode(Schema.CDN, cut)).isInstanceOf(CorruptException.class);
        }
    }

    @Test
    void damageUnderAValidChecksumIsCorruptionOrElseABatchThatCanBeRead() {
        byte[] bytes = BatchCodec.encode(build(new BatchBuilder(Schema.CDN), SAMPLE));
        var random = new SplittableRandom(2);
        int refused = 0;
        for (int round = 0; round < 20_000; round++) {
            byte[] damaged = bytes.clone();
            damaged[random.nextInt(bytes.length)] = (byte) random.nextInt();
            var crc = new CRC32C();
            crc.update(damaged, 0, damaged.length - 4);
            ByteBuffer.wrap(damaged).putInt(damaged.length - 4, (int) crc.getValue());
            try {
                recordsOf(BatchCodec.decode(Schema.CDN, damaged));
            } catch (CorruptException _) {
                refused++;
            }
        }
        assertThat(refused).isPositive();
    }

    @Test
    void aBatchOfAnotherSchemaIsRefused() {
        var other = new Schema("t", List.of(new Column.Field("n", Column.Type.INTEGER, 0, true)), List.of());
        byte[] bytes = BatchCodec.encode(new BatchBuilder(other).add(1, 2).build());

        assertThatThrownBy(() -> BatchCodec.decode(Schema.CDN, bytes))
                .hasMessage("a batch's number of fields: expected 5, found 1");
    }

    private static List<List<Object>> randomRecords(RandomGenerator random, int count) {
        int timeShift = random.nextInt(64);
        long largest = 1L << random.nextInt(41);
        return Stream.<List<Object>>generate(() -> List.of(
                        random.nextLong() >> timeShift,
                        "d" + random.nextInt(count) + ".é",
                        "/".repeat(random.nextInt(40)),
                        200L,
                        random.nextLong(largest + 1),
                        largest - random.nextInt(2)))
                .limit(count)
                .toList();
    }

    private static Batch build(BatchBuilder builder, List<List<Object>> records) {
        records.forEach(
                r -> builder.add((Long) r.getFirst(), r.subList(1, r.size()).toArray()));
        return builder.build();
    }

    private static List<List<Object>> recordsOf(Batch batch) {
        var records = new ArrayList<List<Object>>();
        for (int record = 0; record < batch.size(); record++) {
            var values = new ArrayList<Object>(List.of(batch.times()[record]));
            for (Batch.Values column : batch.columns()) {
                values.add(
                        switch (column) {
                            case Batch.Integers integers -> integers.values()[record];
                            case Batch.Texts texts -> texts.text(record);
                        });
            }
            records.add(values);
        }
        return records;
    }
}
