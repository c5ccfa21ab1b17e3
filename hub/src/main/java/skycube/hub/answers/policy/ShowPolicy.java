package skycube.hub.answers.policy;

import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import skycube.cube.Span;
import skycube.hub.answers.policy.Hold.Reason;
import skycube.hub.links.SiteStanding;

/**
 * Decides whether a window's answer is final, shown or held. An exact answer is <em>final</em> unless there is a
 * {@link #holdOnFinal}. Any other is <em>shown</em> unless there is a {@link #holdOnOpenAnswer}. These are two questions
 * because the first is asked before an evaluation, which encodes a final answer in the background, and the second after it.
 *
 * <p>It has no state and changes none, so workers may ask it.
 */
public final class ShowPolicy {
    private ShowPolicy() {}

    /** @param isClaimOverdue whether its claim has taken so long that readers should have the exact answer meanwhile */
    public static Optional<Hold> holdOnFinal(
            WindowFacts window, WindowSites sites, boolean isClaimOverdue, HubKnowledge hub) {
        if (!sites.isComplete()) {
            return Optional.of(holdForSites(window.window(), sites, hub));
        }
        // A site's seal shows that a window has ended. For a window without sites, only the time does.
        boolean hasEnded =
                hub.mayHaveEnded(window.window()) && (!sites.contributions().isEmpty() || hasSurelyEnded(window, hub));
        if (!hasEnded) {
            return hold(Reason.NOT_ENDED);
        }
        return vetoOnFinal(window, hub)
                .or(() -> sites.unreachable().isEmpty() ? Optional.empty() : hold(Reason.REGION_UNDECIDED))
                .or(() -> isClaimOverdue ? hold(Reason.CLAIM_OVERDUE) : Optional.empty());
    }

    /** The holds on a final answer that can begin at any time. Ask again just before one is stored. */
    public static Optional<Hold> vetoOnFinal(WindowFacts window, HubKnowledge hub) {
        if (hub.fleet().present().isDraft() || !hub.fleet().isSure()) {
            return hold(Reason.FLEET_UNSURE);
        }
        if (window.isContested()) {
            return hold(Reason.DEFINITION_UNDECIDED);
        }
        if (!hub.changes().isFree(window)) {
            return hold(Reason.EARLIER_FINAL_POSSIBLE);
        }
        return hasDisputedSite(window, SiteStanding.Dispute::holdsFinalOf, hub) || mayHaveBookedInDrain(window, hub)
                ? hold(Reason.HISTORY_DISPUTED)
                : Optional.empty();
    }

    /** Whether a hold on the final answer that ends with {@link Hold.Until#KNOWLEDGE} is over. */
    public static boolean knowsEnoughForFinal(WindowFacts window, HubKnowledge hub) {
        return hasSurelyEnded(window, hub) && vetoOnFinal(window, hub).isEmpty();
    }

    /** A window whose open answer is held is still evaluated, since an evaluation is what asks the sites for the rest. */
    public static Optional<Hold> holdOnOpenAnswer(WindowFacts window, HubKnowledge hub) {
        if (hub.absence().isCatchingUp()) {
            return hold(Reason.CATCHING_UP);
        }
        if (!hub.fleet().knowsRegions() && window.usesRegion()) {
            return hold(Reason.REGIONS_UNKNOWN);
        }
        if (mayHaveFinalOfLostRecords(window, hub)) {
            return hold(Reason.FINAL_OF_LOST_RECORDS_POSSIBLE);
        }
        if (mayHaveMissedFinal(window, hub)) {
            return hold(Reason.FINAL_MISSED);
        }
        return mayHaveMissedReports(window, hub) ? hold(Reason.REPORTS_MISSED) : Optional.empty();
    }

    /** Whether the open answer waits for news of the time for which this hub was away. */
    static boolean lacksNewsOfAbsence(WindowFacts window, HubKnowledge hub) {
        return mayHaveMissedReports(window, hub) || mayHaveMissedFinal(window, hub);
    }

    /** Whether a site that is in reach may have yet to report what it saved to that window while this hub was away. */
    public static boolean mayHaveMissedReports(WindowFacts window, HubKnowledge hub) {
        HubAbsence absence = hub.absence();
        return absence.isAwaitingNews()
                && window.mayLackReports()
                && window.window().start() <= absence.until()
                && window.wasAskedBefore(absence.until());
    }

    /**
     * Whether the window ended while this hub was away, and the other hub has yet to say if it is final. A hub that is out of reach is
     * waited for only if an open answer could fall short of one that this hub has discarded.
     */
    public static boolean mayHaveMissedFinal(WindowFacts window, HubKnowledge hub) {
        long end = window.window().end();
        return end <= hub.absence().until()
                && !window.inquiry().wasDenied()
                && (hub.isOtherHubUp()
                        || (hub.otherHub() == HubKnowledge.OtherHub.DOWN
                                && end <= hub.absence().removedAt()))
                && window.wasAskedBefore(hub.absence().until());
    }

    /** Such a final would be copied from the other hub, and could fall short of an open answer that had counted the site's new log. */
    public static boolean mayHaveFinalOfLostRecords(WindowFacts window, HubKnowledge hub) {
        return hub.otherHub() != HubKnowledge.OtherHub.NONE
                && !window.inquiry().wasDenied()
                && hasDisputedSite(window, SiteStanding.Dispute::mayBeFinalFromLostRecords, hub);
    }

    private static Hold holdForSites(Span window, WindowSites sites, HubKnowledge hub) {
        if (!hub.mayHaveEnded(window)
                || !sites.incomplete()
                        .map(hub.sites()::get)
                        .allMatch(site -> !site.isReachable() || cannotSeal(site, window))) {
            return new Hold(Reason.SITES_REPORTING);
        }
        List<String> awaited = sites.incomplete().sorted().toList();
        boolean isAnyInReach = awaited.stream().map(hub.sites()::get).anyMatch(SiteStanding::isReachable);
        return new Hold(isAnyInReach ? Reason.PRODUCERS_SILENT : Reason.SITES_ABSENT, awaited);
    }

    private static boolean cannotSeal(SiteStanding site, Span window) {
        return site.progress().silentProducers() > 0 && site.progress().sealedBefore() < window.end();
    }

    private static boolean hasSurelyEnded(WindowFacts window, HubKnowledge hub) {
        return window.window().end() <= hub.times().endedBy();
    }

    /** The accepted loss will end that drain, and the window will then count what the site has. */
    private static boolean mayHaveBookedInDrain(WindowFacts window, HubKnowledge hub) {
        return hub.sites().disputed().stream()
                .filter(site -> site.dispute().orElseThrow().isLogRefused())
                .map(SiteStanding::site)
                .anyMatch(site ->
                        site.isDrainedIn(window.window()) && window.sites().contains(site));
    }

    private static boolean hasDisputedSite(
            WindowFacts window, BiPredicate<SiteStanding.Dispute, Span> concerns, HubKnowledge hub) {
        for (SiteStanding site : hub.sites().disputed()) {
            if (concerns.test(site.dispute().orElseThrow(), window.window()) && window.restsOn(site.name())) {
                return true;
            }
        }
        return false;
    }

    private static Optional<Hold> hold(Reason reason) {
        return Optional.of(new Hold(reason));
    }
}
