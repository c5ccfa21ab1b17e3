package skycube.hub.catalog;

import static skycube.hub.catalog.CatalogWriter.CONFIRM_MILLIS;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skycube.cube.Now;
import skycube.cube.WindowSeries;
import skycube.hub.links.LinkComponents;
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
import skycube.wire.StoredQueryDecomposition;

/** Adds standing queries. A request that repeats the query which has its name succeeds too, and adds nothing. */
public final class QueryRegistrar {
    private final CatalogWriter writer;
    private final HubCatalogStore catalogStore;
    private final LinkComponents links;
    private final Supplier<Now> polledAt;

    public QueryRegistrar(
            CatalogWriter writer, HubCatalogStore catalogStore, LinkComponents links, Supplier<Now> polledAt) {
        this.writer = writer;
        this.catalogStore = catalogStore;
        this.links = links;
        this.polledAt = polledAt;
    }

    /** Says why the catalog would have no room for the request if its name were free. Empty if it would have room. */
    public Optional<String> lackOfRoom(QueryRequest request) {
        return writer.lackOfRoom(draft(request));
    }

    /** @param requireRoom is run just before a new query is added, and throws if the client may add no more */
    public CompletableFuture<RegistrationResult> register(QueryRequest request, Runnable requireRoom, Now now) {
        request.parts()
                .forEach(sql -> Plan.compileStanding(links.sites().fleet().schema(), sql));
        long deadline = now.elapsed() + CONFIRM_MILLIS;
        if (mayAddAtOnce(request, now)) {
            return registerAsKnown(request, requireRoom, deadline);
        }
        return writer.awaitChanges(deadline)
                .thenCombine(writer.await(() -> knowsTime(polledAt.get()), deadline), Boolean::logicalAnd)
                .thenCompose(isCurrent -> isCurrent
                        ? registerAsKnown(request, requireRoom, deadline)
                        : CompletableFuture.completedFuture(new Unconfirmed()));
    }

    /**
     * A query with a free name and no lookup depends on no earlier change, so it is spared one of three round trips. A rival of that name
     * can then only be on its way from the other hub, and both are kept.
     */
    private boolean mayAddAtOnce(QueryRequest request, Now now) {
        return !catalogStore.byName().containsKey(request.name())
                && lookupsOf(request.cut()).findAny().isEmpty()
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
        if (!isSame(holder, wanted, request.since().isPresent())) {
            return CompletableFuture.completedFuture(
                    new NameTaken(writer.describer().describe(request.name(), holder)));
        }
        if (QueryDefinitionFormat.needsQueryOptions(wanted)
                && !Feature.QUERY_OPTIONS.isOnIn(links.sites().fleet())) {
            return CompletableFuture.completedFuture(new RegistrationResult.UpgradeUnconfirmed());
        }
        if (isNew) {
            requireRoom.run();
        }
        if (isNew && !lookupsOf(wanted.cut()).allMatch(writer.lookups()::isCurrent)) {
            // A lookup has been replaced since the query was cut, and its old version may be cleared away.
            return CompletableFuture.completedFuture(new RegistrationResult.Unconfirmed());
        }
        if (isNew && writer.tryAdd(wanted).orElse(null) instanceof String refusal) {
            return CompletableFuture.completedFuture(new RegistrationResult.CatalogFull(refusal));
        }
        // Meanwhile the holder may be deleted, or an older query may arrive and take the name.
        return writer.awaitStored(withItsLookups(holder), deadline)
                .thenApply(stored -> catalogStore
                        .names()
                        .nameOf(holder)
                        .filter(_ -> stored)
                        .<RegistrationResult>map(
                                name -> new Registered(writer.describer().describe(name, holder), isNew))
                        .orElseGet(Unconfirmed::new));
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
        return new QueryDefinition(
                writer.nextId(),
                request.name(),
                request.sql(),
                new WindowSeries(request.windowMillis(), slide, from),
                request.refreshMillis(),
                request.bounded(),
                request.owner(),
                catalogStore.names().timeOfNextChange(request.name(), writer.time()),
                catalogStore.names().deletionsOf(request.name()),
                QueryDefinition.NEVER,
                request.alert(),
                request.cut(),
                Optional.empty(),
                request.windowMillis() / slide >= SlidingPanePolicy.FEWEST,
                request.options(),
                Optional.empty());
    }

    private static boolean isSame(QueryDefinition held, QueryDefinition wanted, boolean sinceCounts) {
        return held.sql().equals(wanted.sql())
                && held.windows().length() == wanted.windows().length()
                && held.windows().slide() == wanted.windows().slide()
                && (!sinceCounts || held.windows().first() <= wanted.windows().first())
                && held.refreshMillis() == wanted.refreshMillis()
                && held.bounded() == wanted.bounded()
                && held.options().equals(wanted.options())
                && held.alert().equals(wanted.alert());
    }
}
