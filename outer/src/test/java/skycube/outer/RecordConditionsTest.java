package skycube.outer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skycube.outer.cut.RecordConditions;

class RecordConditionsTest {
    private static final Oracle ORACLE = Oracle.withNulls(10, 1);

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        SELECT domain AS d, count(*) FROM requests WHERE status >= 500 GROUP BY 1 | status >= 500 | true | {d=domain} | {}
        SELECT lower(r.path) AS p, count(*) FROM requests r WHERE r.latency_us > bytes GROUP BY 1 | (latency_us > bytes) | true | {} | {p=lower(path)}
        SELECT upper(site) AS site, count(DISTINCT path) FROM requests WHERE status = 1 OR status = 2 GROUP BY requests.site | ((status = 1) OR (status = 2)) | true | {} | {site=upper(site)}
        WITH g AS (SELECT site, count(*) AS n FROM requests WHERE status = 1 GROUP BY 1) SELECT site AS s FROM g WHERE n > 9 | (status = 1) | true | {s=site} | {}
        WITH g AS (SELECT site, count(*) AS n FROM requests WHERE status = 1 GROUP BY 1) FROM g WHERE n > (SELECT avg(n) FROM g) | (status = 1) | true | {site=site} | {}
        WITH g AS (SELECT site, count(*) AS n FROM requests GROUP BY 1) SELECT upper(site) AS site FROM g WHERE n > (SELECT avg(n) FROM g) | | true | {} | {}
        SELECT owner, count(*) FROM requests JOIN owners USING (domain) WHERE status = 1 GROUP BY 1 | (status = 1) | false | {} | {}
        SELECT count(*) FROM requests WHERE bytes > (SELECT max(price) FROM owners) | (requests.bytes > (SELECT max(price) FROM owners)) | true | {} | {}
        SELECT count(*) FROM requests WHERE status = 1 UNION ALL SELECT count(*) FROM requests WHERE status = 2 | | false | {} | {}
        """)
    void aQuerysConditionsAndGroupsAreGivenOverTheRecordsOrSaidToBeLacking(
            String sql, String where, boolean isWhole, String dimensions, String expressions) throws Exception {
        RecordConditions found =
                ORACLE.product.conditionsOf(new OneTimeQuestion(sql, OptionalLong.empty(), OptionalLong.of(60_000), 0));

        assertThat(found.where().orElse(null)).isEqualTo(where);
        assertThat(found.isWhole()).isEqualTo(isWhole);
        assertThat(found.dimensions()).hasToString(dimensions);
        assertThat(found.groupExpressions()).hasToString(expressions);
    }
}
