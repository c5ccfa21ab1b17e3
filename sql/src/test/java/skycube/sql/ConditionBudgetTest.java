package skycube.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.cube.Schema;
import skycube.cube.View;
import skycube.testing.Slow;

class ConditionBudgetTest {
    private final List<View> taken = new ArrayList<>();

    @Test
    void thePassesOfAllQueriesAreBoundedHoweverTheyAreSplit() {
        assertThat(countTaken(600, n -> "path LIKE '%" + n + "%'")).isEqualTo(ConditionBudget.MAX_PASSES);
    }

    @Test
    void theTestsOfAllQueriesWithManyAreBounded() {
        IntFunction<String> costly = n -> IntStream.range(0, 100)
                .mapToObj(test -> "path LIKE '/" + n + "/" + test + "%'")
                .collect(Collectors.joining(" OR "));

        assertThat(countTaken(30, costly)).isEqualTo(ConditionBudget.MAX_TESTS / 100);
    }

    @Test
    @Slow
    void aPatternCountsOnceAndOnlyForTheRecordsThatReachIt() {
        assertThat(countTaken(600, n -> "bytes > " + n + " AND path LIKE '%bot%'"))
                .isEqualTo(600);
        assertThat(countTaken(600, n -> "domain = 'd" + n + "' AND path LIKE '%" + n + "%'"))
                .isEqualTo(600);
        assertThat(countTaken(600, n -> "domain = 'd0' AND path LIKE '%x" + n + "%'"))
                .isEqualTo(ConditionBudget.MAX_PASSES - 2);
    }

    @Test
    void aFullBudgetRefusesNeitherOrdinaryQueriesNorAViewThatIsThereAlready() {
        countTaken(600, n -> "path LIKE '%" + n + "%'");

        assertThat(countTaken(100, n -> "status = " + n + " AND path LIKE '/video/%'"))
                .isEqualTo(100);
        assertThat(countTaken(100, n -> "path LIKE '%" + n + "%'")).isEqualTo(100);
    }

    @Test
    void theSitesTakeThirtyTwoDifferentExpressionsAndAnyNumberOfEqualOnes() {
        List<View> own = takeExpressions(0);

        assertThat(own).hasSize(32);
        assertThat(ConditionBudget.hasRoomForExpressions(taken.stream(), own.stream(), List.of(withExpression(7))))
                .isTrue();
    }

    @Test
    void aTokenThatTakesAllTheExpressionsThatItCanLeavesSomeForTheNext() {
        assertThat(Stream.of(0, 100, 200).map(first -> takeExpressions(first).size()))
                .containsExactly(32, 8, 2);
    }

    /** As one more token. */
    private List<View> takeExpressions(int first) {
        var own = new ArrayList<View>();
        for (int n = first; n < first + 40; n++) {
            View view = withExpression(n);
            if (ConditionBudget.hasRoomForExpressions(taken.stream(), own.stream(), List.of(view))) {
                taken.add(view);
                own.add(view);
            }
        }
        return own;
    }

    private static View withExpression(int n) {
        return Plan.compile(Schema.CDN, "SELECT count(*) FROM requests GROUP BY duckdb('path[%d]', path)".formatted(n))
                .view();
    }

    private int countTaken(int count, IntFunction<String> condition) {
        int before = taken.size();
        for (int n = 0; n < count; n++) {
            View view = Plan.compile(Schema.CDN, "SELECT count(*) FROM requests WHERE " + condition.apply(n))
                    .view();
            if (ConditionBudget.refusal(taken.stream(), taken.stream(), view).isEmpty()) {
                taken.add(view);
            }
        }
        return taken.size() - before;
    }
}
