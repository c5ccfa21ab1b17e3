package skycube.hub.answers;

import java.util.ArrayList;
import java.util.List;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.answers.WaitingFinals.Need;
import skycube.hub.answers.WaitingFinals.Offer;
import skycube.hub.claims.ClaimSender;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.links.LinkState;
import skycube.hub.model.Store;
import skycube.wire.Fleet;

/**
 * The one place where a hub decides that a window may be final. Those who make answers ask it beforehand whether to try, and
 * then offer it the finished answer. It has a quorum of the sites record a claim, then stores the answer, and then shows it.
 */
final class FinalPublisher {
    private final LinkState links;
    private final Finals finals;
    private final ClaimSender claims;
    private final ChangedWindows changed;
    private final WaitingFinals waiting = new WaitingFinals();
    private final List<PendingAnswer> stored = new ArrayList<>();
    private Fleet fleet;
    private boolean isSureOfFleet;
    /** Later windows stay open, even if a site whose clocks are ahead has sealed them. */
    private long latestTime;
    /** The windows that end by this time have surely ended. The hub's own clock decides only if it has no site to ask. */
    private long endedBy = Long.MIN_VALUE;

    FinalPublisher(Fleet fleet, LinkState links, Finals finals, ClaimSender claims, ChangedWindows changed) {
        this.fleet = fleet;
        this.links = links;
        this.finals = finals;
        this.claims = claims;
        this.changed = changed;
    }

    /** The answers that wait were made under the earlier version. */
    void onFleet(Fleet next) {
        fleet = next;
        waiting.take(_ -> true).forEach(offer -> offer.pending().touch());
    }

    /** @param isSure false while the hub may have missed a change of the fleet */
    void setSureOfFleet(boolean isSure) {
        isSureOfFleet = isSure;
    }

    boolean isSureOfFleet() {
        return isSureOfFleet;
    }

    /** Reads the time by which the other methods judge whether a window has ended. */
    void readTime(Now now) {
        latestTime = links.sites().latestTime(now);
        endedBy = links.sites().inService(now).isEmpty()
                ? latestTime
                : links.sites().sealedTime(now);
    }

    /**
     * Whether an evaluation with that roll may give the final answer. The workers may call it while the hub's thread waits for
     * them. A site's seal shows that a window has ended, and a window without sites has only the time to go by.
     */
    boolean mayBeFinal(PendingAnswer pending, Roll roll) {
        long end = pending.window().end();
        boolean isComplete = roll.isComplete();
        pending.setFinalDeferred(isComplete
                && (end > latestTime || (roll.contributions().isEmpty() && end > endedBy) || isBlocked(pending)));
        return isComplete
                && !pending.isFinalDeferred()
                && !waiting.isOverdue(pending)
                && roll.unreachable().isEmpty();
    }

    /** Has the window evaluated again if it was only too early for its final answer. */
    void resumeIfDeferred(PendingAnswer pending) {
        if (pending.isFinalDeferred() && pending.window().end() <= endedBy && !isBlocked(pending)) {
            pending.setFinalDeferred(false);
            pending.touch();
        }
    }

    /** Takes a finished answer, in the form of {@link Finals#encode}. A later {@link #poll} shows it, or has it made again. */
    void offer(PendingAnswer pending, Roll roll, List<Store.Change> encoded, Now now) {
        if (roll.fleetVersion() == fleet.version()) {
            waiting.add(needOf(roll, pending), new Offer(pending, encoded), now);
        } else {
            pending.touch();
        }
    }

    /**
     * For an answer that is too large to offer whole: whether its parts may be written now. If not, the window is evaluated
     * again when they may. The writer syncs the last part, and calls {@link #show}.
     */
    boolean mayStore(PendingAnswer pending, Roll roll, Now now) {
        boolean mayStore =
                roll.fleetVersion() == fleet.version() && !isBlocked(pending) && isClaimed(needOf(roll, pending));
        if (!mayStore) {
            offer(pending, roll, List.of(), now);
        }
        return mayStore;
    }

    /** Stores and shows the answers whose claims are granted. */
    void poll(Now now) {
        for (Offer offer : waiting.take(this::isClaimed)) {
            PendingAnswer pending = offer.pending();
            if (pending.isOpen() && !offer.encoded().isEmpty() && !isBlocked(pending)) {
                finals.put(pending.window(), offer.encoded());
                stored.add(pending);
            } else {
                pending.touch();
            }
        }
        if (!stored.isEmpty()) {
            finals.sync();
            stored.forEach(this::show);
            stored.clear();
        }
        waiting.markOverdue(now);
    }

    void tidy() {
        waiting.dropClosed();
    }

    /** Hands out the window's final answer, which must be synced in {@link Finals}, and forgets the window. */
    void show(PendingAnswer pending) {
        SharedPlan sharedPlan = pending.sharedPlan();
        if (sharedPlan.pendingAnswers().remove(pending.window(), pending)) {
            AnswerVersion answer = AnswerVersion.ofFinal(
                    sharedPlan.finalAnswer(pending.window(), finals).orElseThrow());
            sharedPlan.publish(answer);
            pending.closeWith(answer);
        }
    }

    /** Whether something other than its claim keeps the window from becoming final. That can begin at any time. */
    boolean isBlocked(PendingAnswer pending) {
        return fleet.isDraft() || !isSureOfFleet || !changed.isFree(pending) || isDisputed(pending);
    }

    /** The witnesses rule out a second history of a site's log. They are asked at the same time as the voters. */
    private boolean isClaimed(Need need) {
        boolean isWitnessed = links.witnesses().cover(need.sites(), need.windowEnd());
        return claims.claim(need.sites(), need.windowEnd()) && isWitnessed;
    }

    /** Whether the hubs differ on the history of one of the window's sites. */
    private boolean isDisputed(PendingAnswer pending) {
        Span window = pending.window();
        return pending.sharedPlan().sitesCountedIn(window).stream()
                .anyMatch(site ->
                        window.end() > links.membership().finalsHeldAfter(site).orElse(Long.MAX_VALUE));
    }

    private static Need needOf(Roll roll, PendingAnswer pending) {
        return new Need(
                roll.contributions().stream().map(SiteContribution::site).toList(),
                pending.window().end());
    }
}
