package skycube.hub.answers.windows;

import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.cube.Now;
import skycube.hub.answers.policy.WindowSites;
import skycube.hub.answers.revisions.AnswerVersion;
import skycube.hub.ledger.SiteContribution;
import skycube.wire.FreshnessBudget;

/**
 * Knows whether this hub watches one plan, and what its first readers must wait for. A site marks its reports of an unwatched view as
 * slowed, and never the first one after it has heard of a reader. That report is its reply.
 */
public final class PlanWatch {
    /** By then no report is on its way any more that a site made before it heard of the reader. */
    private static final long SETTLING_MILLIS = 4_000;

    private final SharedPlan plan;
    private boolean isWatched;
    private boolean wasRead;
    private boolean isSettled;
    private long readBy;

    /** The elapsed time at which either hub began to watch it. */
    private long wokeAt = Now.LONG_AGO;

    PlanWatch(SharedPlan plan) {
        this.plan = plan;
    }

    /** Whether it has been watched for so long that only a site's link or CPU can be why a report is slowed. */
    boolean isSettled() {
        return isSettled;
    }

    /** Whether the sites may leave its open windows unreported. */
    boolean isAwaitingDemand() {
        return !isWatched && isOnDemand();
    }

    /** Returns whether it was not watched. */
    boolean onRead() {
        boolean wakes = !isWatched;
        isWatched = true;
        wasRead = true;
        return wakes;
    }

    void onSitesTold(long elapsed) {
        wokeAt = elapsed;
    }

    /** Returns whether it is still watched. */
    boolean review(Now now) {
        readBy = wasRead ? now.elapsed() : readBy;
        wasRead = false;
        isWatched &= now.since(readBy) <= FreshnessBudget.WATCHED_MILLIS;
        isSettled = isWatched && now.since(wokeAt) > SETTLING_MILLIS;
        return isWatched;
    }

    long wokeAt() {
        return wokeAt;
    }

    /** The elapsed time by which its first readers are answered, whatever the sites have sent. */
    long firstAnswerDueAt() {
        return wokeAt + FreshnessBudget.FIRST_READER_MILLIS;
    }

    /** Whether a site in reach has yet to give the first readers what the plan's queries promise. */
    boolean awaitsSites(WindowSites sites) {
        boolean isOwedAllGroups = plan.plan().listsAll()
                && !plan.hasPercentiles()
                && unfinished().anyMatch(query -> !query.definition().bounded());
        // A view that is watched for another query is not slowed, but goes by that query's refresh.
        long owedUpTo = wokeAt
                - unfinished()
                        .mapToLong(query -> query.definition().refreshMillis())
                        .min()
                        .orElse(0);
        return sites.contributions().stream()
                .filter(site -> !sites.unreachable().contains(site.site()))
                .anyMatch(site -> hasNotReplied(site, sites)
                        || isReportedBefore(owedUpTo, site, sites)
                        || (isOwedAllGroups && site.withholds()));
    }

    /** If the plan is on demand, its answer names each site that has not replied as missing, without waiting for the 15 s to pass. */
    AnswerVersion withSilentSitesOverdue(AnswerVersion result, WindowSites sites, Now now) {
        if (now.since(wokeAt) > FreshnessBudget.LIMIT_MILLIS || !isOnDemand()) {
            return result;
        }
        Set<String> silent = sites.contributions().stream()
                .filter(site -> hasNotReplied(site, sites))
                .map(SiteContribution::site)
                .collect(Collectors.toSet());
        return result.withFreshness(result.freshness().withOverdue(silent));
    }

    private boolean hasNotReplied(SiteContribution site, WindowSites sites) {
        return site.slowed() && isReportedBefore(wokeAt, site, sites);
    }

    /** False for a window that the site has completed or no longer follows, since no reply would speak of it. */
    private static boolean isReportedBefore(long elapsed, SiteContribution site, WindowSites sites) {
        return !site.isComplete() && site.cutAt() < elapsed && !sites.open().mustBeAsked(site.site());
    }

    private Stream<LiveQueryState> unfinished() {
        return plan.queries().stream().filter(query -> !query.isFinished());
    }

    private boolean isOnDemand() {
        return unfinished().allMatch(query -> query.definition().options().onDemand());
    }
}
