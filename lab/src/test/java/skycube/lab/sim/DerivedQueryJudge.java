package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.lab.sim.judge.SiteReceiptHistory;
import skycube.sql.Row;

/**
 * Checks the answers of one derived query against the sites' receipts. An answer has at least the records that its source's answers had before
 * it was read, and at most those that they have afterwards. It is also true of the records up to its own {@code through}.
 */
final class DerivedQueryJudge {
    private final DerivedQueryModel model;
    private final List<SiteReceiptHistory> histories;
    private final Map<Long, List<Object>> finals = new HashMap<>();

    DerivedQueryJudge(DerivedQueryModel model, List<SiteReceiptHistory> histories) {
        this.model = model;
        this.histories = histories;
    }

    void checkTruth(Answer answer, List<Answer> before, List<Answer> after) {
        checkFinal(answer);
        if (answer.isFinal()) {
            assertThat(after).as("the sources of %s", answer).allMatch(Answer::isFinal);
        }
        if (!hasOneHistory(answer)
                || !writtenOff(after).entrySet().containsAll(writtenOff(before).entrySet())) {
            return;
        }
        checkRows(answer, truthOf(answer, before, Answer::sites), truthOf(answer, after, Answer::sites));
        if (after.stream().allMatch(source -> source.writtenOff().isEmpty())) {
            checkRows(answer, truthOf(answer, after, _ -> answer.sites()), truthOf(answer, after, _ -> answer.sites()));
        }
        for (Answer source : after) {
            assertThat(answer.sites())
                    .as("%s has read %s", answer, source)
                    .noneMatch(site -> site.complete() && source.missing().contains(site.site()));
        }
    }

    private static void checkRows(Answer answer, Map<String, long[]> least, Map<String, long[]> most) {
        for (Row row : rowsOf(answer)) {
            String key = String.valueOf(row.values().getFirst().shown());
            assertThat(row.maybe() || most.containsKey(key))
                    .as("%s in %s", row, answer)
                    .isTrue();
            long[] floor = Objects.requireNonNullElse(least.remove(key), new long[2]);
            for (int place = 1; place < row.values().size(); place++) {
                Row.Value value = row.values().get(place);
                assertThat(lowOf(value))
                        .as("%s in %s", row, answer)
                        .isLessThanOrEqualTo(most.getOrDefault(key, new long[2])[place - 1]);
                assertThat(highOf(value)).as("%s in %s", row, answer).isGreaterThanOrEqualTo(floor[place - 1]);
            }
        }
        assertThat(answer.unlisted() != null || least.isEmpty())
                .as("%s lacks %s", answer, least.keySet())
                .isTrue();
    }

    /** Every final of a window is the same, at either hub and by any route. */
    void checkFinal(Answer answer) {
        if (answer.isFinal()) {
            List<Object> content = List.of(rowsOf(answer), answer.sites(), answer.drained(), answer.revision());
            assertThat(content).isEqualTo(finals.computeIfAbsent(answer.window().start(), _ -> content));
        }
    }

    void checkNoRegress(Answer earlier, Answer later) {
        if (hasOneHistory(later) && earlier.writtenOff().equals(later.writtenOff())) {
            OuterSqlJudge.checkNoRegress(earlier, later);
        }
    }

    private boolean hasOneHistory(Answer answer) {
        return answer.sites().stream().noneMatch(Answer.Coverage::dataLoss)
                && histories.stream()
                        .allMatch(site -> site.hitsOfEachLog(answer.window(), 0).size() == 1);
    }

    private Map<String, long[]> truthOf(
            Answer answer, List<Answer> sources, Function<Answer, List<Answer.Coverage>> covered) {
        var rows = new HashMap<String, long[]>();
        for (Answer source : sources) {
            covered.apply(source).stream()
                    .flatMap(site -> histories.stream()
                            .filter(history -> history.name().equals(site.site()))
                            .flatMap(history -> history.hits(source.window(), site.through()).stream()))
                    .forEach(hit -> {
                        List<Long> weights = model.weightsOf(
                                hit.status() >= 400,
                                answer.window().end() - source.window().end());
                        for (int place = 0; place < weights.size() && weights.getFirst() > 0; place++) {
                            rows.computeIfAbsent(model.keyOf(hit), _ -> new long[2])[place] += weights.get(place);
                        }
                    });
        }
        return rows;
    }

    private static Map<Span, List<String>> writtenOff(List<Answer> sources) {
        return sources.stream().collect(Collectors.toMap(Answer::window, Answer::writtenOff));
    }

    private static long lowOf(Row.Value value) {
        return (value instanceof Row.Bounded bounds ? bounds.low() : value.shown()) instanceof Number low
                ? low.longValue()
                : 0;
    }

    private static long highOf(Row.Value value) {
        return value instanceof Row.Bounded bounds
                ? (bounds.high() instanceof Number high ? high.longValue() : Long.MAX_VALUE)
                : lowOf(value);
    }

    private static List<Row> rowsOf(Answer answer) {
        return answer.rows().page(0, answer.rows().count());
    }
}
