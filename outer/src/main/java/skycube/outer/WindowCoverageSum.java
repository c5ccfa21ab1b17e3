package skycube.outer;

import java.util.List;
import java.util.stream.Stream;
import skycube.hub.model.Answer;
import skycube.hub.model.Answer.Coverage;

/** What the answers for many windows cover together, and what any of them lacks. It keeps none of their rows. */
public record WindowCoverageSum(
        boolean isExact, List<Coverage> sites, List<String> missing, List<String> writtenOff, List<String> drained) {
    public static final WindowCoverageSum NO_WINDOWS =
            new WindowCoverageSum(true, List.of(), List.of(), List.of(), List.of());

    public static WindowCoverageSum of(Answer answer) {
        return soundPartOf(answer).plus(shortfallOf(answer));
    }

    /** The sites that are complete in that answer and have no mark. */
    public static WindowCoverageSum soundPartOf(Answer answer) {
        return new WindowCoverageSum(
                true,
                answer.sites().stream().filter(site -> isSound(site, answer)).toList(),
                List.of(),
                List.of(),
                answer.drained());
    }

    /** All that {@link #soundPartOf} leaves out. */
    public static WindowCoverageSum shortfallOf(Answer answer) {
        return new WindowCoverageSum(
                answer.exact(),
                answer.sites().stream().filter(site -> !isSound(site, answer)).toList(),
                answer.missing(),
                answer.writtenOff(),
                List.of());
    }

    /** See {@link Coverage#plus}. A site is drained if no window needs it. */
    public WindowCoverageSum plus(WindowCoverageSum other) {
        List<Coverage> covered = Coverage.sum(sites, other.sites);
        List<String> lacking = union(missing, other.missing);
        return new WindowCoverageSum(
                isExact && other.isExact,
                covered,
                lacking,
                union(writtenOff, other.writtenOff),
                union(drained, other.drained).stream()
                        .filter(name -> !lacking.contains(name)
                                && covered.stream()
                                        .noneMatch(site -> site.site().equals(name)))
                        .toList());
    }

    /** The same, with those sites named only as drained. */
    public WindowCoverageSum withDrained(List<String> names) {
        return new WindowCoverageSum(
                isExact,
                sites.stream().filter(site -> !names.contains(site.site())).toList(),
                missing.stream().filter(name -> !names.contains(name)).toList(),
                writtenOff,
                union(drained, names));
    }

    /** That answer, which was computed from these windows, with their coverage added to its own. */
    Answer addedTo(Answer answer) {
        WindowCoverageSum all = plus(of(answer));
        return new Answer(
                answer.window(),
                answer.revision(),
                answer.isFinal(),
                all.isExact,
                all.sites.stream()
                        .map(site -> CombinedPartCoverage.withMarksOf(
                                List.of(site),
                                site.through(),
                                site.complete() && !all.missing.contains(site.site()),
                                site.late()))
                        .toList(),
                all.missing,
                all.writtenOff,
                answer.columns(),
                answer.rows(),
                answer.unlisted(),
                answer.rollupColumns(),
                answer.rollups(),
                answer.missingBecause(),
                List.of(),
                all.drained);
    }

    private static boolean isSound(Coverage site, Answer answer) {
        return site.complete()
                && site.degradedBy().isEmpty()
                && !site.dataLoss()
                && site.silentProducers() == 0
                && (site.keptFrom().isEmpty()
                        || !site.keptFrom().isAnyAfter(answer.window().start()));
    }

    private static List<String> union(List<String> some, List<String> others) {
        return Stream.concat(some.stream(), others.stream()).distinct().sorted().toList();
    }
}
