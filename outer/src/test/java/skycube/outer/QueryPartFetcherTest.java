package skycube.outer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skycube.sql.Row;

class QueryPartFetcherTest {
    private static final String TOP = "(SELECT domain AS d FROM requests GROUP BY 1 ORDER BY count(*) DESC, 1 LIMIT 7)";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        true  | requests WHERE domain IN %s
        true  | requests JOIN %s AS series_limit ON domain = d
        true  | %s AS top(domain) JOIN requests USING (domain)
        true  | requests WHERE domain IN (FROM %s WHERE d = 'none')
        false | requests WHERE domain NOT IN %s
        false | requests WHERE domain IN %s OR status = 404
        false | requests LEFT JOIN %s ON domain = d
        false | requests WHERE domain IN (SELECT upper(d) COLLATE NOCASE FROM %s)
        """)
    void aChartOfTheTopKeysAsksOnlyForThose(boolean isRestricted, String from) throws Exception {
        String sql = "SELECT date_trunc('minute', ts), domain, count(*) FROM " + from.formatted(TOP)
                + " GROUP BY ALL ORDER BY ALL";
        var oracle = new Oracle(300, 1);

        assertThat(Oracle.rowsOf(oracle.answer(sql)).stream()
                        .map(row -> row.values().stream().map(Row.Value::shown).toList())
                        .toList())
                .isEqualTo(oracle.truth(sql));
        assertThat(oracle.sites.askedPlans.getLast().sql().contains(" IN (")).isEqualTo(isRestricted);
    }
}
