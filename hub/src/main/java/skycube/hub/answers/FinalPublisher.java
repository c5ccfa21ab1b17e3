package skycube.hub.answers;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.answers.FinalsAwaitingClaims.Need;
import skycube.hub.answers.FinalsAwaitingClaims.Offer;
import skycube.hub.claims.ClaimSender;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.links.LinkState;
import skycube.hub.model.Answer;
import skycube.hub.model.Store;
import skycube.wire.Fleet;

/**
 * The one place where a hub decides that a window may be final. Those who make answers ask it beforehand whether to try, and
 * then offer it the finished answer. It has a quorum of the sites record a claim, then stores the answer, and then shows it.
 */
final class FinalPublisher {
    /** One claim can release the finals of all queries. A turn stores only this many. */
    private static final int STORED_AT_ONCE = 1_024;

    private final LinkState links;
    private final FinalAnswerStore finals;
    private final ClaimSender claims;
    private final ChangedWindowPolicy changed;
    private final FinalsAwaitingClaims waiting = new FinalsAwaitingClaims();
    private Fleet fleet;
    private boolean isSureOfFleet;
    /** Later windows stay open, even if a site whose clocks are ahead has sealed them. */
    private long latestTime;
    /** The windows that end by this time have surely ended. The hub's own clock decides only if it has no site to ask. */
    private long endedBy = Long.MIN_VALUE;

    FinalPublisher(
            Fleet fleet, LinkState links, FinalAnswerStore finals, ClaimSender claims, ChangedWindowPolicy changed) {
        this.fleet = fleet;
        this.links = links;
        this.finals = finals;
        this.claims = claims;
        this.changed = changed;
    }

    /** The answers that wait were made under the earlier version. */
    void onFleet(Fleet next) {
        fleet = next;
        waiting.take(_ -> true, Integer.MAX_VALUE).values().stream()
                .flatMap(List::stream)
                .forEach(offer -> offer.pending().touch());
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

    boolean hasEnded(Span window) {
        return window.end() <= latestTime;
    }

    /**
     * Whether an evaluation over those sites may give the final answer. The workers may call it while the hub's thread
     * waits for them. A site's seal shows that a window has ended. For a window without sites, only the time does.
     */
    boolean mayBeFinal(PendingAnswer pending, WindowSites roll) {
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

    /** Takes a finished answer, in the form of {@link FinalAnswerStore#encode}. A later {@link #poll} shows it, or has it made again. */
    void offer(PendingAnswer pending, WindowSites roll, List<Store.Change> encoded, Now now) {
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
    boolean mayStore(PendingAnswer pending, WindowSites roll, Now now) {
        boolean mayStore =
                roll.fleetVersion() == fleet.version() && !isBlocked(pending) && isClaimed(needOf(roll, pending));
        if (!mayStore) {
            offer(pending, roll, List.of(), now);
        }
        return mayStore;
    }

    /** Stores and shows the answers whose claims are granted. */
    void poll(Now now) {
        var stored = new ArrayList<Offer>();
        waiting.take(this::isClaimed, STORED_AT_ONCE).forEach((need, offers) -> {
            boolean isDisputed = isDisputed(need);
            for (Offer offer : offers) {
                PendingAnswer pending = offer.pending();
                if (pending.isOpen() && !offer.encoded().isEmpty() && !isDisputed && !isBlockedByFleet(pending)) {
                    finals.put(pending.window(), offer.encoded());
                    stored.add(offer);
                } else {
                    pending.touch();
                }
            }
        });
        if (!stored.isEmpty()) {
            finals.sync();
            stored.forEach(offer ->
                    show(offer.pending(), plan -> plan.answerOf(offer.pending().window(), offer.heading(), finals)));
        }
        waiting.markOverdue(now);
    }

    void tidy() {
        waiting.dropClosed();
    }

    /** Hands out the window's final answer, which must be synced in {@link FinalAnswerStore}, and forgets the window. */
    void show(PendingAnswer pending) {
        show(pending, plan -> plan.finalAnswer(pending.window(), finals).orElseThrow());
    }

    private void show(PendingAnswer pending, Function<SharedPlan, Answer> stored) {
        SharedPlan sharedPlan = pending.sharedPlan();
        sharedPlan.wake();
        sharedPlan.onFinal(pending.window());
        finals.derived().announce(sharedPlan.plan().fingerprint(), pending.window());
        if (sharedPlan.pendingAnswers().remove(pending.window(), pending)
                && (pending.isFollowed() || pending.answer().hasReaders())) {
            AnswerVersion answer = AnswerVersion.ofFinal(stored.apply(sharedPlan));
            sharedPlan.publish(answer);
            pending.closeWith(answer);
        }
    }

    /** Whether something other than its claim keeps the window from becoming final. That can begin at any time. */
    boolean isBlocked(PendingAnswer pending) {
        return isBlockedByFleet(pending)
                || isDisputed(new Need(
                        pending.sharedPlan().sitesCountedIn(pending.window()),
                        pending.window().end()));
    }

    private boolean isBlockedByFleet(PendingAnswer pending) {
        return fleet.isDraft() || !isSureOfFleet || !changed.isFree(pending);
    }

    /** The witnesses rule out a second history of a site's log. They are asked at the same time as the voters. */
    private boolean isClaimed(Need need) {
        boolean isWitnessed = links.witnesses().cover(need.sites(), need.windowEnd());
        return claims.claim(need.sites(), need.windowEnd()) && isWitnessed;
    }

    /** Whether the hubs differ on the history of one of the window's sites. */
    private boolean isDisputed(Need need) {
        return need.sites().stream()
                .anyMatch(site -> need.windowEnd()
                        > links.membership().finalsHeldAfter(site).orElse(Long.MAX_VALUE));
    }

    private static Need needOf(WindowSites roll, PendingAnswer pending) {
        return new Need(
                roll.contributions().stream().map(SiteContribution::site).toList(),
                pending.window().end());
    }
}
