package skycube.hub.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static skycube.hub.catalog.CatalogWriter.CONFIRM_MILLIS;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skycube.cube.Now;
import skycube.cube.WindowSeries;
import skycube.hub.links.LinkComponents;
import skycube.hub.model.QueryHistory;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.RegistrationResult;
import skycube.hub.model.RegistrationResult.NameTaken;
import skycube.hub.model.RegistrationResult.Registered;
import skycube.hub.model.RegistrationResult.Unconfirmed;
import skycube.hub.model.SlidingPanePolicy;
import skycube.sql.Plan;
import skycube.wire.Feature;
import skycube.wire.QueryDefinition;
import skycube.wire.QueryDefinitionFormat;
import skycube.wire.Replacement;
import skycube.wire.StoredQueryDecomposition;

/** Adds and replaces standing queries. A request that repeats the query which has its name succeeds too, and adds nothing. */
public final class QueryRegistrar {
    private final CatalogWriter writer;
    private final HubCatalogStore catalogStore;
    private final ReplacementManager replacements;
    private final LinkComponents links;
    private final Supplier<Now> polledAt;

    public QueryRegistrar(
            CatalogWriter writer,
            HubCatalogStore catalogStore,
            ReplacementManager replacements,
            LinkComponents links,
            Supplier<Now> polledAt) {
        this.replacements = replacements;
        this.writer = writer;
        this.catalogStore = catalogStore;
        this.links = links;
        this.polledAt = polledAt;
    }

    /** Says why the catalog would have no room for the request, as a new query or as a replacement of the one with its name. */
    public Optional<String> lackOfRoom(QueryRequest request, Predicate<QueryDefinition> mayReplace) {
        return writer.lackOfRoom(
                catalogStore.byName().get(request.name()) instanceof QueryDefinition holder && mayReplace.test(holder)
                        ? draftReplacement(request, catalogStore.histories().of(holder.queryId()))
                        : draft(request));
    }

    /**
     * @param requireRoom is run just before a new query is added, and throws if the client may add no more
     * @param mayReplace is asked with the definition that has the name by then
     */
    public CompletableFuture<RegistrationResult> register(
            QueryRequest request, Runnable requireRoom, Predicate<QueryDefinition> mayReplace, Now now) {
        // A column that was added since must not make a query's own text ambiguous.
        if (!(catalogStore.byName().get(request.name()) instanceof QueryDefinition known
                && known.sql().equals(request.sql()))) {
            request.parts()
                    .forEach(sql -> Plan.compileStanding(links.sites().fleet().schema(), sql));
        }
        long deadline = now.elapsed() + CONFIRM_MILLIS;
        if (mayAddAtOnce(request, now)) {
            return registerAsKnown(request, requireRoom, deadline);
        }
        return awaitChangesAndTime(deadline)
                .thenCompose(isCurrent -> awaitDeletions(
                        isCurrent, Stream.ofNullable(catalogStore.byName().get(request.name())), deadline))
                .thenCompose(isCurrent -> isCurrent
                        ? catalogStore.byName().get(request.name()) instanceof QueryDefinition holder
                                        && mayReplace.test(holder)
                                ? replace(request, catalogStore.histories().of(holder.queryId()), deadline)
                                : registerAsKnown(request, requireRoom, deadline)
                        : completedFuture(new Unconfirmed()));
    }

    /** See {@code Hub.confirmQueries}. */
    public CompletableFuture<Boolean> confirmAll(Now now) {
        long deadline = now.elapsed() + CONFIRM_MILLIS;
        return writer.awaitChanges(deadline)
                .thenCompose(isCurrent -> awaitDeletions(isCurrent, catalogStore.byName().values().stream(), deadline))
                .thenCompose(isCurrent -> isCurrent
                        ? writer.awaitStored(List.copyOf(catalogStore.byName().values()), deadline)
                        : completedFuture(false));
    }

    /** See {@code Hub.renew}. */
    public CompletableFuture<RegistrationResult> renew(
            QueryRequest request, QueryDefinition present, Runnable requireFit, Now now) {
        long deadline = now.elapsed() + CONFIRM_MILLIS;
        return awaitChangesAndTime(deadline).thenCompose(isCurrent -> {
            QueryHistory history = catalogStore.histories().of(present.queryId());
            if (!isCurrent
                    || history.periods().isEmpty()
                    || history.entries().getLast().id() != present.id()) {
                return completedFuture(new Unconfirmed());
            }
            requireFit.run();
            return replace(request, history, deadline);
        });
    }

    /** A query is not acknowledged while a deletion of it that got 503 may be on its way. */
    private CompletableFuture<Boolean> awaitDeletions(
            boolean isCurrent, Stream<QueryDefinition> queries, long deadline) {
        return isCurrent ? writer.announcements().awaitDeletionsOf(queries, deadline) : completedFuture(false);
    }

    private CompletableFuture<Boolean> awaitChangesAndTime(long deadline) {
        return writer.awaitChanges(deadline)
                .thenCombine(writer.await(() -> knowsTime(polledAt.get()), deadline), Boolean::logicalAnd);
    }

    /**
     * A query with a free name, no lookup and no source depends on no earlier change, so it is spared one of three round trips. A rival of that name
     * can then only be on its way from the other hub, and both are kept.
     */
    private boolean mayAddAtOnce(QueryRequest request, Now now) {
        return !catalogStore.byName().containsKey(request.name())
                && lookupsOf(request.cut()).findAny().isEmpty()
                && !request.parts().isEmpty()
                && writer.isInStep(now)
                && knowsTime(now);
    }

    /** This machine's clock alone must not choose a query's first window. */
    private boolean knowsTime(Now now) {
        return links.sites().time().hasSecondClock(now);
    }

    private static Stream<Long> lookupsOf(Optional<StoredQueryDecomposition> cut) {
        return cut.stream().flatMap(it -> it.lookups().stream());
    }

    /** A query cannot be answered without its lookups, whose uploads may have got only a 503. */
    private List<QueryDefinition> withItsLookups(QueryDefinition query) {
        Stream<QueryDefinition> pieces = lookupsOf(query.cut())
                .flatMap(id -> writer.lookups().whole(id).stream())
                .flatMap(upload -> upload.pieces().stream());
        return Stream.concat(Stream.of(query), pieces).toList();
    }

    private CompletableFuture<RegistrationResult> registerAsKnown(
            QueryRequest request, Runnable requireRoom, long deadline) {
        QueryDefinition wanted = draft(request);
        QueryDefinition holder = catalogStore.byName().getOrDefault(request.name(), wanted);
        boolean isNew = holder == wanted;
        if (!isNew
                && !(request.repeats(holder)
                        && reachesBack(catalogStore.histories().of(holder.queryId()), request))) {
            return completedFuture(new NameTaken(writer.describer().describe(request.name(), holder)));
        }
        return (isNew ? tryAdd(wanted, requireRoom) : Optional.<RegistrationResult>empty())
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> confirm(holder, isNew, deadline));
    }

    /** A repeated request waits for the proposal that the first has made. */
    private CompletableFuture<RegistrationResult> replace(QueryRequest request, QueryHistory history, long deadline) {
        if (!reachesBack(history, request)) {
            return completedFuture(new NameTaken(writer.describer().describe(request.name(), history.newest())));
        }
        QueryDefinition latest = history.entries().getLast();
        QueryDefinition wanted = draftReplacement(request, history);
        boolean isRepeat = request.repeats(latest) && latest.cut().equals(wanted.cut());
        if (!isRepeat && replacements.hasOutcomeFrom(history, wanted.windows().first())) {
            return completedFuture(new Unconfirmed()); // The hub's time is behind the sites'.
        }
        if (!isRepeat && tryAdd(wanted, () -> {}).orElse(null) instanceof RegistrationResult refusal) {
            return completedFuture(refusal);
        }
        long id = isRepeat ? latest.id() : wanted.id();
        return writer.await(() -> !replacements.isProposed(id), deadline)
                .thenCompose(isDecided ->
                        isDecided && catalogStore.catalog().find(id).orElse(null) instanceof QueryDefinition confirmed
                                ? confirm(confirmed, false, deadline)
                                : completedFuture(new Unconfirmed()));
    }

    /** Returns the refusal, if there is one. */
    private Optional<RegistrationResult> tryAdd(QueryDefinition wanted, Runnable requireRoom) {
        if (QueryDefinitionFormat.needsQueryOptions(wanted) && !writer.isOn(Feature.QUERY_OPTIONS)) {
            return Optional.of(new RegistrationResult.UpgradeUnconfirmed());
        }
        requireRoom.run();
        List<Long> inUse = catalogStore.histories().of(wanted.queryId()).periods().stream()
                .filter(period -> !period.isReplaced())
                .flatMap(period -> lookupsOf(period.definition().cut()))
                .toList();
        if (!lookupsOf(wanted.cut()).allMatch(id -> writer.lookups().isCurrent(id) || inUse.contains(id))) {
            // A lookup has been replaced since the query was cut, and its old version may be cleared away.
            return Optional.of(new Unconfirmed());
        }
        return writer.tryAdd(wanted).map(RegistrationResult.CatalogFull::new);
    }

    /** Meanwhile the query may be deleted, or an older one may arrive and take the name. */
    private CompletableFuture<RegistrationResult> confirm(QueryDefinition holder, boolean isNew, long deadline) {
        return writer.awaitStored(withItsLookups(holder), deadline)
                .thenApply(stored -> catalogStore
                        .names()
                        .nameOf(holder)
                        .filter(_ -> stored
                                && catalogStore.catalog().find(holder.id()).isPresent())
                        .<RegistrationResult>map(
                                name -> new Registered(writer.describer().describe(name, holder), isNew))
                        .orElseGet(Unconfirmed::new));
    }

    /**
     * A query's time is not counted twice if its new windows begin where one of its old ones would. A rule does not wait for that, since its
     * present window may last a day.
     */
    private QueryDefinition draftReplacement(QueryRequest request, QueryHistory history) {
        QueryDefinition latest = history.entries().getLast();
        long time = Math.max(writer.time(), history.from());
        long from = request.alert().isPresent()
                ? Math.ceilDiv(time, request.slideMillis()) * request.slideMillis()
                : history.nextSharedStart(time, request.slideMillis());
        boolean isEdit = !request.repeats(latest);
        return draft(
                request,
                history.first().name(),
                latest.owner(),
                from,
                Math.max(writer.time(), latest.createdAt() + 1),
                Optional.of(replacements.propose(history, from, isEdit)));
    }

    /** The definition that the request would become now. */
    private QueryDefinition draft(QueryRequest request) {
        long slide = request.slideMillis();
        long next = Math.ceilDiv(writer.time(), slide) * slide;
        // A sliding rule is judged on the oldest of its open windows, so it needs all that have begun.
        long latest = request.alert().isPresent() && slide < request.windowMillis()
                ? Math.floorDiv(writer.time(), slide) * slide + slide - request.windowMillis()
                : next;
        long from = Math.min(latest, Math.floorDiv(request.since().orElse(latest), slide) * slide);
        long createdAt = catalogStore.names().timeOfNextChange(request.name(), writer.time());
        return draft(request, request.name(), request.owner(), from, createdAt, Optional.empty());
    }

    private QueryDefinition draft(
            QueryRequest request,
            String name,
            String owner,
            long from,
            long createdAt,
            Optional<Replacement> replacement) {
        long slide = request.slideMillis();
        return new QueryDefinition(
                writer.nextId(),
                name,
                request.sql(),
                new WindowSeries(request.windowMillis(), slide, from),
                request.refreshMillis(),
                request.bounded(),
                owner,
                createdAt,
                catalogStore.names().deletionsOf(request.name()),
                QueryDefinition.NEVER,
                request.alert(),
                request.cut(),
                Optional.empty(),
                request.windowMillis() / slide >= SlidingPanePolicy.FEWEST,
                request.options(),
                Optional.empty(),
                replacement);
    }

    /** Whether the query has the windows that the request's {@code since} asks for. No replacement adds earlier ones. */
    private static boolean reachesBack(QueryHistory history, QueryRequest request) {
        return request.since().stream().allMatch(since -> history.from() <= since);
    }
}
