package skycube.app.hub;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.cube.SiteLocation;
import skycube.hub.model.Answer;
import skycube.hub.model.SiteShares;
import skycube.outer.OneTimeSqlRunner.TypedAnswer;
import skycube.outer.cut.SiteScope;
import skycube.wire.FleetSite;

/** What an answer at the PostgreSQL port lacks, since its rows cannot say so. Only the sites that can be in them count. */
record PostgresCoverage(TypedAnswer typed, SiteScope scope, List<FleetSite> fleet) {
    private static final int MAX_NAMED_SITES = 20;

    /** A site that has not sealed all of the span may still save records for it. One that waits for a silent producer gets a {@link #remark} instead. */
    static List<String> lackingIn(TypedAnswer typed) {
        Stream<String> unsealed = typed.parts().stream()
                .flatMap(part -> part.sites().stream())
                .filter(site -> !site.complete() && site.silentProducers() == 0)
                .map(Answer.Coverage::site);
        return Stream.concat(typed.answer().missing().stream(), unsealed)
                .distinct()
                .toList();
    }

    /** Each read goes by its own sites, since one that lacks all of them must not pass beside a larger one. */
    boolean isTolerated(SiteShares shares, double tolerance) {
        return typed.answer().exact()
                && scope.isSure()
                && scope.ruledOutByRead().stream()
                        .allMatch(ruledOut -> tolerates(typed.answer(), ruledOut, shares, tolerance))
                && typed.parts().stream().allMatch(part -> tolerates(part, scope.ruledOut(), shares, tolerance));
    }

    Optional<String> shortfall() {
        Answer answer = typed.answer();
        Stream<String> lacking = lackingBut(scope.ruledOut())
                .map(site -> answer.missingBecause().get(site) instanceof Enum<?> why
                        ? site + " (" + why.name().toLowerCase(Locale.ROOT) + ")"
                        : answer.missing().contains(site) ? site : site + " (not sealed yet)");
        return joined(
                naming("the answer lacks all or some of the records of ", lacking)
                        .map(
                                text -> scope.isSure()
                                        ? text
                                        : text
                                                + ", and no tolerance holds, since the statement picks sites in a way that cannot be worked out"),
                Optional.of("the answer is not exact yet, so its values are estimates and its rows may change")
                        .filter(_ -> !answer.exact()));
    }

    /** These hold for finals too, and asking again may never change them. So they are no reason for an error. */
    Optional<String> remark() {
        Answer answer = typed.answer();
        return joined(
                naming("an operator has written off ", answer.writtenOff().stream()),
                naming(
                        "an added column is null in the earlier of the records of ",
                        sitesWhere(site ->
                                site.keptFrom().isAnyAfter(answer.window().start()))),
                naming("records may have been lost at ", sitesWhere(Answer.Coverage::dataLoss)),
                naming(
                        "a silent producer's records may be lacking at ",
                        sitesWhere(site -> site.silentProducers() > 0)));
    }

    private boolean tolerates(Answer read, Set<SiteLocation> ruledOut, SiteShares shares, double tolerance) {
        List<String> lacking =
                lackingBut(ruledOut).filter(read.siteNames()::contains).toList();
        Set<String> elsewhere = namesOf(site -> ruledOut.contains(site.place()));
        return shares.tolerates(
                tolerance,
                lacking,
                read.siteNames().stream()
                        .filter(site -> lacking.contains(site) || !elsewhere.contains(site))
                        .toList());
    }

    /** A question about the past goes by the regions of its time, so a site is ruled out only if it is so in each that it has had. */
    private Stream<String> lackingBut(Set<SiteLocation> ruledOut) {
        Set<String> neverNeeded = namesOf(site -> site.places().allMatch(ruledOut::contains));
        return lackingIn(typed).stream().filter(site -> !neverNeeded.contains(site));
    }

    private Set<String> namesOf(Predicate<FleetSite> test) {
        return fleet.stream().filter(test).map(FleetSite::name).collect(Collectors.toSet());
    }

    private Stream<String> sitesWhere(Predicate<Answer.Coverage> test) {
        return typed.answer().sites().stream().filter(test).map(Answer.Coverage::site);
    }

    @SafeVarargs
    private static Optional<String> joined(Optional<String>... texts) {
        return Stream.of(texts).flatMap(Optional::stream).reduce((one, other) -> one + "; " + other);
    }

    private static Optional<String> naming(String lead, Stream<String> sites) {
        List<String> all = sites.toList();
        String rest = all.size() > MAX_NAMED_SITES ? " and " + (all.size() - MAX_NAMED_SITES) + " more" : "";
        return all.isEmpty()
                ? Optional.empty()
                : Optional.of(all.stream().limit(MAX_NAMED_SITES).collect(joining(", ", lead, rest)));
    }
}
