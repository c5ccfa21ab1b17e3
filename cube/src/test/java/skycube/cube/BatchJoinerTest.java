package skycube.cube;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchJoinerTest {
    @Test
    void aColumnThatOnlyLaterBatchesHaveIsNullInTheEarlierOnes() {
        var first = new Column.Field("a", Column.Type.INTEGER, 0, true);
        var added = new Column.Field("b", Column.Type.INTEGER, 1, true, true);
        var narrow = new Schema("t", List.of(first), List.of());
        Batch wide = new BatchBuilder(new Schema("t", List.of(first, added), List.of()))
                .add(2, 20, 7)
                .build();
        var mixed = new BatchJoiner();
        mixed.add(new PositionedBatch(1, 0, new BatchBuilder(narrow).add(1, 10).build()));
        mixed.add(new PositionedBatch(2, 0, BatchCodec.decode(narrow, BatchCodec.encode(wide))));
        assertThat(mixed.take().integers(added)).containsExactly(Column.NULL, 7);
    }

    private static final Column.Field DOMAIN = Schema.CDN.fields().getFirst();
    private static final Column.Field STATUS = Schema.CDN.fields().get(2);

    private final BatchJoiner joiner = new BatchJoiner();

    @Test
    void joinedBatchesKeepTheirOrderShareADictionaryAndCarryTheirBookedTimes() {
        joiner.add(new PositionedBatch(1, 0, batch(1_000, 200, "a", "b")));
        joiner.add(new PositionedBatch(2, 0, batch(2_000, 300)));
        joiner.add(new PositionedBatch(3, 5_000, batch(3_000, 404, "c", "a")));

        Batch joined = joiner.take();

        assertThat(joined.times()).containsExactly(1_000, 1_000, 5_000, 5_000);
        assertThat(joined.integers(STATUS)).containsExactly(200, 200, 404, 404);
        assertThat(IntStream.range(0, 4).mapToObj(joined.texts(DOMAIN)::text)).containsExactly("a", "b", "c", "a");
        assertThat(joined.texts(DOMAIN).entries()).isEqualTo(3);
        assertThat(joiner.memoryBytes()).isZero();
    }

    @Test
    void aBatchThatIsStillPackedKnowsItsSize() {
        Batch batch = batch(1_000, 200, "a.example", "b.example");

        assertThat(BatchCodec.decodeOnDemand(Schema.CDN, BatchCodec.encode(batch))
                        .memoryBytes())
                .isEqualTo(batch.memoryBytes());
    }

    private static Batch batch(long time, int status, String... domains) {
        var builder = new BatchBuilder(Schema.CDN);
        for (String domain : domains) {
            builder.add(time, domain, "/", status, 512, 9);
        }
        return builder.build();
    }
}
