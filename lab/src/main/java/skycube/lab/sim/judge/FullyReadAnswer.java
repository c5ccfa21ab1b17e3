package skycube.lab.sim.judge;

import static skycube.lab.sim.judge.Promise.ANSWERS_ARE_WELL_FORMED;
import static skycube.lab.sim.judge.Promise.REVISIONS_NEVER_REGRESS;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import skycube.hub.model.Answer;
import skycube.sql.Row;

/** An answer with all its pages read. */
public final class FullyReadAnswer {
    private final QueryModel question;
    private final Answer answer;
    private final long readAt;
    private final List<BoundedRow> lines;
    private final Map<List<Object>, BoundedRow> byKey = new HashMap<>();
    private final SortedMap<String, Long> through = new TreeMap<>();

    FullyReadAnswer(QueryModel question, Answer answer, long readAt) {
        this.readAt = readAt;
        this.question = question;
        this.answer = answer;
        this.lines = answer.rows().page(0, answer.rows().count()).stream()
                .map(row -> BoundedRow.of(row, answer.columns(), question.keys(), question.values()))
                .toList();
        lines.forEach(line -> byKey.put(line.key(), line));
        answer.sites().forEach(site -> through.put(site.site(), site.through()));
    }

    public Answer answer() {
        return answer;
    }

    public long readAt() {
        return readAt;
    }

    /** Below any position if the site is not covered. */
    public long through(String site) {
        return through.getOrDefault(site, -1L);
    }

    public boolean isComplete(String site) {
        return answer.sites().stream().anyMatch(coverage -> coverage.site().equals(site) && coverage.complete());
    }

    List<BoundedRow> lines() {
        return lines;
    }

    @Nullable
    BoundedRow line(List<Object> key) {
        return byKey.get(key);
    }

    Optional<BoundedRow> unlisted() {
        var anything = new Row.Bounded(null, null, null);
        return Optional.ofNullable(answer.unlisted())
                .map(bounds -> BoundedRow.of(
                        List.of(),
                        question.values().stream()
                                .map(value -> bounds.getOrDefault(value.alias(), anything))
                                .toList(),
                        true));
    }

    void requireWellFormed() {
        ANSWERS_ARE_WELL_FORMED.require(
                byKey.size() == answer.rows().count(), "a row is listed twice, or is on no page");
        ANSWERS_ARE_WELL_FORMED.require(
                lines.size() <= 2L * question.limit().orElse(Integer.MAX_VALUE), "it lists over twice its LIMIT");
        ANSWERS_ARE_WELL_FORMED.require(
                !answer.isFinal()
                        || (answer.exact()
                                && answer.missing().isEmpty()
                                && through.keySet().stream().allMatch(this::isComplete)),
                "it is final, but not exact and complete");
        ANSWERS_ARE_WELL_FORMED.require(!answer.exact() || answer.unlisted() == null, "it is exact, but has unlisted");
        Comparator<BoundedRow> order = question.ordering();
        for (int i = 0; i < lines.size(); i++) {
            BoundedRow line = lines.get(i);
            ANSWERS_ARE_WELL_FORMED.require(
                    line.allows(line.estimate()), "an estimate is outside the bounds of %s", line);
            ANSWERS_ARE_WELL_FORMED.require(
                    !answer.exact() || (line.bounded().isEmpty() && !line.maybe()), "it is exact, but has %s", line);
            ANSWERS_ARE_WELL_FORMED.require(
                    i == 0 || order.compare(lines.get(i - 1), line) < 0, "%s is out of order", line);
        }
    }

    public void requireNamed(String site) {
        Promise.COVERAGE_IS_HONEST.require(
                through.containsKey(site)
                        || answer.missing().contains(site)
                        || answer.drained().contains(site),
                "%s is neither covered nor missing",
                site);
    }

    boolean hasDataLoss(String site) {
        return answer.sites().stream().anyMatch(entry -> entry.site().equals(site) && entry.dataLoss());
    }

    /**
     * The four rules against regress, and that final stays final.
     *
     * @param withdrawn sites whose records an operator has taken out in between; the rows may then change in any way
     */
    public void requireNoRegressFrom(FullyReadAnswer earlier, Set<String> withdrawn) {
        REVISIONS_NEVER_REGRESS.require(answer.isFinal() || !earlier.answer.isFinal(), "it is no longer final");
        earlier.through.forEach((site, position) -> {
            // A drained site leaves `sites`, but takes no record with it. So the rules for rows still hold.
            if (withdrawn.contains(site) || answer.drained().contains(site)) {
                return;
            }
            REVISIONS_NEVER_REGRESS.require(
                    through(site) >= position, "%s was through %d, and is through %d", site, position, through(site));
            REVISIONS_NEVER_REGRESS.require(
                    isComplete(site) || !earlier.isComplete(site), "%s is no longer complete", site);
        });
        if (!withdrawn.isEmpty()) {
            return;
        }
        boolean sameCoverage = through.equals(earlier.through);
        REVISIONS_NEVER_REGRESS.require(
                answer.exact() || !earlier.answer.exact() || !sameCoverage,
                "it is no longer exact, still through %s",
                through);
        for (BoundedRow old : earlier.lines) {
            if (line(old.key()) instanceof BoundedRow line) {
                requireNoRegress(old, line, sameCoverage);
            } else {
                REVISIONS_NEVER_REGRESS.require(old.maybe() || !question.listsAll(), "%s is no longer listed", old);
            }
        }
    }

    private void requireNoRegress(BoundedRow old, BoundedRow line, boolean sameCoverage) {
        boolean within = old.allows(line.low()) && old.allows(line.high());
        REVISIONS_NEVER_REGRESS.require(within || !sameCoverage, "%s became %s, still through %s", old, line, through);
        for (int i = 0; i < line.low().length; i++) {
            boolean fell = question.values().get(i).rises() && old.low()[i] > 0 && !(line.low()[i] >= old.low()[i]);
            REVISIONS_NEVER_REGRESS.require(!fell, "%s fell to %s", old, line);
        }
    }
}
