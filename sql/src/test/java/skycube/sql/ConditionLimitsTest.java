package skycube.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skycube.cube.Schema;

class ConditionLimitsTest {
    private static final String COUNT = "SELECT count(*) FROM requests WHERE ";

    @Test
    void testsAreCountedOverWhereFilterAndHaving() {
        String query = "SELECT path, count(*) FILTER (WHERE " + join(200, "domain LIKE 'd#%'", " OR ")
                + ") FROM requests WHERE " + join(200, "path NOT LIKE '%.#'", " AND ")
                + " GROUP BY path HAVING path IN (";

        Plan.compile(Schema.CDN, query + join(112, "'#'", ",") + ")");
        assertOverLimit(query + join(113, "'#'", ",") + ")", "513 tests");
    }

    @Test
    void aListIsOneTestHoweverLong() {
        Plan.compile(
                Schema.CDN,
                COUNT + "bytes IN (" + join(4_000, "#0", ",") + ") OR path IN (" + join(4_000, "'#'", ",") + ")");
        Plan.compile(Schema.CDN, COUNT + "bytes NOT IN (" + join(4_000, "#0", ",") + ")");
    }

    @Test
    void searchesAreCountedByTheirPassesOverTheText() {
        Plan.compile(Schema.CDN, COUNT + join(128, "path LIKE '%#%'", " OR "));
        assertOverLimit(COUNT + join(129, "path LIKE '%#%'", " OR "), "129 passes");

        Plan.compile(Schema.CDN, COUNT + "path LIKE '%" + "a".repeat(60_000) + "%'");
        Plan.compile(Schema.CDN, COUNT + "path LIKE '%" + "_".repeat(127 * 64) + "%'");
        assertOverLimit(COUNT + "path LIKE '%" + "_".repeat(127 * 64 + 1) + "%'", "129 passes");
    }

    @Test
    void literalsCountForEachLevelAboveThemInAllClausesTogether() {
        String filter = "count(*) FILTER (WHERE " + nested(3_000, 20) + ")";

        Plan.compile(Schema.CDN, "SELECT " + filter + " FROM requests");
        assertOverLimit("SELECT " + filter + " FROM requests WHERE " + nested(3_000, 20), "nested too deeply");
    }

    @Test
    void aQueryThatWasStoredBeforeThatLimitStillCompiles() {
        Plan.compileStored(Schema.CDN, COUNT + nested(3_000, 36));
    }

    /** The limit on nested literals would refuse it otherwise. */
    @Test
    void aFilterIsCompiledOnceHoweverOftenItsAliasIsUsed() {
        Plan.compile(
                Schema.CDN,
                "SELECT count(*) FILTER (WHERE %s) AS n FROM requests HAVING n IN (%s)"
                        .formatted(nested(9_000, 8), join(500, "#", ",")));
    }

    private static String nested(int values, int levels) {
        String condition = "bytes IN (" + join(values, "#0", ",") + ")";
        for (int level = 0; level < levels; level += 2) {
            condition =
                    "((%s AND bytes < %d) OR bytes = %d)".formatted(condition, 1_000_000 + level, 1_000_001 + level);
        }
        return condition;
    }

    private static String join(int count, String template, String separator) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(i -> template.replace("#", Integer.toString(i)))
                .collect(Collectors.joining(separator));
    }

    private static void assertOverLimit(String sql, String words) {
        assertThatThrownBy(() -> Plan.compile(Schema.CDN, sql))
                .hasMessageContaining(words)
                .isInstanceOfSatisfying(
                        SqlException.class, e -> assertThat(e.isOverLimit()).isTrue());
    }
}
