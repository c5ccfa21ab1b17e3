package skycube.outer.hub;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.Hub;
import skycube.hub.model.Answer;
import skycube.outer.UnansweredException;
import skycube.wire.QueryDefinition;

/** Answers a rule for a window that its definition does not have. Its stored parts go to the sites as one-time questions, which wait for no missing site. */
public final class OtherWindowAsker {
    private static final long TIMEOUT_MILLIS = 20_000;

    private final HubThreadCaller hub;
    private final StandingAnswerService standing;
    private final OuterEvaluator evaluator;

    OtherWindowAsker(HubThreadCaller hub, StandingAnswerService standing, OuterEvaluator evaluator) {
        this.hub = hub;
        this.standing = standing;
        this.evaluator = evaluator;
    }

    /** For a query without outer SQL. It is for the hub's thread. */
    public static CompletableFuture<Answer> askSites(Hub it, QueryDefinition query, Span window, Now now) {
        return partsOf(it, query, window, now).thenApply(List::getFirst);
    }

    /** It is for the hub's thread. */
    public CompletableFuture<Answer> ask(Hub it, QueryDefinition query, Span window, Now now) {
        if (!query.hasOuterSql()) {
            return askSites(it, query, window, now);
        }
        var reply = new CompletableFuture<Answer>();
        hub.start(() -> {
            try {
                Answer answer = answer(query, window);
                SiteScopes scopes = standing.siteScopes();
                reply.complete(scopes.mayNameOtherSites(query) ? scopes.narrowed(answer, query, it) : answer);
            } catch (InterruptedException | RuntimeException e) {
                reply.completeExceptionally(e);
            }
        });
        return reply;
    }

    private Answer answer(QueryDefinition query, Span window) throws InterruptedException {
        if (query.isDerived()) {
            return standing.derived().ofOtherWindow(query, window);
        }
        List<Answer> parts = hub.await(TIMEOUT_MILLIS, (it, now) -> partsOf(it, query, window, now));
        return evaluator.answer(standing.compile(query), parts).answer();
    }

    private static CompletableFuture<List<Answer>> partsOf(Hub it, QueryDefinition query, Span window, Now now) {
        return HubThreadCaller.all(query.parts().stream()
                .map(part -> it.lookBack(part.sql(), window, query.owner(), TIMEOUT_MILLIS, false, () -> false, now)
                        .thenApply(UnansweredException::require))
                .toList());
    }
}
