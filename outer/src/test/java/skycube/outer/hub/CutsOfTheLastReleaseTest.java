package skycube.outer.hub;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import skycube.cube.Schema;
import skycube.cube.WindowSeries;
import skycube.outer.Oracle;
import skycube.testing.KnownBug;
import skycube.wire.QueryDefinition;
import skycube.wire.StoredQueryDecomposition;

/** Release 0.2 misread some SQL. Each test stores a query with the cut of the SQL that it was taken for, in that release's form. */
class CutsOfTheLastReleaseTest {
    private final StandingAnswerService standing = new StandingAnswerService(
            () -> Schema.CDN,
            new HubThreadCaller() {
                @Override
                public <T> T await(long expectedMillis, Call<CompletableFuture<T>> call) {
                    throw new AssertionError("it needs no hub");
                }
            },
            null,
            Oracle.POOL,
            Oracle.POOL,
            null,
            1 << 20);

    @Test
    void whetherARuleIsAnUpperLimitIsDecidedAfresh() throws Exception {
        String rule = "SELECT domain, printf('%d', count(*)) FROM requests GROUP BY 1 HAVING ";
        QueryDefinition query = stored(rule + "countif(status >= 500) > 0.1 * count(*)", rule + "count(*) < 9");

        assertThat(standing.compile(query).hasUpperLimit()).isTrue();
        assertThat(standing.hasUpperLimit(query)).isFalse();
    }

    @Test
    @KnownBug(value = "a standing query keeps the cut that it was added with", failsWith = "its part")
    void soIsWhatTheSitesTotal() throws Exception {
        QueryDefinition query = stored("SELECT bytes.sum() AS n FROM requests", "SELECT count() AS n FROM requests");

        assertThat(standing.cutOf(query).parts().getFirst()).as("its part").contains("sum(");
    }

    private static QueryDefinition stored(String sql, String takenFor) throws InterruptedException {
        StoredQueryDecomposition cut = CutQueryCodec.store(Oracle.standingCut(takenFor), List.of());
        String description = cut.description().replaceAll(",\"(sureColumn|hidesGroup)\":\\w+", "");
        var old = new StoredQueryDecomposition(
                cut.parts(), CutQueryCodec.load(cut).hasOuter(), description, List.of());
        return new QueryDefinition(
                1,
                "q",
                sql,
                new WindowSeries(60_000, 60_000, 0),
                5_000,
                false,
                "",
                0,
                0,
                QueryDefinition.NEVER,
                Optional.empty(),
                Optional.of(old),
                Optional.empty());
    }
}
