package skycube.outer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import skycube.cube.Schema;
import skycube.hub.model.Answer;
import skycube.outer.cut.CutQuery;
import skycube.sql.Plan;
import skycube.sql.Row;
import skycube.sql.Rows;

/** A query reads the records twice, and its parts have come to different positions. */
class CombinedPartCoverageTest {
    private static final String SQL =
            "SELECT site, count(*) / (SELECT count(*) FROM requests WHERE status = 200) AS share FROM requests GROUP BY site";

    @Test
    void partsAtOnePositionGiveAnExactAnswer() throws Exception {
        Answer answer = answerOf(
                List.of(covering("fra", 7), covering("gru", 3)), List.of(), List.of(covering("fra", 7)), List.of());

        assertThat(answer.exact()).isTrue();
        assertThat(answer.sites()).containsExactly(covering("fra", 7), covering("gru", 3));
    }

    @Test
    void aDivisorThatIsBehindLeavesAShareOnlyItsUpperBound() throws Exception {
        Answer answer = answerOf(List.of(covering("fra", 7)), List.of(), List.of(covering("fra", 9)), List.of());

        assertShares(answer, share -> new Row.Bounded(share, null, share));
        assertThat(answer.sites()).containsExactly(covering("fra", 9));
    }

    @Test
    void aSiteThatTheDividendLacksIsMissingAndLeavesOnlyTheLowerBound() throws Exception {
        Answer answer = answerOf(
                List.of(covering("fra", 7), covering("gru", 3)),
                List.of(),
                List.of(covering("fra", 7)),
                List.of("gru"));

        assertShares(answer, share -> new Row.Bounded(share, share, null));
        assertThat(answer.unlisted()).containsEntry("share", new Row.Bounded(null, null, null));
        assertThat(answer.missing()).containsExactly("gru");
    }

    private static void assertShares(Answer answer, Function<Number, Row.Bounded> boundsOfEstimate) {
        assertThat(answer.exact() || answer.isFinal()).isFalse();
        assertThat(Oracle.rowsOf(answer))
                .hasSize(3)
                .map(row -> row.values().getLast())
                .allSatisfy(share -> assertThat(share).isEqualTo(boundsOfEstimate.apply((Number) share.shown())));
    }

    private static Answer.Coverage covering(String site, long through) {
        return new Answer.Coverage(site, through, false, 0, Set.of());
    }

    private static Answer answerOf(
            List<Answer.Coverage> first,
            List<String> firstLacks,
            List<Answer.Coverage> second,
            List<String> secondLacks)
            throws InterruptedException {
        CutQuery cut = Oracle.cut(SQL);
        List<Plan> plans =
                cut.parts().stream().map(part -> Plan.compile(Schema.CDN, part)).toList();
        try (var session = Oracle.POOL.open(60_000, () -> false)) {
            List<Answer> parts =
                    List.of(part(plans.getFirst(), first, firstLacks), part(plans.getLast(), second, secondLacks));
            return new OuterSqlRunner(cut, plans).answer(session, PlainSites.SPAN, parts);
        }
    }

    private static Answer part(Plan plan, List<Answer.Coverage> sites, List<String> missing) {
        Rows rows = new PlainSites(100, 1).answer(plan, PlainSites.SPAN).rows();
        return new Answer(
                PlainSites.SPAN,
                "r",
                false,
                true,
                sites,
                missing,
                List.of(),
                plan.outputs(),
                rows,
                null,
                List.of(),
                List.of());
    }
}
