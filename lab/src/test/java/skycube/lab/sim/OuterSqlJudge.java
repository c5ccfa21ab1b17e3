package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.hub.model.Answer;
import skycube.lab.sim.judge.LoggedRequest;
import skycube.lab.sim.judge.SiteReceiptHistory;
import skycube.sql.Row;

/** Checks the answers of one query with outer SQL against the sites' receipts, and against each other. */
final class OuterSqlJudge {
    /** Answers may regress from one of these to another. */
    private record Sequence(long start, int hub, int disksLost) {}

    private final OuterSqlModel model;
    private final List<SiteReceiptHistory> histories;
    private final Map<Sequence, Answer> newest = new HashMap<>();
    private final Map<Long, List<Row>> finals = new HashMap<>();
    /** The versions of the lookup that all answers so far fit. */
    private final List<Integer> lookupVersions;

    OuterSqlJudge(OuterSqlModel model, List<SiteReceiptHistory> histories, int newestLookup) {
        this.model = model;
        this.histories = histories;
        lookupVersions = new ArrayList<>(IntStream.rangeClosed(0, model == OuterSqlModel.LOOKED_UP ? newestLookup : 0)
                .boxed()
                .toList());
    }

    void checkTruth(Answer answer) {
        assertThat(answer.sites()).noneMatch(site -> answer.writtenOff().contains(site.site()));
        List<List<LoggedRequest>> choices = recordsOf(answer);
        lookupVersions.removeIf(version ->
                choices.stream().noneMatch(hits -> fits(answer, model.rowsOf(hits, version))));
        assertThat(lookupVersions)
                .withFailMessage(() -> "%s in %s, but the truth is %s"
                        .formatted(rowsOf(answer), answer, model.rowsOf(choices.getLast(), 0)))
                .isNotEmpty();
    }

    void check(Answer answer, int hub, int disksLost) {
        checkTruth(answer);
        long start = answer.window().start();
        if (answer.isFinal()) {
            assertThat(rowsOf(answer)).isEqualTo(finals.computeIfAbsent(start, _ -> rowsOf(answer)));
        }
        if (newest.put(new Sequence(start, hub, disksLost), answer) instanceof Answer earlier
                && earlier.writtenOff().equals(answer.writtenOff())
                && histories.stream()
                        .allMatch(site -> site.hitsOfEachLog(answer.window(), 0).size() == 1)) {
            checkNoRegress(earlier, answer);
        }
    }

    static void checkNoRegress(Answer earlier, Answer later) {
        for (Answer.Coverage old : earlier.sites()) {
            assertThat(later.sites())
                    .as("after %s", old)
                    .anyMatch(site -> site.site().equals(old.site())
                            && site.through() >= old.through()
                            && (site.complete() || !old.complete()));
        }
        Map<String, List<Row>> byKey = rowsOf(later).stream().collect(Collectors.groupingBy(OuterSqlJudge::keyOf));
        for (Row old : rowsOf(earlier)) {
            List<Row> alike = byKey.getOrDefault(keyOf(old), List.of());
            assertThat(old.maybe()
                            || alike.stream()
                                    .anyMatch(row -> IntStream.range(
                                                    1, row.values().size())
                                            .allMatch(place -> lowOf(
                                                            row.values().get(place))
                                                    >= lowOf(old.values().get(place)))))
                    .as("%s after %s, in %s", alike, old, later)
                    .isTrue();
        }
    }

    /** The covered records, for each way to choose one of the logs that each site has had. */
    private List<List<LoggedRequest>> recordsOf(Answer answer) {
        List<List<LoggedRequest>> choices = List.of(List.of());
        for (Answer.Coverage site : answer.sites()) {
            List<List<LoggedRequest>> logs = histories.stream()
                    .filter(history -> history.name().equals(site.site()))
                    .flatMap(history -> history.hitsOfEachLog(answer.window(), site.through()).stream())
                    .toList();
            choices = choices.stream()
                    .flatMap(some -> logs.stream()
                            .map(own ->
                                    Stream.concat(some.stream(), own.stream()).toList()))
                    .toList();
        }
        return choices;
    }

    private static boolean fits(Answer answer, Map<String, List<Long>> truth) {
        List<Row> rows = rowsOf(answer);
        return (answer.unlisted() != null
                        || rows.stream().map(OuterSqlJudge::keyOf).toList().containsAll(truth.keySet()))
                && rows.stream()
                        .allMatch(row -> truth.get(keyOf(row)) instanceof List<Long> counts
                                ? IntStream.range(0, counts.size())
                                        .allMatch(place -> holds(row.values().get(place + 1), counts.get(place)))
                                : row.maybe());
    }

    private static boolean holds(Row.Value value, long truth) {
        Object high = value instanceof Row.Bounded bounds ? bounds.high() : value.shown();
        return lowOf(value) <= truth && (!(high instanceof Number most) || truth <= most.longValue());
    }

    private static long lowOf(Row.Value value) {
        return (value instanceof Row.Bounded bounds ? bounds.low() : value.shown()) instanceof Number low
                ? low.longValue()
                : 0;
    }

    private static String keyOf(Row row) {
        return String.valueOf(row.values().getFirst().shown());
    }

    private static List<Row> rowsOf(Answer answer) {
        return answer.rows().page(0, answer.rows().count());
    }
}
