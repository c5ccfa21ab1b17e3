package skycube.outer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.cube.Digest;
import skycube.cube.Schema;
import skycube.hub.model.Answer;
import skycube.hub.model.Answer.Coverage;
import skycube.hub.model.MissingReason;
import skycube.sql.Plan;
import skycube.sql.RowLevelAccessFilter;
import skycube.wire.AddedFieldStartTimes;

/**
 * What the answers of a query's parts cover together. The whole is exact only if they cover the same records. They can fail to in two ways:
 *
 * <ul>
 *   <li>They are at different positions of a site's log. The whole then claims the furthest, and the others give only lower bounds.
 *   <li>They have different <em>histories</em> of a site: one was final before the site was written off or lost data, and another was not.
 *       The older then counts records that the whole does not cover, and bounds nothing.
 * </ul>
 */
public final class CombinedPartCoverage {
    private final List<Answer> parts;
    private final SortedMap<String, List<Coverage>> bySite = new TreeMap<>();
    /** By site, the furthest position of the parts that may have records of it. */
    private final Map<String, Long> recordsThrough = new HashMap<>();

    private final List<String> writtenOff;

    public CombinedPartCoverage(List<Answer> parts) {
        this.parts = parts;
        writtenOff = union(Answer::writtenOff);
        for (Answer part : parts) {
            Set<String> empty = Set.copyOf(part.sitesWithoutRecords());
            for (Coverage site : part.sites()) {
                bySite.computeIfAbsent(site.site(), _ -> new ArrayList<>()).add(site);
                if (site.complete() || !empty.contains(site.site())) {
                    recordsThrough.merge(site.site(), site.through(), Math::max);
                }
            }
        }
    }

    /** Whether all the parts that need a site cover the same records of it. */
    boolean isShared() {
        return hasOneHistory() && bySite.keySet().stream().allMatch(this::isAtOnePosition);
    }

    /** Whether that part covers all the records that the whole claims, so that all its bounds hold. */
    boolean isCurrent(Answer part) {
        Map<String, Long> through = part.sites().stream().collect(Collectors.toMap(Coverage::site, Coverage::through));
        return recordsThrough.entrySet().stream()
                .allMatch(site -> through.get(site.getKey()) instanceof Long own
                        ? own >= site.getValue()
                        : !part.missing().contains(site.getKey()));
    }

    /** Whether the parts differ only in the positions of sites that are in reach, so that their next reports may mend that. */
    public boolean awaitsReport() {
        return !isShared() && hasOneHistory() && missing().stream().allMatch(this::isAtOnePosition);
    }

    public boolean hasOneHistory() {
        return parts.size() == 1 || bySite.keySet().stream().noneMatch(this::hasTwoHistories);
    }

    /** Whether that part counts a site of which the parts have different histories. */
    public boolean mayBeOutdated(Answer part) {
        return part.sites().stream().map(Coverage::site).anyMatch(this::hasTwoHistories);
    }

    /**
     * A plan with the same meaning and view, under which no final from before the change of history is stored. Hubs store finals by
     * their plans, so this one is answered anew. It follows from the parts alone, so both hubs come to the same plan, and the same final.
     */
    public Plan renewed(Plan part, Schema schema) {
        String histories = bySite.keySet().stream()
                .filter(this::hasTwoHistories)
                .map(site -> site + entriesOf(site).map(Coverage::through).toList())
                .collect(Collectors.joining());
        // No site's name begins with a tilde.
        String everySite = "site <> '~%x'".formatted(Digest.of(histories));
        return Plan.compileStored(
                schema, RowLevelAccessFilter.of(schema, everySite).restrict(part.sql()));
    }

    List<Coverage> sites() {
        return parts.size() == 1
                ? parts.getFirst().sites()
                : bySite.keySet().stream()
                        .filter(site ->
                                !writtenOff.contains(site) && (recordsThrough.containsKey(site) || !isLacking(site)))
                        .map(this::merged)
                        .toList();
    }

    List<String> sitesWithoutRecords() {
        return sites().stream()
                .map(Coverage::site)
                .filter(site -> parts.stream()
                        .allMatch(part -> part.sitesWithoutRecords().contains(site) || !covers(part, site)))
                .toList();
    }

    List<String> missing() {
        return union(Answer::missing).stream()
                .filter(site -> parts.size() == 1 || !writtenOff.contains(site))
                .toList();
    }

    Map<String, MissingReason> missingBecause() {
        var reasons = new HashMap<String, MissingReason>();
        parts.forEach(part -> reasons.putAll(part.missingBecause()));
        return reasons;
    }

    public List<String> writtenOff() {
        return writtenOff;
    }

    /** A part that counts the site, or lacks it, was made under another fleet. */
    List<String> drained() {
        return union(Answer::drained).stream()
                .filter(site -> !bySite.containsKey(site) && !isLacking(site))
                .toList();
    }

    private List<String> union(Function<Answer, List<String>> names) {
        return parts.stream()
                .flatMap(answer -> names.apply(answer).stream())
                .distinct()
                .sorted()
                .toList();
    }

    /** An entry with every mark of those, which are of one site. */
    static Coverage withMarksOf(List<Coverage> all, long through, boolean isComplete, long late) {
        return new Coverage(
                all.getFirst().site(),
                through,
                isComplete,
                late,
                all.stream().flatMap(one -> one.degradedBy().stream()).collect(Collectors.toUnmodifiableSet()),
                all.stream().anyMatch(Coverage::dataLoss),
                all.stream().mapToInt(Coverage::silentProducers).max().orElseThrow(),
                all.stream()
                        .map(Coverage::keptFrom)
                        .reduce(AddedFieldStartTimes::with)
                        .orElseThrow());
    }

    private boolean hasTwoHistories(String site) {
        List<Coverage> complete = entriesOf(site).filter(Coverage::complete).toList();
        return writtenOff.contains(site)
                || complete.stream()
                        .anyMatch(one -> one.through() != complete.getFirst().through())
                || (entriesOf(site).anyMatch(Coverage::dataLoss)
                        && !complete.stream().allMatch(Coverage::dataLoss));
    }

    private boolean isAtOnePosition(String site) {
        return !(recordsThrough.get(site) instanceof Long furthest)
                || (!isLacking(site) && entriesOf(site).allMatch(one -> one.through() >= furthest));
    }

    /** A part lacks no site that its WHERE rules out. */
    private boolean isLacking(String site) {
        return parts.stream().anyMatch(part -> part.missing().contains(site) && !covers(part, site));
    }

    private static boolean covers(Answer part, String site) {
        return part.sites().stream().anyMatch(covered -> covered.site().equals(site));
    }

    private Coverage merged(String site) {
        List<Coverage> all = entriesOf(site).toList();
        boolean hasTwo = hasTwoHistories(site);
        long furthest = hasTwo ? 0 : recordsThrough.getOrDefault(site, 0L);
        Coverage claimed = all.stream()
                .filter(one -> one.through() >= furthest)
                .min(Comparator.comparing((Coverage one) -> hasTwo && !one.dataLoss())
                        .thenComparingLong(Coverage::through))
                .orElseThrow();
        boolean isComplete = all.stream().allMatch(Coverage::complete) && !isLacking(site);
        return withMarksOf(all, claimed.through(), isComplete, claimed.late());
    }

    private Stream<Coverage> entriesOf(String site) {
        return bySite.getOrDefault(site, List.of()).stream();
    }
}
