package skycube.outer;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import skycube.hub.model.Answer;
import skycube.hub.model.Answer.Coverage;
import skycube.hub.model.MissingReason;
import skycube.wire.AddedFieldStartTimes;

/**
 * What the answers of a query's parts cover together. If they differ on a site, the whole claims the latest position, and
 * must not claim to know any value.
 */
record CombinedPartCoverage(List<Answer> parts) {
    /** Whether each site that any part covers is covered up to one position, by all the parts that need it. */
    boolean isShared() {
        return parts.size() == 1
                || bySite().values().stream()
                        .allMatch(all -> (all.stream().allMatch(Coverage::complete)
                                        || all.stream()
                                                        .map(Coverage::through)
                                                        .distinct()
                                                        .count()
                                                == 1)
                                && parts.stream()
                                        .noneMatch(part ->
                                                lacks(part, all.getFirst().site())));
    }

    List<Coverage> sites() {
        return parts.size() == 1
                ? parts.getFirst().sites()
                : bySite().values().stream().map(this::merged).toList();
    }

    List<String> missing() {
        return union(Answer::missing);
    }

    Map<String, MissingReason> missingBecause() {
        var reasons = new HashMap<String, MissingReason>();
        parts.forEach(part -> reasons.putAll(part.missingBecause()));
        return reasons;
    }

    List<String> writtenOff() {
        return union(Answer::writtenOff);
    }

    /** A part lacks no site that its WHERE rules out. */
    private static boolean lacks(Answer part, String site) {
        return part.missing().contains(site)
                && part.sites().stream().noneMatch(covered -> covered.site().equals(site));
    }

    private Map<String, List<Coverage>> bySite() {
        return parts.stream()
                .flatMap(part -> part.sites().stream())
                .collect(Collectors.groupingBy(Coverage::site, TreeMap::new, Collectors.toList()));
    }

    private Coverage merged(List<Coverage> all) {
        Coverage latest = Collections.max(all, Comparator.comparingLong(Coverage::through));
        return new Coverage(
                latest.site(),
                latest.through(),
                all.stream().allMatch(Coverage::complete)
                        && parts.stream().noneMatch(part -> lacks(part, latest.site())),
                latest.late(),
                all.stream().flatMap(one -> one.degradedBy().stream()).collect(Collectors.toUnmodifiableSet()),
                all.stream().anyMatch(Coverage::dataLoss),
                all.stream().mapToInt(Coverage::silentProducers).max().orElseThrow(),
                all.stream()
                        .map(Coverage::keptFrom)
                        .reduce(AddedFieldStartTimes::with)
                        .orElseThrow());
    }

    private List<String> union(Function<Answer, List<String>> names) {
        return parts.stream()
                .flatMap(part -> names.apply(part).stream())
                .distinct()
                .sorted()
                .toList();
    }
}
