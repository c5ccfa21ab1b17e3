package skycube.hub.alerts;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Column;
import skycube.hub.model.Answer;
import skycube.sql.Row;
import skycube.wire.FleetSite;
import skycube.wire.OverdueProducers;

/**
 * Checks which sites one answer covers, on behalf of a rule's alerts. Rows that can have the same sites share one {@link RowCoverage}, which is made
 * when it is first needed. For one thread.
 */
final class AnswerCoverageCheck {
    private final Answer answer;
    private final Rule rule;
    private final RuleEvaluationContext hub;
    private final Set<String> missing;
    private final Set<String> empty;
    private final boolean hasEnded;
    private final boolean isSettled;

    private final Map<Column.Location, Map<String, RowCoverage>> byLocation = new HashMap<>();
    private @Nullable RowCoverage ofAllSites;

    AnswerCoverageCheck(Answer answer, Rule rule, RuleEvaluationContext hub) {
        this.answer = answer;
        this.rule = rule;
        this.hub = hub;
        missing = new HashSet<>(answer.missing());
        empty = new HashSet<>(answer.sitesWithoutRecords());
        hasEnded = answer.isFinal() || end() <= hub.time() || isSealed(answer);
        isSettled =
                hasEnded && answer.sites().stream().allMatch(site -> site.complete() || missing.contains(site.site()));
    }

    /** Whether the sites in reach show that the window has ended. One site's seal does not, since a drained site seals ahead. */
    static boolean isSealed(Answer answer) {
        return answer.sites().stream().anyMatch(Answer.Coverage::complete)
                && answer.sites().stream()
                        .allMatch(site -> site.complete() || answer.missing().contains(site.site()));
    }

    Rule rule() {
        return rule;
    }

    long end() {
        return answer.window().end();
    }

    boolean hasEnded() {
        return hasEnded;
    }

    /** Whether the window has ended, and waits for no site but the missing ones. */
    boolean isSettled() {
        return isSettled;
    }

    boolean lacksAllSites() {
        return answer.sites().stream().allMatch(site -> missing.contains(site.site()));
    }

    /** Whether a row can be there just because records are missing. Each window begins without any, and a share such as ok / greatest(count(*), 1) is 0 then. */
    boolean needsCompleteWindow() {
        return rule.shape().hasUpperLimit()
                || (answer.rows().count() > 0 && empty.size() == answer.sites().size());
    }

    /** Whether a row that is not listed may belong to the answer all the same. */
    boolean hidesRows() {
        return answer.unlisted() != null;
    }

    /** See {@link RuleEvaluationContext#hasMissed}. */
    boolean isMissed() {
        return hub.hasMissed(answer.window(), rule.windows().slide());
    }

    /** A site that has long been missing stays in an answer's sites. It has delivered records only if it had sent them ahead. */
    boolean mayHaveDelivered(String site) {
        return !missing.contains(site)
                || !empty.contains(site)
                || hub.fleet().heardAt().getOrDefault(site, Long.MIN_VALUE)
                        > answer.window().start();
    }

    /** The sites that may have delivered records of the window. */
    Set<String> sitesWithRecords() {
        return answer.sites().stream()
                .filter(site -> site.complete() || mayHaveDelivered(site.site()))
                .map(Answer.Coverage::site)
                .collect(Collectors.toSet());
    }

    OverdueProducers overdueAt(String site) {
        return hub.fleet().overdue().getOrDefault(site, OverdueProducers.NONE);
    }

    /** Whether a site has marked the window, and has yet to say which producers that was for. */
    boolean hasUnexplainedMark() {
        return answer.sites().stream()
                .anyMatch(site -> site.complete()
                        && site.silentProducers() > 0
                        && overdueAt(site.site()).sealedBefore() < end());
    }

    /** Whether the site holds its seals back for a producer. */
    boolean isWaitingForProducer(Answer.Coverage site) {
        return !site.complete()
                && site.silentProducers() > overdueAt(site.site()).count();
    }

    /** Whether the rule may do without those sites, in a row that can have all the others too. */
    boolean tolerates(List<String> lacking, List<String> all) {
        return rule.shape().knowsSites().getAsBoolean()
                && hub.fleet().shares().tolerates(rule.settings().tolerateMissing(), lacking, all);
    }

    /** @param group the texts of the row's group columns. A null site or region, as in a total of grouping sets, leaves all sites */
    RowCoverage of(List<String> group) {
        for (Column.Location location : Column.Location.values()) {
            int place = rule.placeOf(location);
            if (place >= 0 && !group.get(place).equals(LabelSanitizer.textOf(new Row.Exact(null)))) {
                return split(location).computeIfAbsent(group.get(place), _ -> new RowCoverage(this));
            }
        }
        return ofAllSites();
    }

    /** One for each set of sites that a row can have. */
    Collection<RowCoverage> ofAllRows() {
        return Stream.of(Column.Location.values())
                .filter(location -> rule.placeOf(location) >= 0)
                .findFirst()
                .map(location -> split(location).values())
                .orElseGet(() -> List.of(ofAllSites()));
    }

    RowCoverage ofAllSites() {
        if (ofAllSites == null) {
            var all = new RowCoverage(this);
            answer.sites().forEach(all::add);
            answer.missing().forEach(all::addMissing);
            ofAllSites = all;
        }
        return ofAllSites;
    }

    private Map<String, RowCoverage> split(Column.Location location) {
        return byLocation.computeIfAbsent(location, _ -> {
            var rows = new HashMap<String, RowCoverage>();
            Function<String, RowCoverage> rowOf =
                    site -> rows.computeIfAbsent(labelOf(site, location), _ -> new RowCoverage(this));
            answer.sites().forEach(site -> rowOf.apply(site.site()).add(site));
            answer.missing().forEach(site -> rowOf.apply(site).addMissing(site));
            return rows;
        });
    }

    private String labelOf(String site, Column.Location location) {
        return hub.fleet().members().get(site) instanceof FleetSite member
                ? location.of(member.placeAt(answer.window().start()))
                : site;
    }
}
