package skycube.app.hub;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.app.http.Problem;
import skycube.hub.model.LookupIndex;
import skycube.hub.model.LookupUpload;
import skycube.hub.model.QueryRequest;
import skycube.outer.ReaderScope;
import skycube.outer.UnansweredException;
import skycube.outer.hub.QueryDependencies;
import skycube.sql.SqlException;
import skycube.wire.QueryDefinition;

/**
 * Replaces each query with {@code "lookups": "latest"} when one of its lookups has a new version. The hub that takes the upload does that at
 * once. Either hub makes up for one that has failed to.
 */
final class LatestLookupRenewer {
    private static final Logger LOG = LoggerFactory.getLogger(LatestLookupRenewer.class);
    private static final long CHECK_SECONDS = 5;

    /** What decides whether a query can be renewed: the ids of the lookups' uploads, and of the definitions that read its answers. */
    private record Attempt(List<Long> uploads, List<Long> readers) {}

    private final HubCaller hubCaller;
    private final QueryHandlers queries;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("latest-lookups").daemon().factory());

    /** By the id of each definition that does not fit the new version, or whose readers would not, the attempt that showed it. */
    private final Map<Long, Attempt> refused = new ConcurrentHashMap<>();

    private Set<Long> wereOutdated = Set.of();

    private LatestLookupRenewer(HubCaller hubCaller, QueryHandlers queries) {
        this.hubCaller = hubCaller;
        this.queries = queries;
    }

    static LatestLookupRenewer start(HubCaller hubCaller, QueryHandlers queries) {
        var renewer = new LatestLookupRenewer(hubCaller, queries);
        var _ = renewer.thread.scheduleWithFixedDelay(
                () -> renewer.renew(renewer.wereOutdated::contains), CHECK_SECONDS, CHECK_SECONDS, TimeUnit.SECONDS);
        return renewer;
    }

    /** It waits for a few seconds at most, and the work then goes on. */
    void renewNow() throws InterruptedException {
        try {
            thread.submit(() -> renew(_ -> true)).get(CHECK_SECONDS, TimeUnit.SECONDS);
        } catch (ExecutionException | TimeoutException e) {
            LOG.debug("Some queries get a lookup's new version later", e);
        }
    }

    private void renew(Predicate<Long> isDue) {
        LookupIndex lookups = hubCaller.hub().lookups();
        List<Map.Entry<String, QueryDefinition>> outdated = hubCaller.hub().definitions().entrySet().stream()
                .filter(query -> query.getValue().options().followsLookups() && lookups.hasOutdated(query.getValue()))
                .toList();
        Set<Long> ids = outdated.stream().map(query -> query.getValue().id()).collect(Collectors.toSet());
        refused.keySet().retainAll(ids);
        var replies = new ArrayList<CompletableFuture<?>>();
        for (var query : outdated) {
            long id = query.getValue().id();
            Attempt attempt = attemptOn(query.getValue(), lookups);
            if (isDue.test(id) && !attempt.equals(refused.get(id))) {
                replies.add(replace(query.getKey(), query.getValue()).exceptionally(failure -> {
                    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
                    if (isRefusal(cause)) {
                        refused.put(id, attempt);
                    }
                    LOG.warn(
                            "The query {} keeps the old version of a lookup: {}",
                            query.getKey(),
                            String.valueOf(cause));
                    return null;
                }));
            }
        }
        wereOutdated = ids;
        replies.forEach(CompletableFuture::join);
    }

    private Attempt attemptOn(QueryDefinition query, LookupIndex lookups) {
        return new Attempt(
                lookups.current().stream().map(LookupUpload::id).toList(),
                hubCaller
                        .hub()
                        .histories()
                        .readersOf(query.queryId())
                        .map(QueryDefinition::id)
                        .toList());
    }

    private static boolean isRefusal(@Nullable Throwable failure) {
        return failure instanceof SqlException
                || (failure instanceof Problem problem && problem.status() == 400)
                || (failure instanceof UnansweredException e && e.reason() == UnansweredException.Reason.CONFLICT);
    }

    /** It replaces nothing if somebody has edited the query meanwhile. */
    private CompletableFuture<?> replace(String name, QueryDefinition query) {
        try {
            QueryRequest same = QueryRequest.repeating(name, query);
            QueryRequest request = same.withCut(
                    queries.prepare(same, ReaderScope.EVERYTHING, true).stored());
            return new QueryDependencies(hubCaller, queries.standing()).renew(request, query);
        } catch (RuntimeException | InterruptedException e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
