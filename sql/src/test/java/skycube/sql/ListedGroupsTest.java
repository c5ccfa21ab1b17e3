package skycube.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skycube.cube.Schema;
import skycube.testing.Slow;

/** {@link AgainstDuckDbTest} holds results to the truth, and this holds their copies to them. */
class ListedGroupsTest {
    private static final int QUERIES_PER_SEED = 60;
    private static final int ROWS_IN_BLOCK = 3;

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("skycube.sql.AgainstDuckDbTest#seeds")
    @Slow
    void rowsThatAreCopiedOrEncodedComeBackTheSameAndInTheSameOrder(int seed) {
        var random = new SplittableRandom(seed);
        List<Request> requests = Stream.generate(() -> Request.random(random))
                .limit(seed % 8 == 0 ? seed / 8 : 100)
                .toList();
        for (int i = 0; i < QUERIES_PER_SEED; i++) {
            String sql = RandomQuery.of(random).sql();
            Plan plan = Plan.compile(Schema.CDN, sql);
            BoundedGroups known = Knowledge.exact(plan, requests);
            for (int blur = 0; blur < 4; blur++, known = Knowledge.blurred(plan, known, random)) {
                Result result = plan.evaluate(known);
                List<Row> rows = result.page(0, Integer.MAX_VALUE);
                var copy = new DetachedRows(result);
                assertThat(copy.page(0, Integer.MAX_VALUE)).as(sql).isEqualTo(rows);
                assertThat(throughBytes(result)).as(sql).isEqualTo(rows);
                assertThat(throughBytes(copy)).as(sql).isEqualTo(rows);
            }
        }
    }

    /** First as they lie, and then sorted and a part at a time, all with one codec. */
    private static List<Row> throughBytes(Rows rows) {
        ListedGroups listing = rows.listing().orElseThrow();
        var codec = new ListedGroupsCodec(listing);
        ListedGroups sorted = recoded(codec, listing).sorted();
        return blockStarts(sorted)
                .mapToObj(from -> recoded(codec, sorted.part(from, blockEnd(sorted, from))))
                .flatMap(part -> part.page(0, ROWS_IN_BLOCK).stream())
                .toList();
    }

    private static ListedGroups recoded(ListedGroupsCodec codec, ListedGroups listing) {
        Stream<byte[]> blocks =
                blockStarts(listing).mapToObj(from -> codec.encode(listing, from, blockEnd(listing, from)));
        return codec.decode(listing.keys(), listing.count(), blocks.iterator()::next);
    }

    private static IntStream blockStarts(ListedGroups listing) {
        return IntStream.iterate(0, from -> from < listing.count(), from -> from + ROWS_IN_BLOCK);
    }

    private static int blockEnd(ListedGroups listing, int from) {
        return Math.min(listing.count(), from + ROWS_IN_BLOCK);
    }
}
