package skycube.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skycube.cube.Schema;

class GroupSelectionTest {
    @Test
    void onlyCountsAndSumsAreScaledAndTheOrderIsDropped() {
        String sql = "SELECT path, SUM(bytes) b, max(bytes) FROM requests WHERE path <> '😀sum(x)' GROUP BY 1"
                + " HAVING count(*) FILTER (WHERE status > 499) > 5 ORDER BY count(*) DESC LIMIT 3;";

        assertThat(GroupSelection.scaled(sql, 2.5))
                .isEqualTo(
                        "SELECT path, (SUM(bytes) * 2.500) b, max(bytes) FROM requests WHERE path <> '😀sum(x)' GROUP BY 1"
                                + " HAVING (count(*) FILTER (WHERE status > 499) * 2.500) > 5");
    }

    @ParameterizedTest
    @CsvSource({
        "n DESC LIMIT 5, BY_TOTAL",
        "sum(bytes) / 1000 DESC LIMIT 5, BY_TOTAL",
        "3 DESC LIMIT 5, BY_RATIO",
        "sum(bytes) / count(*) DESC LIMIT 5, BY_RATIO",
        "n LIMIT 5, OTHER",
        "domain DESC LIMIT 5, OTHER",
        "n DESC, OTHER"
    })
    void aRankingIsKnownByItsFirstTerm(String order, GroupSelection.Ranking expected) {
        String sql = "SELECT domain, count(*) AS n, avg(bytes) FROM requests GROUP BY domain ORDER BY " + order;

        assertThat(GroupSelection.rankingOf(Plan.compile(Schema.CDN, sql))).isEqualTo(expected);
    }
}
