package skycube.app.hub;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.app.http.Problem;
import skycube.hub.model.LookupIndex;
import skycube.hub.model.QueryRequest;
import skycube.outer.ReaderScope;
import skycube.sql.SqlException;
import skycube.wire.QueryDefinition;

/**
 * Replaces each query with {@code "lookups": "latest"} when one of its lookups has a new version. The hub that takes the upload does that at
 * once. Either hub makes up for one that has failed to.
 */
final class LatestLookupRenewer {
    private static final Logger LOG = LoggerFactory.getLogger(LatestLookupRenewer.class);
    private static final long CHECK_SECONDS = 5;

    private final HubCaller hubCaller;
    private final QueryHandlers queries;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("latest-lookups").daemon().factory());

    /** By the id of each definition that does not fit the new version, the lookups with which that was tried. */
    private final Cache<Long, LookupIndex> refused =
            Caffeine.newBuilder().weakValues().build();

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
                .filter(query ->
                        !lookups.equals(refused.getIfPresent(query.getValue().id())))
                .toList();
        var replies = new ArrayList<CompletableFuture<?>>();
        for (var query : outdated) {
            try {
                if (isDue.test(query.getValue().id())) {
                    replies.add(replace(query.getKey(), query.getValue()));
                }
            } catch (RuntimeException | InterruptedException e) {
                if (e instanceof SqlException || (e instanceof Problem problem && problem.status() == 400)) {
                    refused.put(query.getValue().id(), lookups);
                }
                LOG.warn("The query {} keeps the old version of a lookup: {}", query.getKey(), e.getMessage());
            }
        }
        wereOutdated = outdated.stream().map(query -> query.getValue().id()).collect(Collectors.toSet());
        replies.forEach(reply -> reply.exceptionally(_ -> null).join());
    }

    /** It replaces nothing if somebody has edited the query meanwhile. */
    private CompletableFuture<?> replace(String name, QueryDefinition query) throws InterruptedException {
        QueryRequest same = QueryRequest.repeating(name, query);
        QueryRequest request =
                same.withCut(queries.prepare(same, ReaderScope.EVERYTHING, true).stored());
        return hubCaller.ask((hub, now) -> hub.renew(request, query, now));
    }
}
