package skycube.hub.catalog;

import static skycube.hub.catalog.CatalogWriter.CONFIRM_MILLIS;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skycube.cube.Now;
import skycube.cube.WindowSeries;
import skycube.hub.links.LinkComponents;
import skycube.hub.model.LookupUpload;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.RegistrationResult;
import skycube.hub.model.RegistrationResult.NameTaken;
import skycube.hub.model.RegistrationResult.Registered;
import skycube.hub.model.RegistrationResult.Unconfirmed;
import skycube.hub.model.SlidingPanePolicy;
import skycube.sql.Plan;
import skycube.wire.QueryDefinition;
import skycube.wire.StoredQueryDecomposition;

/** Adds standing queries. A request that repeats the query which has its name succeeds too, and adds nothing. */
public final class QueryRegistrar {
    private final CatalogWriter writer;
    private final LookupUploader uploader;
    private final HubCatalogStore catalogStore;
    private final LinkComponents links;
    private final Supplier<Now> polledAt;

    public QueryRegistrar(
            CatalogWriter writer,
            LookupUploader uploader,
            HubCatalogStore catalogStore,
            LinkComponents links,
            Supplier<Now> polledAt) {
        this.writer = writer;
        this.uploader = uploader;
        this.catalogStore = catalogStore;
        this.links = links;
        this.polledAt = polledAt;
    }

    /** Says why the catalog would have no room for the request if its name were free. Empty if it would have room. */
    public Optional<String> lackOfRoom(QueryRequest request) {
        return writer.lackOfRoom(draft(request));
    }

    public CompletableFuture<RegistrationResult> register(QueryRequest request, Now now) {
        request.parts()
                .forEach(sql -> Plan.compileStanding(links.sites().fleet().schema(), sql));
        // A query keeps its lookups' versions for good, so this hub must not have missed an upload.
        return uploadsOf(request.cut())
                .map(upload -> uploader.awaitUploadsAfter(upload, CONFIRM_MILLIS, now))
                .reduce((one, other) -> one.thenCombine(other, Boolean::logicalAnd))
                .map(inquiry -> inquiry.thenCompose(isCurrent -> isCurrent
                        ? registerOnceTimeIsKnown(request, polledAt.get())
                        : CompletableFuture.completedFuture(new Unconfirmed())))
                .orElseGet(() -> registerOnceTimeIsKnown(request, now));
    }

    private Stream<LookupUpload> uploadsOf(Optional<StoredQueryDecomposition> cut) {
        return cut.stream().flatMap(it -> it.lookups().stream()).flatMap(id -> writer.lookups().whole(id).stream());
    }

    /** A query cannot be answered without its lookups, whose uploads may have got only a 503. */
    private boolean isStoredElsewhere(QueryDefinition query) {
        return Stream.concat(
                        Stream.of(query), uploadsOf(query.cut()).flatMap(upload -> upload.pieces().reversed().stream()))
                .allMatch(writer.upToDateCheck()::isStoredElsewhere);
    }

    private CompletableFuture<RegistrationResult> registerOnceTimeIsKnown(QueryRequest request, Now now) {
        if (links.sites().time().hasSecondClock(now) || catalogStore.byName().containsKey(request.name())) {
            // The query that has the name may just have been deleted at the other hub.
            return register(request, CONFIRM_MILLIS, now)
                    .thenCompose(outcome -> outcome instanceof NameTaken
                            ? writer.awaitChanges(now)
                                    .thenCompose(_ -> register(request, CONFIRM_MILLIS, polledAt.get()))
                            : CompletableFuture.completedFuture(outcome));
        }
        // This machine's clock alone must not choose the first window, and a hub that hears nobody could confirm
        // nothing.
        return writer.await(() -> links.sites().time().hasSecondClock(polledAt.get()), CONFIRM_MILLIS, now)
                .thenCompose(isHeard -> isHeard
                        ? register(request, CONFIRM_MILLIS - polledAt.get().since(now.elapsed()), polledAt.get())
                        : CompletableFuture.completedFuture(new Unconfirmed()));
    }

    private CompletableFuture<RegistrationResult> register(QueryRequest request, long confirmMillis, Now now) {
        QueryDefinition wanted = draft(request);
        QueryDefinition holder = catalogStore.byName().getOrDefault(request.name(), wanted);
        boolean isNew = holder == wanted;
        if (!isSame(holder, wanted, request.since().isPresent())) {
            return CompletableFuture.completedFuture(
                    new NameTaken(writer.describer().describe(request.name(), holder)));
        }
        if (isNew
                && !wanted.cut().stream()
                        .flatMap(cut -> cut.lookups().stream())
                        .allMatch(writer.lookups()::isCurrent)) {
            // A lookup has been replaced since the query was cut, and its old version may be cleared away.
            return CompletableFuture.completedFuture(new RegistrationResult.Unconfirmed());
        }
        if (isNew && writer.tryAdd(wanted).orElse(null) instanceof String refusal) {
            return CompletableFuture.completedFuture(new RegistrationResult.CatalogFull(refusal));
        }
        // The second machine may know more than this hub did: that the holder is deleted, or that an older one has the
        // name.
        BooleanSupplier knowsDeletions =
                isNew ? () -> true : writer.upToDateCheck().inquireAfter(holder.createdAt(), now);
        return writer.await(() -> knowsDeletions.getAsBoolean() && isStoredElsewhere(holder), confirmMillis, now)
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
                request.windowMillis() / slide >= SlidingPanePolicy.FEWEST);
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
