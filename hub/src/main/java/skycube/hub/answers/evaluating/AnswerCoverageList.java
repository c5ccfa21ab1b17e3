package skycube.hub.answers.evaluating;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import skycube.hub.answers.policy.WindowSites;
import skycube.hub.answers.windows.PendingAnswer;
import skycube.hub.answers.windows.SharedPlan;
import skycube.hub.answers.windows.SiteSelection;
import skycube.hub.evidence.CoarseGroupBounds;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.model.Answer.Coverage;
import skycube.hub.model.Answer.Degradation;

/** Says what an answer covers of each site, and what each has given up. Any thread may use it once it is made. */
final class AnswerCoverageList {
    /** Every set of degradations, indexed by the bits of their ordinals. */
    private static final List<Set<Degradation>> DEGRADATIONS = IntStream.range(0, 1 << Degradation.values().length)
            .mapToObj(AnswerCoverageList::setOf)
            .toList();

    private final SiteSelection selection;
    private final List<Coverage> sites;
    /** The lists of an inexact and of an exact answer, once they were asked for. */
    private final AtomicReferenceArray<List<Coverage>> made = new AtomicReferenceArray<>(2);

    /** The sites that have lost records of this window, and not only what they had delivered of it. */
    private final List<String> sitesWithLoss = new ArrayList<>();

    AnswerCoverageList(PendingAnswer pending, WindowSites windowSites, boolean hasRollups) {
        SharedPlan plan = pending.sharedPlan();
        selection = plan.selection();
        sites = new ArrayList<>(windowSites.contributions().size());
        for (SiteContribution site : windowSites.contributions()) {
            boolean hasLoss = plan.hasLoss(site.site(), pending.window());
            if (hasLoss) {
                sitesWithLoss.add(site.site());
            }
            sites.add(new Coverage(
                    site.site(),
                    site.through(),
                    site.isComplete(),
                    site.late(),
                    degradationsOf(site, plan.hasPercentiles(), hasRollups),
                    hasLoss || plan.startsOver(site.site(), pending.window()),
                    silentProducersOf(site, windowSites),
                    windowSites.keptFrom(site.site())));
        }
    }

    List<Coverage> ofAnswer(boolean isExact) {
        int which = isExact ? 1 : 0;
        if (made.get(which) == null) {
            made.set(
                    which,
                    selection.share(
                            isExact ? sites.stream().map(this::undegraded).toList() : sites));
        }
        return made.get(which);
    }

    private static Set<Degradation> degradationsOf(SiteContribution site, boolean hasPercentiles, boolean hasRollups) {
        boolean isCoarse = site.withholds()
                && hasRollups
                && CoarseGroupBounds.coarseOf(site).isPresent();
        boolean isSketched = site.withholds() || (site.siteTotals() != null && hasPercentiles);
        return DEGRADATIONS.get(bit(Degradation.TIME, site.slowed())
                | bit(Degradation.DIMENSIONS, isCoarse)
                | bit(Degradation.SKETCH, isSketched));
    }

    /** A complete window goes only by what its seal recorded, so that both hubs give it the same mark. */
    private static int silentProducersOf(SiteContribution site, WindowSites windowSites) {
        return site.isComplete()
                ? site.silentProducers()
                : Math.max(site.silentProducers(), windowSites.open().silentProducersOf(site.site()));
    }

    /** What a site withheld from an exact answer made no difference to it. Nor did its starting over, once it is complete. */
    private Coverage undegraded(Coverage site) {
        if (site.degradedBy().isEmpty() && !site.dataLoss()) {
            return site;
        }
        return new Coverage(
                site.site(),
                site.through(),
                site.complete(),
                site.late(),
                DEGRADATIONS.get(bit(Degradation.TIME, site.degradedBy().contains(Degradation.TIME))),
                site.complete() ? sitesWithLoss.contains(site.site()) : site.dataLoss(),
                site.silentProducers(),
                site.keptFrom(),
                site.degradedBy());
    }

    private static int bit(Degradation kind, boolean isSet) {
        return isSet ? 1 << kind.ordinal() : 0;
    }

    private static Set<Degradation> setOf(int bits) {
        var set = EnumSet.allOf(Degradation.class);
        set.removeIf(kind -> (bits & bit(kind, true)) == 0);
        return Collections.unmodifiableSet(set);
    }
}
