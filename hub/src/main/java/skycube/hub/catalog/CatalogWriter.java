package skycube.hub.catalog;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.WindowSeries;
import skycube.hub.answers.AnswerComponents;
import skycube.hub.answers.SharedPlans;
import skycube.hub.links.LinkComponents;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.DeletionResult;
import skycube.hub.model.HubDependencies;
import skycube.hub.model.LookupChangeResult;
import skycube.hub.model.LookupIndex;
import skycube.hub.model.LookupUpload;
import skycube.hub.model.MissingReason;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.RegistrationResult;
import skycube.hub.model.RegistrationResult.NameTaken;
import skycube.hub.model.RegistrationResult.Registered;
import skycube.hub.model.RegistrationResult.Unconfirmed;
import skycube.hub.model.SlidingPanePolicy;
import skycube.sql.ConditionBudget;
import skycube.sql.Plan;
import skycube.wire.Catalog;
import skycube.wire.DeletedIds;
import skycube.wire.QueryDefinition;
import skycube.wire.SignedEntry;

/** Makes every change to the catalog, and waits until a second machine has it. {@code Hub} documents the calls. */
public final class CatalogWriter {
    /** How long a second machine may take to confirm a change of the catalog. */
    private static final long CONFIRM_MILLIS = 8_000;
    /** One whose hub died while it waited is cleared away by whichever hub sees it this much later. */
    private static final long LOOK_BACK_LIFE_MILLIS = 3_600_000;

    private static final long CLEAR_MILLIS = 60_000;

    /** A client that got no reply to its DELETE is taken to repeat it for no longer than this. */
    private static final long REPEAT_MILLIS = 3_600_000;

    /** The newest deletions keep their tombstones, by which a repeated DELETE is told from a new one. */
    private static final int TOMBSTONES_KEPT = 1_000;

    private final HubDependencies parts;
    private final HubCatalogStore registry;
    private final LinkComponents links;
    private final AnswerComponents answers;
    private final Supplier<Now> polledAt;
    private final CatalogQuorum quorum;
    private final LookupUploadManager lookups;
    private final TimedWaits waits = new TimedWaits();
    private final UnconfirmedDeletions unconfirmedDeletions = new UnconfirmedDeletions();

    private long clearedAt;
    /** Each id that is taken must enter the catalog, or it leaves a gap between two {@link DeletedIds} for good. */
    private long nextId;

    /** @param polledAt the time of the hub's latest turn */
    public CatalogWriter(
            HubDependencies parts,
            HubCatalogStore registry,
            LinkComponents links,
            AnswerComponents answers,
            Supplier<Now> polledAt) {
        this.parts = parts;
        this.registry = registry;
        this.links = links;
        this.answers = answers;
        this.polledAt = polledAt;
        lookups = new LookupUploadManager(registry::catalog);
        quorum = new CatalogQuorum(parts.store(), links, polledAt);
        // A stored counter could come back with an old disk, and give a new query the id of a deleted one.
        nextId = parts.random().nextLong();
    }

    /** Signs and adds entries that this hub vouches for. */
    public void learn(List<? extends Catalog.Entry> entries) {
        learnProved(SignedEntry.unsigned(entries));
    }

    public void learnProved(List<SignedEntry> entries) {
        Catalog before = registry.catalog();
        registry.add(entries);
        Catalog after = registry.catalog();
        if (after != before) {
            answers.plans()
                    .update(
                            Catalog.livePartsOf(after.removedSince(before)),
                            Catalog.livePartsOf(after.addedSince(before)));
        }
    }

    /** See {@link CatalogQuorum#isGivenUp}. */
    public boolean isGivenUp(String site, Catalog.Entry entry) {
        return quorum.isGivenUp(site, entry);
    }

    public void poll(Now now) {
        if (now.since(clearedAt) >= CLEAR_MILLIS) {
            clearedAt = now.elapsed();
            learn(registry.lookBacksBefore(links.sites().time().sealed() - LOOK_BACK_LIFE_MILLIS)
                    .map(DeletedIds::of)
                    .toList());
            learn(registry.names().dispensableTombstones().stream()
                    .skip(TOMBSTONES_KEPT)
                    .filter(links.catalogs()::isStoredElsewhere)
                    .map(DeletedIds::of)
                    .toList());
            boolean isInTouch = links.peer().name().isEmpty() || links.peer().isUp();
            learn(lookups.takeUnneeded(isInTouch, links.sites().time().sealed()).stream()
                    .map(DeletedIds::of)
                    .toList());
        }
        quorum.poll(now);
        waits.poll(now);
    }

    public CompletableFuture<RegistrationResult> register(QueryRequest request, Now now) {
        request.parts()
                .forEach(sql -> Plan.compileStanding(links.sites().fleet().schema(), sql));
        if (links.sites().time().hasSecondClock(now) || registry.byName().containsKey(request.name())) {
            // The query that has the name may just have been deleted at the other hub.
            return register(request, CONFIRM_MILLIS, now)
                    .thenCompose(outcome -> outcome instanceof NameTaken
                            ? awaitChanges(now).thenCompose(_ -> register(request, CONFIRM_MILLIS, polledAt.get()))
                            : CompletableFuture.completedFuture(outcome));
        }
        // This machine's clock alone must not choose the first window, and a hub that hears nobody could confirm
        // nothing.
        return waits.await(() -> links.sites().time().hasSecondClock(polledAt.get()), CONFIRM_MILLIS, now)
                .thenCompose(isHeard -> isHeard
                        ? register(request, CONFIRM_MILLIS - polledAt.get().since(now.elapsed()), polledAt.get())
                        : CompletableFuture.completedFuture(new Unconfirmed()));
    }

    private CompletableFuture<RegistrationResult> register(QueryRequest request, long confirmMillis, Now now) {
        QueryDefinition wanted = draft(request);
        QueryDefinition holder = registry.byName().getOrDefault(request.name(), wanted);
        if (!isSame(holder, wanted, request.since().isPresent())) {
            return CompletableFuture.completedFuture(new NameTaken(describer().describe(request.name(), holder)));
        }
        if (holder == wanted
                && !wanted.cut().stream().flatMap(cut -> cut.lookups().stream()).allMatch(lookups()::isCurrent)) {
            // A lookup has been replaced since the query was cut, and its old version may be cleared away.
            return CompletableFuture.completedFuture(new RegistrationResult.Unconfirmed());
        }
        if (holder == wanted && tryAdd(wanted).orElse(null) instanceof String refusal) {
            return CompletableFuture.completedFuture(new RegistrationResult.CatalogFull(refusal));
        }
        // The second machine may know more than this hub did: that the holder is deleted, or that an older one has the
        // name.
        boolean isNew = holder == wanted;
        BooleanSupplier knowsDeletions = isNew ? () -> true : quorum.inquireAbout(holder, now);
        return waits.await(() -> knowsDeletions.getAsBoolean() && quorum.isStoredElsewhere(holder), confirmMillis, now)
                .thenApply(stored -> registry.names()
                        .nameOf(holder)
                        .filter(_ -> stored)
                        .<RegistrationResult>map(
                                name -> new Registered(describer().describe(name, holder), isNew))
                        .orElseGet(Unconfirmed::new));
    }

    public LookupIndex lookups() {
        return lookups.index();
    }

    public QueryDescriber describer() {
        return new QueryDescriber(answers.plans(), answers.costlyViews(), links.sites(), polledAt.get());
    }

    public CompletableFuture<LookupChangeResult> putLookup(
            String name, byte[] content, String owner, long confirmMillis, Now now) {
        // The other hub may just have taken an upload, which this one must come after.
        return awaitChanges(now).thenCompose(isCurrent -> {
            Optional<LookupUpload> latest = lookups().latest(name);
            boolean hadLookup = lookups().current(name).isPresent();
            boolean isKnown =
                    Arrays.equals(content, latest.map(LookupUpload::content).orElse(new byte[0]));
            List<QueryDefinition> pieces = isKnown
                    ? latest.map(LookupUpload::pieces).orElse(List.of())
                    : lookups.draft(name, content, owner, nextId, time());
            if (!isKnown
                    && content.length > 0
                    && registry.quota().refusal(pieces).orElse(null) instanceof String refusal) {
                return CompletableFuture.completedFuture(new LookupChangeResult.NoRoom(refusal));
            }
            nextId += isKnown ? 0 : pieces.size();
            learn(pieces);
            return waits.await(
                            () -> pieces.reversed().stream().allMatch(quorum::isStoredElsewhere),
                            confirmMillis,
                            polledAt.get())
                    .thenApply(isStored -> isStored && (isCurrent || !isKnown)
                            ? new LookupChangeResult.Stored(hadLookup)
                            : new LookupChangeResult.Unconfirmed());
        });
    }

    public CompletableFuture<DeletionResult> delete(String name, OptionalLong id, Now now) {
        if (targetOf(name, id) != null) {
            return deleteAsKnown(name, id, now);
        }
        // The query may just have been added at the other hub.
        return awaitChanges(now)
                .thenCompose(isCurrent -> isCurrent && targetOf(name, id) == null
                        ? awaitLostAdditions(name, id)
                        : CompletableFuture.completedFuture(isCurrent))
                .thenCompose(isCurrent -> isCurrent
                        ? deleteAsKnown(name, id, polledAt.get())
                        : CompletableFuture.completedFuture(DeletionResult.UNCONFIRMED));
    }

    /** Completes with whether no site can still bring such a query, which a hub has lost with its disk. */
    private CompletableFuture<Boolean> awaitLostAdditions(String name, OptionalLong id) {
        long freeSince = registry.names().deletedAs(name).stream()
                .filter(_ -> id.isEmpty())
                .mapToLong(QueryDefinition::deletedAt)
                .max()
                .orElse(Long.MIN_VALUE);
        return waits.await(() -> !quorum.mayHaveLostChangeAfter(freeSince), CONFIRM_MILLIS, polledAt.get());
    }

    /** Completes with whether every change has arrived that was acknowledged before now. */
    private CompletableFuture<Boolean> awaitChanges(Now now) {
        return waits.await(quorum.inquire(now), CONFIRM_MILLIS, now);
    }

    private @Nullable QueryDefinition targetOf(String name, OptionalLong id) {
        return id.isPresent() ? withId(name, id.getAsLong()) : registry.byName().get(name);
    }

    private CompletableFuture<DeletionResult> deleteAsKnown(String name, OptionalLong id, Now now) {
        NameIndex names = registry.names();
        QueryDefinition target = targetOf(name, id);
        if (target == null) {
            // An earlier try may have deleted it here alone, and "unknown" would then end the client's tries too soon.
            return confirm(names.deletedAs(name), DeletionResult.UNKNOWN, now);
        }
        if (target.deleted()) {
            return confirm(List.of(target), DeletionResult.DELETED, now);
        }
        if (id.isEmpty() && mayRepeatAnotherDeletion(name, target)) {
            return CompletableFuture.completedFuture(DeletionResult.AMBIGUOUS);
        }
        QueryDefinition tombstone = target.tombstone(name, names.timeOfNextChange(target.name(), time()));
        learn(List.of(tombstone));
        return confirm(List.of(tombstone), DeletionResult.DELETED, now);
    }

    /** The definition with that id, live or deleted, if it is or was called so. */
    private @Nullable QueryDefinition withId(String name, long id) {
        return registry.catalog()
                .find(id)
                .filter(known -> givenName(known.name()).equals(givenName(name)))
                .orElse(null);
    }

    private static String givenName(String name) {
        return name.split("~", 2)[0];
    }

    /** Whether a query was deleted under that name lately, or without the holder's hub knowing, or without a client being told. */
    private boolean mayRepeatAnotherDeletion(String name, QueryDefinition holder) {
        List<QueryDefinition> deleted = registry.names().deletedAs(name);
        return registry.names().newestDeletion(name, holder)
                        > links.sites().time().sealed() - REPEAT_MILLIS
                || registry.names().deletionsOf(name) > holder.priorDeletions()
                || deleted.stream().map(QueryDefinition::id).anyMatch(unconfirmedDeletions::mayContain);
    }

    private CompletableFuture<DeletionResult> confirm(
            List<QueryDefinition> tombstones, DeletionResult outcome, Now now) {
        return waits.await(() -> tombstones.stream().allMatch(quorum::isConfirmed), CONFIRM_MILLIS, now)
                .thenApply(stored -> {
                    if (stored) {
                        tombstones.forEach(tombstone -> unconfirmedDeletions.remove(tombstone.id()));
                    } else {
                        tombstones.forEach(tombstone -> unconfirmedDeletions.add(tombstone.id()));
                    }
                    return stored ? outcome : DeletionResult.UNCONFIRMED;
                });
    }

    public CompletableFuture<AnswerReply> lookBack(
            String sql, Span span, long timeoutMillis, BooleanSupplier isAbandoned, Now now) {
        boolean listsRecords = Plan.compile(links.sites().fleet().schema(), sql).listsRecords();
        var once = new QueryDefinition(
                nextId,
                QueryDefinition.LOOK_BACK,
                sql,
                WindowSeries.once(span),
                Span.SLICE_MILLIS,
                false,
                "",
                time(),
                false);
        if (tryAdd(once).orElse(null) instanceof String refusal) {
            return CompletableFuture.completedFuture(new AnswerReply.NotYet(refusal));
        }
        return waits.await(
                        () -> answers.reader().isOver(once)
                                || (listsRecords && hasOpenLines(once))
                                || lacksOnlyRefusingSites(once)
                                || isAbandoned.getAsBoolean(),
                        timeoutMillis,
                        now)
                .thenCompose(_ -> answers.reader().read(once, span.start(), null, polledAt.get()))
                .thenApply(lookup -> lookup instanceof AnswerReply.Found(Answer answer)
                                && !answer.missing().isEmpty()
                        ? new AnswerReply.Found(explainMissing(once, answer))
                        : lookup)
                .whenComplete((_, _) ->
                        waits.await(() -> true, 0, polledAt.get()).thenRun(() -> learn(List.of(DeletedIds.of(once)))));
    }

    private Answer explainMissing(QueryDefinition once, Answer answer) {
        Set<String> inReach = links.connections().sitesInReach(polledAt.get()).collect(Collectors.toSet());
        Set<String> expired = answers.reader().sitesThatLack(once);
        var reasons = new HashMap<String, MissingReason>();
        answer.missing()
                .forEach(site ->
                        reasons.put(site, inReach.contains(site) ? MissingReason.TIMEOUT : MissingReason.UNREACHABLE));
        sitesThatRefuse(once).forEach(site -> reasons.replace(site, MissingReason.TOO_COSTLY));
        expired.forEach(site -> reasons.replace(site, MissingReason.EXPIRED));
        return answer.withMissingBecause(reasons);
    }

    private Set<String> sitesThatRefuse(QueryDefinition once) {
        return answers.costlyViews()
                .sitesThatRefuse(
                        answers.plans()
                                .viewOf(once)
                                .map(SharedPlans.PartView::reportedAs)
                                .orElse(Set.of()),
                        once.windows().window(once.windows().first()));
    }

    /** Whether all the sites have answered that do not find the question too costly. */
    private boolean lacksOnlyRefusingSites(QueryDefinition once) {
        Set<String> refusing = sitesThatRefuse(once);
        return !refusing.isEmpty()
                && answers.reader()
                        .openAnswer(once)
                        .filter(answer -> !answer.missing().isEmpty() && refusing.containsAll(answer.missing()))
                        .filter(answer ->
                                answer.exact() && answer.sites().stream().allMatch(Answer.Coverage::complete))
                        .isPresent();
    }

    /** Whether every site has sent its log lines, and one has done so without waiting for its seal. To wait on would have them sent again. */
    private boolean hasOpenLines(QueryDefinition once) {
        return answers.reader()
                .openAnswer(once)
                .filter(answer -> answer.exact() && answer.missing().isEmpty())
                .filter(answer -> answer.sites().stream().anyMatch(site -> !site.complete()))
                .isPresent();
    }

    /** Says why the request would be refused if its name were free, if it would be. */
    public Optional<String> lackOfRoom(QueryRequest request) {
        return lackOfRoom(draft(request));
    }

    private Optional<String> lackOfRoom(QueryDefinition wanted) {
        return registry.quota().refusal(wanted).or(() -> refusalOfConditions(wanted));
    }

    /** The definition that the request would become now. */
    private QueryDefinition draft(QueryRequest request) {
        long slide = request.slideMillis();
        long next = Math.ceilDiv(time(), slide) * slide;
        long from = Math.min(next, Math.floorDiv(request.since().orElse(next), slide) * slide);
        return new QueryDefinition(
                nextId,
                request.name(),
                request.sql(),
                new WindowSeries(request.windowMillis(), slide, from),
                request.refreshMillis(),
                request.bounded(),
                request.owner(),
                registry.names().timeOfNextChange(request.name(), time()),
                registry.names().deletionsOf(request.name()),
                QueryDefinition.NEVER,
                request.alert(),
                request.cut(),
                Optional.empty(),
                request.windowMillis() / slide >= SlidingPanePolicy.FEWEST);
    }

    /** Adds a definition that has the next id, or says why there is no room for it. */
    private Optional<String> tryAdd(QueryDefinition definition) {
        Optional<String> refusal = lackOfRoom(definition);
        if (refusal.isEmpty()) {
            nextId++;
            learn(List.of(definition));
        }
        return refusal;
    }

    /** One-time questions have a budget of their own, as they have a quota. */
    private Optional<String> refusalOfConditions(QueryDefinition wanted) {
        List<View> views = wanted.parts().stream()
                .map(part -> Plan.compileStored(links.sites().fleet().schema(), part.sql())
                        .view())
                .toList();
        return IntStream.range(0, views.size())
                .mapToObj(part -> ConditionBudget.refusal(
                        Stream.concat(
                                answers.plans().viewsOfQueries(known -> known.isLookBack() == wanted.isLookBack()),
                                views.stream().limit(part)),
                        views.get(part)))
                .flatMap(Optional::stream)
                .findFirst();
    }

    private long time() {
        return links.sites().time().earliest(polledAt.get());
    }

    private static boolean isSame(QueryDefinition held, QueryDefinition wanted, boolean sinceCounts) {
        return held.sql().equals(wanted.sql())
                && held.windows().length() == wanted.windows().length()
                && held.windows().slide() == wanted.windows().slide()
                && (!sinceCounts || held.windows().first() <= wanted.windows().first())
                && held.refreshMillis() == wanted.refreshMillis()
                && held.bounded() == wanted.bounded()
                && held.alert().equals(wanted.alert());
    }
}
