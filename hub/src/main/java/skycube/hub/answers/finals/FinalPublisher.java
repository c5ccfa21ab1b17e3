package skycube.hub.answers.finals;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import skycube.hub.answers.finals.FinalsAwaitingClaims.Need;
import skycube.hub.answers.finals.FinalsAwaitingClaims.Offer;
import skycube.hub.answers.policy.Hold;
import skycube.hub.answers.policy.HubKnowledge;
import skycube.hub.answers.policy.ShowPolicy;
import skycube.hub.answers.policy.WindowSites;
import skycube.hub.answers.stored.FinalAnswerStore;
import skycube.hub.answers.windows.PendingAnswer;
import skycube.hub.answers.windows.SharedPlan;
import skycube.hub.claims.ClaimSender;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.links.LinkState;
import skycube.hub.model.Answer;
import skycube.hub.model.Store;

/**
 * The one place where a hub makes an answer final. It is offered the answers that the {@link ShowPolicy} allows. It has a quorum
 * of the sites record a claim, then stores the answer, and then shows it. An offer that it cannot use is handed back to be
 * evaluated again.
 */
public final class FinalPublisher {
    /** One claim can release the finals of all queries. A turn stores only this many. */
    private static final int STORED_AT_ONCE = 1_024;

    private final LinkState links;
    private final FinalAnswerStore finals;
    private final ClaimSender claims;
    private final FinalsAwaitingClaims waiting = new FinalsAwaitingClaims();

    public FinalPublisher(LinkState links, FinalAnswerStore finals, ClaimSender claims) {
        this.links = links;
        this.finals = finals;
        this.claims = claims;
    }

    /** The answers that wait were made under the earlier version. */
    public void onFleetChanged() {
        waiting.take(_ -> true, Integer.MAX_VALUE)
                .forEach(offer -> offer.pending().touch());
    }

    /** Empty if an exact answer over those sites is final. It changes nothing, so workers may ask while the hub's thread waits. */
    public Optional<Hold> holdOn(PendingAnswer pending, WindowSites windowSites, HubKnowledge hub) {
        return ShowPolicy.holdOnFinal(pending, windowSites, waiting.isOverdue(pending), hub);
    }

    /** Takes a finished answer, in the form of {@link FinalAnswerStore#encode}. A later {@link #poll} shows it, or has it made again. */
    public void offer(PendingAnswer pending, WindowSites windowSites, List<Store.Change> encoded, HubKnowledge hub) {
        if (windowSites.fleetVersion() == hub.fleetVersion()) {
            waiting.add(needOf(windowSites, pending), new Offer(pending, encoded), hub.now());
        } else {
            pending.touch();
        }
    }

    /**
     * For an answer that is too large to offer whole: whether its parts may be written now. If not, the window is evaluated
     * again when they may. The writer syncs the last part, and calls {@link #show}.
     */
    public boolean mayStore(PendingAnswer pending, WindowSites windowSites, HubKnowledge hub) {
        boolean mayStore = windowSites.fleetVersion() == hub.fleetVersion()
                && ShowPolicy.vetoOnFinal(pending, hub).isEmpty()
                && isClaimed(needOf(windowSites, pending));
        if (!mayStore) {
            offer(pending, windowSites, List.of(), hub);
        }
        return mayStore;
    }

    /** Stores and shows the answers whose claims are granted. */
    public void poll(HubKnowledge hub) {
        var stored = new ArrayList<Offer>();
        for (Offer offer : waiting.take(this::isClaimed, STORED_AT_ONCE)) {
            PendingAnswer pending = offer.pending();
            if (pending.isOpen()
                    && !offer.encoded().isEmpty()
                    && ShowPolicy.vetoOnFinal(pending, hub).isEmpty()) {
                finals.put(pending.window(), offer.encoded());
                stored.add(offer);
            } else {
                pending.touch();
            }
        }
        if (!stored.isEmpty()) {
            finals.sync();
            stored.forEach(offer ->
                    show(offer.pending(), plan -> plan.answerOf(offer.pending().window(), offer.heading(), finals)));
        }
        waiting.takeOverdue(hub.now()).forEach(PendingAnswer::touch);
    }

    public void tidy() {
        waiting.dropClosed();
    }

    /** Hands out the window's final answer, which must be synced in {@link FinalAnswerStore}, and forgets the window. */
    public void show(PendingAnswer pending) {
        show(pending, plan -> plan.finalAnswer(pending.window(), finals).orElseThrow());
    }

    private void show(PendingAnswer pending, Function<SharedPlan, Answer> stored) {
        SharedPlan sharedPlan = pending.sharedPlan();
        sharedPlan.onFinal(pending.window());
        finals.derived().announce(sharedPlan.plan().fingerprint(), pending.window());
        pending.onFinal(() -> stored.apply(sharedPlan));
    }

    /** The witnesses rule out a second history of a site's log. They are asked at the same time as the voters. */
    private boolean isClaimed(Need need) {
        boolean isWitnessed = links.witnesses().cover(need.sites(), need.windowEnd());
        // A drained site's log is in no final, but an accepted loss there would give the window another.
        List<String> claimed = need.drained().isEmpty() || !claims.includesDrainedSites()
                ? need.sites()
                : Stream.concat(need.sites().stream(), need.drained().stream()).toList();
        return claims.claim(claimed, need.windowEnd()) && isWitnessed;
    }

    private static Need needOf(WindowSites windowSites, PendingAnswer pending) {
        return new Need(
                windowSites.contributions().stream().map(SiteContribution::site).toList(),
                windowSites.drained(),
                pending.window().end());
    }
}
