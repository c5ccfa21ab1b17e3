package skycube.hub.catalog;

import static skycube.hub.catalog.CatalogWriter.CONFIRM_MILLIS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import skycube.cube.Now;
import skycube.hub.answers.stored.ReaderProgressStore;
import skycube.hub.answers.windows.LiveQueryState;
import skycube.hub.answers.windows.SharedPlans;
import skycube.hub.claims.SentClaims;
import skycube.hub.links.LinkComponents;
import skycube.hub.model.DefinitionPeriod;
import skycube.hub.model.QueryHistory;
import skycube.wire.Catalog;
import skycube.wire.DeletedIds;
import skycube.wire.QueryDefinition;
import skycube.wire.Replacement;
import skycube.wire.Replacement.Stage;
import skycube.wire.vote.FinalWindowClaims;

/**
 * Takes each {@link Replacement} through its stages, and clears it away in the end. Both hubs do that for all of them.
 *
 * <p>A proposal may be confirmed only if no hub has made one of its windows final under an earlier definition. A hub that knows of it makes
 * no such final, and once a quorum has it, no hub is granted a claim without learning of it. So only the hub that did not propose it can have made
 * one, under an earlier claim. That hub goes by its own finals. The proposer goes by the claims, and waits for that hub if they reach too far.
 *
 * <p>A hub that may have lost its disk since the proposal knows neither what it made final nor what it decided. So the other hub then decides alone,
 * by the claims, and looks for a confirmation at every site before it withdraws. If both may have, that falls to the first by name. A confirmation that
 * no site has can have given no final: see {@link StoredConfirmations}.
 */
public final class ReplacementManager {
    private static final long TIDY_MILLIS = 10_000;

    private final String self;
    private final HubCatalogStore catalogStore;
    private final CatalogWriter writer;
    private final LinkComponents links;
    private final SharedPlans plans;
    private final SentClaims sentClaims;
    private final DerivedFinalClaims derivedFinals;
    private final ReaderProgressStore readers;

    /** By the id of each proposal, the elapsed time of the next try to decide it. */
    private final Map<Long, Long> proposals = new TreeMap<>();

    private Catalog seen = Catalog.EMPTY;
    private long tidiedAt;

    public ReplacementManager(
            String self,
            HubCatalogStore catalogStore,
            CatalogWriter writer,
            LinkComponents links,
            SharedPlans plans,
            SentClaims sentClaims,
            DerivedFinalClaims derivedFinals,
            ReaderProgressStore readers) {
        this.readers = readers;
        this.derivedFinals = derivedFinals;
        this.self = self;
        this.catalogStore = catalogStore;
        this.writer = writer;
        this.links = links;
        this.plans = plans;
        this.sentClaims = sentClaims;
    }

    /** Call it while the hub serves, before the {@link CatalogWriter}'s poll. */
    public void poll(Now now) {
        catalogStore.catalog().addedSince(seen).forEach(signed -> {
            if (signed.entry() instanceof QueryDefinition one && one.isAt(Stage.PROPOSED)) {
                proposals.put(one.id(), now.elapsed());
            }
        });
        seen = catalogStore.catalog();
        proposals.keySet().removeIf(id -> !isProposed(id));
        proposals.replaceAll(
                (id, dueAt) -> dueAt > now.elapsed() ? dueAt : tryToDecide(id, now.elapsed() + CONFIRM_MILLIS));
        if (now.since(tidiedAt) >= TIDY_MILLIS) {
            tidiedAt = now.elapsed();
            tidy();
        }
    }

    boolean isProposed(long id) {
        return catalogStore
                .catalog()
                .find(id)
                .filter(one -> one.isAt(Stage.PROPOSED))
                .isPresent();
    }

    /** What makes a definition the next of that query from that window on. */
    Replacement propose(QueryHistory history, long from, boolean isEdit) {
        long generation = QueryHistory.generationOf(history.entries().getLast()) + (isEdit ? 1 : 0);
        long firstUntil = Math.min(from, history.periods().getFirst().until());
        return new Replacement(
                history.first().id(), Math.max(1, generation), firstUntil, self, sentClaims.claimant(), Stage.PROPOSED);
    }

    /** Whether this hub has made, copied or given up one of the query's windows from that start on, or has a final that reads one. */
    boolean hasOutcomeFrom(QueryHistory history, long start) {
        long newest = Math.max(links.sites().time().sealed(), sentClaims.all().latestEnd());
        return derivedFinals.hasFinalFrom(history.first().id(), start)
                || history.periods().stream()
                        .filter(period -> period.until() > start)
                        .flatMap(period -> plans.partsOf(period.definition()))
                        .anyMatch(part -> part.hasOutcomeFrom(start, newest));
    }

    /** Returns the deadline. */
    private long tryToDecide(long id, long deadline) {
        QueryDefinition proposal = catalogStore.catalog().find(id).orElseThrow();
        var _ = writer.awaitClaimsBefore(proposal, deadline)
                .thenAccept(claims -> claims.ifPresent(before -> decide(proposal, before, deadline)));
        return deadline;
    }

    private void decide(QueryDefinition proposal, FinalWindowClaims claims, long deadline) {
        Replacement replacement = proposal.replacement().orElseThrow();
        QueryHistory history = catalogStore.histories().of(proposal.queryId());
        if (!isProposed(proposal.id()) || history.periods().isEmpty()) {
            return;
        }
        long from = proposal.windows().first();
        boolean areClaimsHarmless = claims.byClaimant().entrySet().stream()
                .allMatch(claim -> claim.getValue().end() <= from
                        || claim.getKey() == sentClaims.claimant()
                        || claim.getKey() == replacement.claimant());
        Optional<String> peer = links.peer().name();
        boolean isIntact = writer.unaskedBefore() < proposal.createdAt();
        boolean decidesAlone = peer.isEmpty()
                || (links.membership().diskLosses().atOtherHub() >= proposal.createdAt()
                        && (isIntact || self.compareTo(peer.get()) < 0));
        // A hub that makes a proposal just after its start may date that start a little later.
        if (!isIntact && !decidesAlone && replacement.claimant() != sentClaims.claimant()) {
            return;
        }
        // Only a proposer that is heard, or removed, cannot have lost its disk and then made finals unaware of its
        // proposal.
        boolean isOnlyWitness = isIntact
                && !replacement.hub().equals(self)
                && (peer.isEmpty() || (links.hasPeersCatalog() && !decidesAlone));
        boolean isTooLate = hasOutcomeFrom(history, from);
        if (!isTooLate && (areClaimsHarmless || isOnlyWitness)) {
            writer.learn(List.of(proposal.at(Stage.CONFIRMED)));
        } else if (isTooLate || decidesAlone) {
            // It may have been confirmed long ago, and have come from a site that has not heard of that.
            var _ = (isTooLate ? writer.awaitChanges(deadline) : writer.awaitEverySite(deadline))
                    .thenAccept(isCurrent ->
                            writer.remove(isCurrent && isProposed(proposal.id()) ? List.of(proposal) : List.of()));
        }
    }

    private void tidy() {
        var changes = new ArrayList<Catalog.Entry>();
        Map<Long, Long> holds = readers.holdsOnSources();
        for (QueryHistory history : catalogStore.histories().all()) {
            List<DefinitionPeriod> periods = history.periods();
            if (periods.isEmpty() && isDeleted(history.entries().getFirst().queryId())) {
                history.entries().forEach(entry -> changes.add(DeletedIds.of(entry)));
            } else if (periods.size() > 1) {
                int finished = countLeading(periods, period -> period.isSettled() || isFinished(period));
                if (finished > 0 && !periods.get(finished - 1).isSettled()) {
                    changes.add(periods.get(finished).definition().at(Stage.SETTLED));
                }
                // Once it is cleared away, a reader must take its windows for as long as any can be.
                long readsAfter = holds.getOrDefault(history.first().id(), Long.MAX_VALUE);
                int expired = Math.min(
                        finished,
                        countLeading(
                                periods,
                                period -> hasExpired(period)
                                        && period.until() + QueryDefinition.MAX_WINDOW_MILLIS <= readsAfter));
                periods.stream()
                        .limit(expired)
                        .skip(1)
                        .forEach(period -> changes.add(DeletedIds.of(period.definition())));
            }
        }
        writer.learn(changes);
        derivedFinals.forgetDeletedQueries();
    }

    private boolean isDeleted(long id) {
        return catalogStore.catalog().has(new DeletedIds(id, id))
                || catalogStore.catalog().find(id).isPresent();
    }

    private boolean isFinished(DefinitionPeriod period) {
        return period.definition().isDerived()
                ? readers.isFinished(period)
                : allParts(period, LiveQueryState::isFinished);
    }

    private boolean hasExpired(DefinitionPeriod period) {
        if (period.definition().isDerived()) {
            return period.keptWindows(
                                    links.sites().fleet().finalsMillis(),
                                    links.sites().time().sealed())
                            .first()
                    >= period.until();
        }
        return allParts(period, part -> period.until() + part.windows().length() <= part.expiredBy());
    }

    /** It is false for a definition that this hub cannot compile. */
    private boolean allParts(DefinitionPeriod period, Predicate<LiveQueryState> test) {
        return period.definition().parts().stream()
                .allMatch(part -> plans.query(part).filter(test).isPresent());
    }

    /** The newest definition never counts. */
    private static int countLeading(List<DefinitionPeriod> periods, Predicate<DefinitionPeriod> test) {
        return (int) periods.stream()
                .takeWhile(period -> period.isReplaced() && test.test(period))
                .count();
    }
}
