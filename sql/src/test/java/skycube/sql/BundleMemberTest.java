package skycube.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Schema;
import skycube.cube.View;

class BundleMemberTest {
    private static final String COUNT = "SELECT count(*) AS n FROM requests WHERE ";
    private static final BundleMember FIRST =
            memberOf(COUNT + "domain = 'a' AND status >= 500").orElseThrow();

    @ParameterizedTest
    @ValueSource(
            strings = {
                COUNT + "status >= 500 AND domain = 'b'",
                COUNT + "NOT (status < 500 OR 'b' <> domain)",
                COUNT + "domain LIKE 'b' AND status > 499 AND region = 'europe'",
                COUNT + "domain IN ('b', 'c') AND status >= 500 GROUP BY site",
                COUNT
                        + "(domain = 'c' OR domain = 'b') AND status >= 500 GROUP BY domain HAVING n > 3 ORDER BY n LIMIT 1"
            })
    void queriesThatDifferInAConstantAreOneFamilyHoweverTheyAreSpelled(String sql) {
        assertThat(memberOf(sql).map(BundleMember::family)).contains(FIRST.family());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                COUNT + "domain = 'b'",
                COUNT + "domain = 'b' AND status >= 501",
                COUNT + "parent_domain = 'b' AND status >= 500",
                "SELECT sum(bytes) AS n FROM requests WHERE domain = 'b' AND status >= 500"
            })
    void anyOtherDifferenceMakesAnotherFamily(String sql) {
        assertThat(memberOf(sql).orElseThrow().family()).isNotEqualTo(FIRST.family());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                COUNT + "domain = 'b' OR status >= 500",
                COUNT + "domain <> 'b'",
                COUNT + "domain LIKE 'b%'",
                COUNT + "bytes = 5",
                COUNT + "status >= 500",
                COUNT + "domain = 'b' GROUP BY status",
                COUNT + "domain = 'b' GROUP BY domain, path",
                COUNT + "parent_domain = 'b' GROUP BY domain",
                COUNT + "domain = 'b' AND (region = 'europe' OR status = 404)",
                "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY bytes) AS p FROM requests WHERE domain = 'b'"
            })
    void aNearMissIsNoMember(String sql) {
        assertThat(memberOf(sql)).isEmpty();
    }

    @Test
    void aBundlesViewIsThatOfTheQueryWhichListsItsConstants() {
        View bundle = FIRST.viewOf(List.of("a", "b"));

        assertThat(bundle).isEqualTo(viewOf(COUNT + "status >= 500 AND domain IN ('a', 'b') GROUP BY domain"));
        assertThat(bundle.hasAtMostGroups(2)).isTrue();
        assertThat(bundle.hasAtMostGroups(1)).isFalse();
    }

    @Test
    void integersAreConstantsToo() {
        BundleMember member =
                memberOf(COUNT + "status BETWEEN 500 AND 502 OR status = 404").orElseThrow();

        assertThat(member.constants()).containsExactly("404", "500", "501", "502");
        assertThat(member.viewOf(List.of("10", "9", "7")))
                .isEqualTo(viewOf(COUNT + "status IN (7, 9, 10) GROUP BY status"));
    }

    private static Optional<BundleMember> memberOf(String sql) {
        return BundleMember.of(viewOf(sql));
    }

    private static View viewOf(String sql) {
        return Plan.compile(Schema.CDN, sql).view();
    }
}
