package skycube.outer.hub;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Schema;
import skycube.cube.WindowSeries;
import skycube.outer.Oracle;
import skycube.testing.KnownBug;
import skycube.wire.QueryDefinition;
import skycube.wire.StoredQueryDecomposition;

/** Release 0.2 misread some SQL. Each test stores a query with the cut of the SQL that it was taken for, in that release's form. */
class OldCutCheckTest {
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
    void aRuleOnAnExtremeThatRelease03HasStoredWaitsForCompleteWindows() throws Exception {
        String rule = "SELECT domain, printf('%d', count(*)) FROM requests GROUP BY 1 HAVING ";
        QueryDefinition query = stored(rule + "max(bytes) < 1000", rule + "max(bytes) > 1000", "version");

        assertThat(standing.compile(query).hasUpperLimit()).isFalse();
        assertThat(standing.hasUpperLimit(query)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT bytes.sum() AS n FROM requests",
                "SELECT mode() WITHIN GROUP (ORDER BY status) FROM requests",
                "SELECT max(trunc(epoch(ts), 1)) FROM requests",
                "SELECT kind, count(*) FROM (SELECT 'teapot' AS kind FROM requests) GROUP BY ALL",
                "SELECT status AS a, status AS b, count(*) FROM requests GROUP BY ROLLUP(a, b)",
                "SELECT count(*) FROM requests WHERE coalesce(domain, '' COLLATE NOCASE) = 'b.com'",
                "SELECT DISTINCT ON (one) domain FROM (SELECT domain, 1 AS one FROM requests GROUP BY 1)",
                "FROM range(2) CROSS JOIN (SELECT count(*) AS n FROM requests) FULL JOIN range(3) r(n) USING (n)",
                "SELECT domain, row_number() OVER () FROM (SELECT domain FROM requests GROUP BY 1 ORDER BY count(*) LIMIT 9)",
                "SELECT status AS s, count(*) AS status FROM requests GROUP BY ALL HAVING status > 100",
                "SELECT list_transform(['x'], path -> path || r.path)[1] FROM requests r GROUP BY 1",
                "SELECT (SELECT count(r.status) FROM range(2)) FROM requests r"
            })
    void aQueryThatWasMisreadGivesNoAnswerAndSaysWhatToDo(String sql) throws Exception {
        QueryDefinition query = stored(sql, "SELECT count() AS n FROM requests");

        assertThatThrownBy(() -> standing.whole(query, List.of())).hasMessageContaining("add it again");
        assertThat(standing.suspensionOf(query)).isPresent();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT bytes.sum() AS n FROM requests | SELECT bytes.sum() AS n FROM requests
            SELECT site, grouping(site), 1 AS k, count(*) FROM requests GROUP BY ROLLUP(site) | SELECT count() FROM requests
            SELECT count(*) + (SELECT min(status) FROM range(2) t(status)) FROM requests | SELECT count() FROM requests
            SELECT domain, count(*), (SELECT count(*) FROM requests) FROM requests GROUP BY ALL | SELECT count() FROM requests
            SELECT 1 AS k, site, count(DISTINCT path) FROM requests GROUP BY ALL | SELECT site, count(DISTINCT path) FROM requests GROUP BY 1
            """)
    void oneThatIsCutAlikeOrHasNoSuchFormGoesOn(String sql, String takenFor) throws Exception {
        assertThat(standing.suspensionOf(stored(sql, takenFor))).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"'a b', ab", "'a INNER JOIN b', 'a , b'"})
    void cutsThatDifferOnlyWithinATextAreNotAlike(String text, String takenFor) throws Exception {
        String sql = "SELECT bytes.sum() || '%s' AS n FROM requests";

        assertThat(standing.suspensionOf(stored(sql.formatted(text), sql.formatted(takenFor))))
                .isPresent();
    }

    @Test
    @KnownBug(value = "a suspect form is refused even where it did no harm", failsWith = "a subquery's order")
    void anOldQueryWhoseRowsAreTheSameInAnyOrderIsNotSuspended() throws Exception {
        String sql = "SELECT row_number() OVER () FROM (SELECT domain FROM requests GROUP BY 1%s)";

        assertThat(standing.suspensionOf(stored(sql.formatted(" ORDER BY count(*)"), sql.formatted(""))))
                .isEmpty();
    }

    private static QueryDefinition stored(String sql, String takenFor) throws InterruptedException {
        return stored(sql, takenFor, "sureColumn|hidesGroup|version");
    }

    /** @param laterMembers a pattern for the members that its release did not write */
    private static QueryDefinition stored(String sql, String takenFor, String laterMembers)
            throws InterruptedException {
        StoredQueryDecomposition cut = CutQueryCodec.store(Oracle.standingCut(takenFor), List.of());
        String description = cut.description().replaceAll(",\"(release|" + laterMembers + ")\":\\w+", "");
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
