package skycube.site.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.KeyedTotals;
import skycube.cube.PartialTotals;
import skycube.cube.ViewShape;
import skycube.wire.CountAboveBucket;

final class IndexedPartialTest {
    private static final ViewShape SHAPE = new ViewShape(List.of(Column.Type.TEXT), List.of(Fold.COUNT), 2);
    private static final int GROUPS = 20;

    private record Value(int group, int distribution, int bucket) {}

    @Test
    void aReportDoesNotReadTheBucketsThatAnEarlierOneHasCounted() {
        IndexedPartial table = tableOf(List.of(new Value(3, 0, 9), new Value(3, 0, 2)));
        var high = new CountAboveBucket(0, 5);
        assertThat(table.count(3, high)).isEqualTo(1);

        table.partial().histograms().getFirst().set(0, 0, 1_000); // A second reading would find this.
        table.mergeBuckets(3, tableOf(List.of(new Value(3, 0, 7))), 3);

        assertThat(table.count(3, high)).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4, 5, 30})
    void countsAboveABucketFollowMergesAndMoves(int buckets) {
        var random = new SplittableRandom(buckets);
        var held = new ArrayList<Value>();
        IndexedPartial table = tableOf(held);
        for (int step = 0; step < 2_000; step++) {
            int changed = random.nextInt(GROUPS);
            if (random.nextInt(4) == 0) {
                table.moveBuckets(changed, PartialTotals.empty(SHAPE));
                held.removeIf(value -> value.group == changed);
            } else {
                List<Value> more = Stream.generate(() -> new Value(changed, random.nextInt(2), random.nextInt(buckets)))
                        .limit(5)
                        .toList();
                table.mergeBuckets(changed, tableOf(more), changed);
                held.addAll(more);
            }
            var limit = new Value(random.nextInt(GROUPS), random.nextInt(2), random.nextInt(buckets));

            assertThat(table.count(limit.group, new CountAboveBucket(limit.distribution, limit.bucket)))
                    .isEqualTo(held.stream()
                            .filter(value -> value.group == limit.group && value.distribution == limit.distribution)
                            .filter(value -> value.bucket > limit.bucket)
                            .count());
        }
    }

    /** Each group's row is its number. */
    private static IndexedPartial tableOf(List<Value> values) {
        PartialTotals partial = PartialTotals.empty(SHAPE);
        for (int group = 0; group < GROUPS; group++) {
            partial.groups().row(keyOf(group));
        }
        for (Value value : values) {
            KeyedTotals histogram = partial.histograms().get(value.distribution);
            histogram.merge(histogram.row(keyOf(value.group).integer(value.bucket)), 0, 1);
        }
        return new IndexedPartial(partial, SHAPE);
    }

    private static GroupKeyBuilder keyOf(int group) {
        return new GroupKeyBuilder().text("name" + group);
    }
}
