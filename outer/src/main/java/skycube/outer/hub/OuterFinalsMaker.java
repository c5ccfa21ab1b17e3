package skycube.outer.hub;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Span;
import skycube.hub.answers.stored.DerivedResultStore;
import skycube.hub.model.Answer;
import skycube.hub.model.DefinitionPeriod;
import skycube.hub.model.FailureBoundary.Kind;
import skycube.hub.model.QueryHistories;
import skycube.hub.model.SlidingPanePolicy;
import skycube.wire.QueryDefinition;

/**
 * Runs the outer SQL of each window whose parts have become final, so that its answer is stored before anybody reads it. It has one
 * thread, and so uses one child however many queries there are. A window that it misses is made by its first reader. Queries over answers have the {@link ReaderFinalsMaker}.
 */
public final class OuterFinalsMaker {
    private static final Logger LOG = LoggerFactory.getLogger(OuterFinalsMaker.class);

    /** Ten minutes of the finals of 10,000 queries. Beyond that, the oldest are left to their readers. */
    private static final int MAX_WAITING = 100_000;

    /** Finals are taken in batches, so that a changing catalog is indexed once a second at most. */
    private static final long GATHER_MILLIS = 1_000;

    private record NewFinal(long plan, Span window) {}

    private final BlockingDeque<NewFinal> waiting = new LinkedBlockingDeque<>(MAX_WAITING);
    private final HubThreadCaller hub;
    private final StandingAnswerService standing;
    private final DerivedResultStore finals;
    private final Supplier<QueryHistories> catalog;
    private QueryHistories indexed = QueryHistories.EMPTY;
    private Map<Long, List<CompiledQuery>> byPlan = Map.of();

    private OuterFinalsMaker(
            HubThreadCaller hub,
            StandingAnswerService standing,
            DerivedResultStore finals,
            Supplier<QueryHistories> catalog) {
        this.hub = hub;
        this.standing = standing;
        this.finals = finals;
        this.catalog = catalog;
    }

    /** @param catalog it gives the same object until the standing queries change */
    public static void start(
            HubThreadCaller hub,
            StandingAnswerService standing,
            DerivedResultStore finals,
            Supplier<QueryHistories> catalog) {
        var maker = new OuterFinalsMaker(hub, standing, finals, catalog);
        finals.onNewFinal((window, plan) -> maker.add(new NewFinal(plan, window)));
        Thread.ofPlatform().name("outer-finals").daemon().start(maker::work);
    }

    private void add(NewFinal next) {
        while (!waiting.offerLast(next)) {
            waiting.pollFirst();
        }
    }

    private void work() {
        try {
            while (true) {
                var batch = new ArrayList<>(List.of(waiting.take()));
                waiting.drainTo(batch);
                updateIndex();
                for (NewFinal next : batch) {
                    for (CompiledQuery query : byPlan.getOrDefault(next.plan, List.of())) {
                        make(query, next.window);
                    }
                }
                Thread.sleep(GATHER_MILLIS);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void make(CompiledQuery query, Span window) throws InterruptedException {
        try {
            List<Answer> parts = query.plans().stream()
                    .flatMap(plan ->
                            finals.finalOf(SlidingPanePolicy.planFor(query.definition(), plan), window).stream())
                    .toList();
            if (indexed.of(query.definition().queryId())
                                    .definitionAt(window.start())
                                    .id()
                            == query.definition().id()
                    && query.definition().windows().has(window)
                    && parts.size() == query.plans().size()) {
                // Only the hub's own thread can say which sites are written off, and several parts must agree on that.
                var _ = parts.size() == 1
                        ? standing.whole(query.definition(), parts)
                        : standing.read(_ -> query.definition(), window.start(), null);
            }
        } catch (RuntimeException | StackOverflowError e) {
            hub.reportIfUnexpected(Kind.BACKGROUND_TASK, query.definition().name(), e);
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private void updateIndex() {
        QueryHistories present = catalog.get();
        if (present != indexed) {
            indexed = present;
            byPlan = new HashMap<>();
            present.periods()
                    .filter(period -> !period.isSettled())
                    .map(DefinitionPeriod::definition)
                    .filter(query -> query.hasOuterSql() && !query.isDerived())
                    .forEach(this::index);
        }
    }

    private void index(QueryDefinition definition) {
        try {
            CompiledQuery query = standing.compile(definition);
            query.plans().stream()
                    .map(plan -> SlidingPanePolicy.planFor(definition, plan).fingerprint())
                    .distinct()
                    .forEach(plan ->
                            byPlan.computeIfAbsent(plan, _ -> new ArrayList<>()).add(query));
        } catch (RuntimeException | StackOverflowError e) {
            LOG.debug("{} cannot be compiled, so the hub has suspended it", definition.name(), e);
        }
    }
}
