package skycube.hub.answers.evaluating;

import skycube.hub.answers.policy.HubKnowledge;
import skycube.hub.answers.policy.ShowPolicy;
import skycube.hub.answers.windows.EvaluationSchedule.Urgency;
import skycube.hub.answers.windows.PendingAnswer;
import skycube.hub.ledger.SyncedWindows;
import skycube.hub.ledger.WindowSnapshot;
import skycube.hub.model.SiteNumbers;
import skycube.wire.FreshnessBudget;

/**
 * Decides how soon a window's news is worth an evaluation. Each one visits all the window's sites, so a hub makes only those that a
 * reader, the steering or a final answer needs, and fewer while it is behind with the sites' frames.
 */
public final class EvaluationPolicy {
    /** By this long after a window's end, a site with the usual lateness and refresh has reported its seal. */
    private static final long SEALS_MILLIS = 7_000;

    /** A window that nobody reads rests this many times as long as frames wait, so its evaluations are the first to give way. */
    private static final long UNREAD_REST_FACTOR = 16;

    private final SyncedWindows ledger;
    private final SiteChangeDetector siteChanges;
    private long frameWaitMillis;

    public EvaluationPolicy(SyncedWindows ledger, SiteChangeDetector siteChanges) {

        this.ledger = ledger;

        this.siteChanges = siteChanges;
    }

    /** @param usualWaitMillis how long the frames of most sites have lately waited at this hub */
    public void onRoundBegun(long usualWaitMillis) {
        frameWaitMillis = usualWaitMillis;
    }

    public long frameWaitMillis() {
        return frameWaitMillis;
    }

    /** An open window that nobody reads is still evaluated if the sites withhold from it or could, to steer them. */
    public Urgency urgencyOf(PendingAnswer pending, HubKnowledge hub) {
        if (restsOnPeer(pending, hub)) {
            return Urgency.NONE;
        }
        if (pending.isWatched(hub.now())) {
            return pending.answer().isDelayed() ? Urgency.REPLIES : Urgency.ANSWER;
        }
        if (ShowPolicy.mayHaveMissedReports(pending, hub)) {
            return Urgency.ANSWER;
        }
        if (pending.window().end() <= hub.time()) {
            return areSealsComing(pending, hub) ? Urgency.NONE : Urgency.ANSWER;
        }
        boolean steers = !pending.isBundled()
                && (!pending.sharedPlan().plan().listsAll() || isPartlySent(ledger.snapshotOf(pending.windowId())));
        return steers ? Urgency.STEERING : Urgency.NONE;
    }

    /** Sites hold back all of an unwatched listing's first seconds, which says nothing of what they should send. */
    private static boolean isPartlySent(WindowSnapshot window) {
        return window.withholds() && window.groupsOfAllSites() > 0;
    }

    /** Until it is sealed, a window is revised no more often than frames wait. That leaves a hub which is behind the time to catch up. */
    public long dueAt(PendingAnswer pending, Urgency urgency, HubKnowledge hub) {
        long dueAt = pending.schedule().dueAt(urgency);
        long restedAt = pending.schedule().evaluatedAt() + restMillisOf(pending, hub);
        boolean mayRest = restedAt > dueAt
                && urgency != Urgency.REPLIES
                && !pending.answer().hasReaders()
                && (pending.window().end() > hub.time() || awaitsSeals(pending));
        return mayRest ? restedAt : dueAt;
    }

    private long restMillisOf(PendingAnswer pending, HubKnowledge hub) {
        if (pending.isWatched(hub.now())) {
            return Math.min(frameWaitMillis, FreshnessBudget.EVALUATION_GAP_MILLIS);
        }
        return Math.min(
                UNREAD_REST_FACTOR * frameWaitMillis,
                pending.window().end() > hub.time() ? FreshnessBudget.LIMIT_MILLIS : FreshnessBudget.REPORT_GAP_MILLIS);
    }

    /** The time until which a window that has ended, and that nobody reads, waits for the sites to seal it unasked. */
    public long sealsDueBy(PendingAnswer pending) {
        return pending.window().end() + SEALS_MILLIS + frameWaitMillis;
    }

    /** After a change, such as a new chain or a loss of totals, a site may have to be asked for the window. It takes one evaluation to find that out. */
    private boolean areSealsComing(PendingAnswer pending, HubKnowledge hub) {
        return pending.wasSeenRunning()
                && hub.time() < sealsDueBy(pending)
                && (hub.now().since(siteChanges.changedAt()) > FreshnessBudget.LIMIT_MILLIS
                        || pending.schedule().evaluatedAt() > siteChanges.changedAt())
                && !ledger.hasLostTotals(pending.windowId())
                && awaitsSeals(pending);
    }

    private boolean awaitsSeals(PendingAnswer pending) {
        int sealed = ledger.ifInMemory(pending.windowId())
                .map(WindowSnapshot::sealedSites)
                .orElse(0);
        return pending.sharedPlan().panes().isEmpty()
                && sealed
                        < SiteNumbers.both(pending.sharedPlan().siteSet(), siteChanges.speaking())
                                .cardinality();
    }

    /** Nothing of that window is here or at the sites, so its readers wait for the copy or the denial. */
    private boolean restsOnPeer(PendingAnswer pending, HubKnowledge hub) {
        return pending.inquiry().isExpiredAtSite()
                && hub.isOtherHubUp()
                && !ledger.snapshotOf(pending.windowId()).hasTotals();
    }
}
