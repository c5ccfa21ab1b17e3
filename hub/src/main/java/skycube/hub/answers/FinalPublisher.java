package skycube.hub.answers;

import java.util.ArrayList;
import java.util.List;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.links.LinkState;
import skycube.hub.model.Store;
import skycube.wire.Fleet;

/**
 * The one place where a hub decides that a window may be final. Those who make answers ask it beforehand whether to try, and
 * then offer it the finished answer. It stores that answer, and shows it once it is on disk.
 */
final class FinalPublisher {
    private final LinkState links;
    private final Finals finals;
    private final AnswerGate gate;
    private final List<PendingAnswer> stored = new ArrayList<>();
    private Fleet fleet;
    /** Windows that end after this must stay open for now. */
    private long heldAfter = Long.MAX_VALUE;
    /** Later windows stay open, even if a site whose clocks are ahead has sealed them. */
    private long latestTime;

    private long endedBy = Long.MIN_VALUE;

    FinalPublisher(Fleet fleet, LinkState links, Finals finals, AnswerGate gate) {
        this.fleet = fleet;
        this.links = links;
        this.finals = finals;
        this.gate = gate;
    }

    void onFleet(Fleet next) {
        fleet = next;
    }

    /** No window that ends after that time becomes final until the next call. */
    void holdFinalsAfter(long time) {
        heldAfter = time;
    }

    /** Reads the time by which the other methods judge whether a window has ended. */
    void readTime(Now now) {
        latestTime = links.sites().latestTime(now);
        endedBy = endedBy(now);
    }

    /**
     * Whether an evaluation with that roll may give the final answer. The workers may call it while the hub's thread waits for
     * them. A site's seal shows that a window has ended, and a window without sites has only the time to go by.
     */
    boolean mayBeFinal(PendingAnswer pending, Evaluation.Roll roll) {
        long end = pending.window().end();
        pending.setFinalDeferred(end > Math.min(heldAfter, latestTime)
                || !allowsFinal(pending)
                || isDisputed(pending)
                || (roll.witnesses().isEmpty() && end > endedBy));
        return !pending.isFinalDeferred() && !mayPeerHaveFinal(pending);
    }

    /** Has the window evaluated again if it was only too early for its final answer. */
    void resumeIfDeferred(PendingAnswer pending) {
        if (pending.isFinalDeferred()
                && allowsFinal(pending)
                && pending.window().end() <= Math.min(heldAfter, endedBy)
                && !isDisputed(pending)) {
            pending.setFinalDeferred(false);
            pending.touch();
        }
    }

    /** Takes a finished answer, in the form of {@link Finals#encode}. The next {@link #showStored} shows it if it is stored. */
    void offer(PendingAnswer pending, Evaluation.Roll roll, List<Store.Change> encoded) {
        if (mayStore(pending, roll)) {
            finals.put(pending.window(), encoded);
            stored.add(pending);
        } else {
            pending.onEvaluationDiscarded();
        }
    }

    /** Whether the answer with that roll may be written now. The fleet may have changed while it was being made. */
    boolean mayStore(PendingAnswer pending, Evaluation.Roll roll) {
        return roll.fleetVersion() == fleet.version() && pending.window().end() <= heldAfter && !isDisputed(pending);
    }

    /** Syncs the answers that were stored since the last call, and shows them. */
    void showStored() {
        if (!stored.isEmpty()) {
            finals.sync();
            stored.forEach(this::show);
            stored.clear();
        }
    }

    /** Hands out the window's final answer, which must be synced in {@link Finals}, and forgets the window. */
    void show(PendingAnswer pending) {
        SharedPlan sharedPlan = pending.sharedPlan();
        if (sharedPlan.questions().remove(pending.window(), pending)) {
            Shown answer = Shown.ofFinal(
                    sharedPlan.finalAnswer(pending.window(), finals).orElseThrow());
            sharedPlan.publish(answer);
            pending.closeWith(answer);
        }
    }

    boolean mayPeerHaveFinal(PendingAnswer pending) {
        return fleet.hubs().size() > 1 && pending.isUnsettledAtPeer();
    }

    /** Whether the hubs differ on the history of one of the window's sites. */
    boolean isDisputed(PendingAnswer pending) {
        Span window = pending.window();
        return pending.sharedPlan().sitesIn(window).stream()
                .anyMatch(site -> site.countsIn(window)
                        && window.end()
                                > links.membership()
                                        .finalsHeldAfter(site.name())
                                        .orElse(Long.MAX_VALUE));
    }

    private boolean allowsFinal(PendingAnswer pending) {
        return !fleet.isDraft() && gate.allowsFinal(pending);
    }

    /**
     * The windows that end by this time have surely ended. The hub's own clock decides only if it has no site to ask. A hub
     * that misses the other may have been removed, so it goes only by seals that sites have sent: they send a removed hub none.
     */
    private long endedBy(Now now) {
        if (links.sites().inService(now).isEmpty()) {
            return links.sites().latestTime(now);
        }
        return fleet.hubs().size() == 1 || links.peer().isUp()
                ? links.sites().sealedTime(now)
                : links.sites().newestSeal(now);
    }
}
