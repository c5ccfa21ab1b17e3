package skycube.outer.hub;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.duckdb.DuckDbException;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.RegistrationResult;
import skycube.outer.Quota;
import skycube.outer.ReaderScope;
import skycube.outer.UnansweredException;
import skycube.outer.cut.TableName;
import skycube.outer.hub.StandingAnswerService.Prepared;
import skycube.sql.RowLevelAccessFilter;
import skycube.sql.SqlException;
import skycube.wire.QueryDefinition;
import skycube.wire.StoredQueryDecomposition;

/**
 * Cuts each query of an earlier release again, and replaces it from its next window if the cut differs. So every mend of the cutter reaches the
 * stored queries, and both hubs change over at one window (journal/decisions/cutting-stored-queries-again.md). One thread at a time may call it.
 */
public final class OldCutRenewer {
    private static final Logger LOG = LoggerFactory.getLogger(OldCutRenewer.class);

    private final HubThreadCaller hub;
    private final StandingAnswerService standing;
    private final Predicate<String> hasCondition;

    /** The ids of the definitions for which nothing is left to do. */
    private final Set<Long> settled = new HashSet<>();

    /** By a definition's id, its replacement. The hub may need several tries to take it. */
    private final Map<Long, QueryRequest> wanted = new HashMap<>();

    /** @param hasCondition whether that owner's queries read only the records that pass its token's condition */
    public OldCutRenewer(HubThreadCaller hub, StandingAnswerService standing, Predicate<String> hasCondition) {
        this.hub = hub;
        this.standing = standing;
        this.hasCondition = hasCondition;
    }

    /** Call it every few seconds, each time after the last result has completed. What cannot be done now is tried again then. */
    public CompletableFuture<?> renewAll(Map<String, QueryDefinition> queries) throws InterruptedException {
        var replies = new ArrayList<CompletableFuture<?>>();
        for (var named : queries.entrySet()) {
            QueryDefinition query = named.getValue();
            try {
                if (!settled.contains(query.id()) && !wanted.containsKey(query.id())) {
                    replacementOf(named.getKey(), query)
                            .ifPresentOrElse(request -> wanted.put(query.id(), request), () -> settled.add(query.id()));
                }
                if (wanted.get(query.id()) instanceof QueryRequest request) {
                    replies.add(replace(query, request));
                }
            } catch (DuckDbException | UnansweredException e) {
                LOG.debug("The query {} is cut again later", named.getKey(), e);
            }
        }
        return CompletableFuture.allOf(replies.toArray(CompletableFuture[]::new));
    }

    private Optional<QueryRequest> replacementOf(String name, QueryDefinition query) throws InterruptedException {
        if (!OldCutCheck.hasCutOfEarlierRelease(query)) {
            return Optional.empty();
        }
        CompiledQuery stored = standing.compile(query);
        try {
            Prepared present = standing.prepareAsIfAddedNow(query, scopeOf(stored));
            return isSame(present, stored)
                    ? Optional.empty()
                    : Optional.of(QueryRequest.repeating(name, query).withCut(present.stored()));
        } catch (SqlException e) {
            refuse(query, "this release refuses its text: " + e.getMessage());
            return Optional.empty();
        }
    }

    /** The condition is the one in the stored parts, since the token may have another by now, or be gone. */
    private ReaderScope scopeOf(CompiledQuery stored) {
        String owner = stored.definition().owner();
        return new ReaderScope(
                owner,
                stored.cut().parts().stream()
                        .findFirst()
                        .filter(_ -> hasCondition.test(owner))
                        .map(RowLevelAccessFilter::conditionIn),
                stored.cut().tables().stream().map(TableName::name).toList(),
                Quota.UNLIMITED);
    }

    /** A text that the sites' dialect has whole is beyond the cutter's faults. */
    private static boolean isSame(Prepared present, CompiledQuery stored) {
        StoredQueryDecomposition old = stored.definition().cut().orElseThrow();
        return present.stored().stream()
                .allMatch(cut -> CutQueryCodec.load(cut).equals(stored.cut())
                        && readsOf(cut).equals(readsOf(old))
                        && CutQueryCodec.loadSharedColumns(cut).equals(CutQueryCodec.loadSharedColumns(old)));
    }

    /** What the cutter has made of a query's reads of answers, without what follows from the sources' settings. */
    private static List<List<?>> readsOf(StoredQueryDecomposition cut) {
        return CutQueryCodec.loadDerived(cut).stream()
                .flatMap(derived -> derived.sources().stream()
                        .<List<?>>map(source -> List.of(
                                derived.locations(),
                                source.read(),
                                source.merges(),
                                source.groupedKeys(),
                                source.bands())))
                .toList();
    }

    private CompletableFuture<?> replace(QueryDefinition query, QueryRequest request) {
        return new QueryDependencies(hub, standing).renew(request, query).handle((result, failure) -> {
            if (result instanceof RegistrationResult.Registered) {
                LOG.info("The query {} has been cut again by this release, from its next window on", request.name());
                standing.oldCuts().setUnrenewable(query, Optional.empty());
            } else if (result instanceof RegistrationResult.CatalogFull(String detail)) {
                refuse(query, "the catalog has no room to cut it again: " + detail);
            } else if (failure instanceof CompletionException
                    && failure.getCause() instanceof UnansweredException e
                    && e.reason() == UnansweredException.Reason.CONFLICT) {
                refuse(query, "it cannot be cut again: " + e.getMessage());
            }
            return result;
        });
    }

    private void refuse(QueryDefinition query, String reason) {
        standing.oldCuts().setUnrenewable(query, Optional.of(reason));
    }
}
