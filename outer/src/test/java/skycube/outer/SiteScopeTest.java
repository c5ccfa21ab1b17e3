package skycube.outer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.duckdb.TypedColumn;
import skycube.outer.cut.QueryCutter;
import skycube.outer.cut.SiteScope;
import skycube.outer.cut.TableCatalog;
import skycube.outer.cut.TableName;

/** Each case gives the sites that each read leaves, and a question mark if those are in doubt. */
class SiteScopeTest {
    private static final Set<SiteLocation> PLACES =
            Set.of(new SiteLocation("a", "asia"), new SiteLocation("e", "europe"), new SiteLocation("f", "europe"));

    private static final TableName SOURCE = new TableName("answers", "source");

    private record Rows(List<TypedColumn> columns, List<List<String>> values) implements TableCatalog.Entry {
        static Rows of(String names, List<List<String>> values) {
            return new Rows(
                    List.of(names.split(" ")).stream()
                            .map(name -> new TypedColumn(name, "VARCHAR"))
                            .toList(),
                    values);
        }

        @Override
        public Iterable<? extends List<?>> rows(OptionalLong from, OptionalLong to) {
            return values;
        }
    }

    private static final TableCatalog CATALOG = TableCatalog.of(Map.of(
                    new TableName("", "tiers"),
                    Rows.of("site tier", List.of(List.of("a", "gold"), List.of("e", "tin"))),
                    SOURCE,
                    Rows.of("place domain", List.of())))
            .or(Oracle.CATALOG);

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT count(*) FROM requests WHERE status = 500 | aef
            SELECT region, count(*) FROM requests GROUP BY 1 HAVING count(DISTINCT site) > 1 ORDER BY 2 LIMIT 1 | aef
            SELECT count(*) FROM requests WHERE region ILIKE 'EU%' AND status = 500 | ef
            SELECT upper(region) AS r, count(*) FROM requests WHERE r = 'ASIA' GROUP BY r | a
            SELECT count(*) FROM requests WHERE (region = 'asia' AND status = 500) OR (site = 'e' AND bytes > 0) | ae
            SELECT count(*) FROM requests WHERE region = 'asia' OR status = 500 | aef
            SELECT site, count(*) FROM requests GROUP BY site HAVING site > 'a' AND count(*) > 1 | ef
            WITH t(s, n) AS (SELECT site, count(*) FROM requests GROUP BY 1) SELECT sum(n) FROM t WHERE s <> 'e' | af
            SELECT count(*) FROM requests WHERE site IN (SELECT site FROM tiers) | ae
            SELECT count(*) FROM requests JOIN tiers USING (site) JOIN owners USING (domain) WHERE tier = 'gold' | a
            SELECT count(*) FROM requests LEFT JOIN tiers USING (site) LEFT JOIN owners USING (domain) WHERE tier IS NULL | f
            SELECT tier, count(*) FROM requests LEFT JOIN tiers USING (site) GROUP BY 1 | aef
            SELECT count(*) FROM requests r ANTI JOIN tiers t ON t.site = r.site | f
            SELECT count(*) / (SELECT count(*) FROM requests) FROM requests WHERE lower(site) = 'e' | aef e
            FROM (SELECT tier, count(*) FROM requests LEFT JOIN tiers USING (site) GROUP BY 1) WHERE tier = 'gold' | aef?
            FROM (SELECT site, count(*) FROM requests GROUP BY 1 ORDER BY 2 LIMIT 1) WHERE site = 'a' | aef?
            SELECT count(*) FROM requests WHERE concat(region, domain) = 'asiaa.com' | aef?
            SELECT count(*) FROM requests HAVING countif(region = 'asia') < 10 | aef?
            SELECT count(*) FROM requests WHERE site IN (SELECT site FROM requests WHERE status = 500 GROUP BY 1) | aef aef?
            """)
    void aQueryOverRecordsLeavesTheSitesThatPassItsConditions(String sql, String sites) throws Exception {
        assertThat(shown(scopeOf(sql, Map.of()))).isEqualTo(sites);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            region | true                | FROM answers.source WHERE place = 'asia' | a
            site   | region ILIKE 'EU%'  | FROM (FROM answers.source) WHERE place <> 'e' | f
            region | true                | FROM answers.source x, answers.source y WHERE x.place = 'asia' AND x.domain = y.domain | a aef
            region | true                | FROM answers.source x JOIN answers.source y USING (place) | aef aef?
            upper(region) | true         | FROM answers.source WHERE place = 'ASIA' | aef?
            upper(region) | true         | FROM answers.source WHERE domain = 'a.com' | aef
            """)
    void oneOverAnswersGoesByItsSourceToo(String place, String where, String sql, String sites) throws Exception {
        SiteScope source = scopeOf(
                "SELECT %s AS place, domain FROM requests WHERE %s GROUP BY ALL".formatted(place, where), Map.of());

        assertThat(shown(scopeOf(sql, Map.of(SOURCE, source)))).isEqualTo(sites);
    }

    private static SiteScope scopeOf(String sql, Map<TableName, SiteScope> sources) throws InterruptedException {
        try (var session = Oracle.POOL.open(60_000, () -> false)) {
            return QueryCutter.siteScopeOf(session, Schema.CDN, CATALOG, sql, sources, PLACES);
        }
    }

    private static String shown(SiteScope scope) {
        return scope.ruledOutByRead().stream()
                .map(ruledOut -> PLACES.stream()
                        .filter(place -> !ruledOut.contains(place))
                        .map(SiteLocation::site)
                        .sorted()
                        .collect(Collectors.joining()))
                .collect(Collectors.joining(" ", "", scope.isSure() ? "" : "?"));
    }
}
