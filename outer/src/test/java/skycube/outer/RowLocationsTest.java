package skycube.outer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skycube.cube.Schema;
import skycube.outer.cut.QueryCutter;
import skycube.outer.cut.RowLocations;

class RowLocationsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        SELECT site AS s, region, count(DISTINCT path) FROM requests GROUP BY ALL HAVING count(DISTINCT path) < 5 | {region=region, s=site} | false
        WITH g AS (SELECT site, path, count(*) AS n FROM requests GROUP BY ALL) SELECT site, avg(n) FROM g GROUP BY 1 | {site=site} | false
        SELECT r.site, owner, count(*) FROM requests r JOIN owners USING (domain) GROUP BY ALL | {site=site} | false
        SELECT domain AS site, site[1] AS region, round(avg(bytes)) FROM requests GROUP BY ALL | {} | false
        SELECT max(site) AS site, count(*) FROM requests | {} | false
        SELECT owner AS site, count(*) FROM requests JOIN owners USING (domain) GROUP BY ALL | {} | false
        SELECT site, count(*) / sum(count(*)) OVER () AS share FROM requests GROUP BY site | {site=site} | true
        FROM (SELECT site, count(DISTINCT path) AS n FROM requests GROUP BY site ORDER BY n LIMIT 3) WHERE n < 9 | {site=site} | true
        SELECT DISTINCT ON (region) region, site, count(*) AS n FROM requests GROUP BY ALL ORDER BY n | {region=region, site=site} | true
        WITH g AS (SELECT site, count(*) AS n FROM requests GROUP BY 1) FROM g WHERE n < (SELECT avg(n) FROM g) | {} | true
        """)
    void aRowGoesByOneSiteOrRegionOnlyIfThatColumnComesUnchangedFromTheOnlyRead(
            String sql, String columns, boolean relatesRows) throws Exception {
        try (var session = Oracle.POOL.open(60_000, () -> false)) {
            RowLocations found = QueryCutter.locationsOf(session, Schema.CDN, Oracle.CATALOG, sql);

            assertThat(found.columns()).hasToString(columns);
            assertThat(found.relatesRows()).isEqualTo(relatesRows);
        }
    }
}
