package skycube.lab.sim.year;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import skycube.app.site.LocalQueryTotals;
import skycube.cube.PartialTotals;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.cube.WindowSeries;
import skycube.cube.aggregate.ViewLocationSpecializer;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.DeletionResult;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.RegistrationResult;
import skycube.lab.sim.world.FileBackedSite;
import skycube.lab.sim.world.SimulatedHub;
import skycube.site.RetentionHorizon;
import skycube.sql.Plan;

/** Adds and deletes standing queries, reads their finals and asks one-shot questions. It checks every answer. */
final class CheckingQueryClients {
    private static final long HOUR_MILLIS = RetentionHorizon.HOUR_MILLIS;
    private static final long TIMEOUT_MILLIS = 60_000;

    /** A standing query, and its windows that have not been checked yet. */
    private static final class Reading {
        final String name;
        final DomainTotalsQuery select;
        WindowSeries unchecked;

        Reading(String name, DomainTotalsQuery select, WindowSeries unchecked) {
            this.name = name;
            this.select = select;
            this.unchecked = unchecked;
        }
    }

    private record Asked(DomainTotalsQuery select, Span span, CompletableFuture<AnswerReply> reply) {}

    private final Cluster cluster;
    private final Traffic traffic;
    private final SplittableRandom random = new SplittableRandom(3);
    private final List<Reading> lasting = new ArrayList<>();
    private final List<Reading> temporary = new ArrayList<>();
    private int added;
    private long finalsChecked;
    private long questionsChecked;

    CheckingQueryClients(Cluster cluster, Traffic traffic) {
        this.cluster = cluster;
        this.traffic = traffic;
    }

    /** These stand for the whole run. The dashboards' questions share the first one's view. */
    void addLastingQueries() {
        lasting.add(add("hourly", new DomainTotalsQuery(503, 0), HOUR_MILLIS, HOUR_MILLIS));
        lasting.add(add("top", new DomainTotalsQuery(404, 5), HOUR_MILLIS, HOUR_MILLIS));
        lasting.add(add("sliding", new DomainTotalsQuery(500, 0), 6 * HOUR_MILLIS, 2 * HOUR_MILLIS));
    }

    /** Each has a name and a view that were never used before. */
    void addTemporaryQueries(int count) {
        for (int query = 0; query < count; query++) {
            added++;
            temporary.add(add(
                    "q" + added,
                    new DomainTotalsQuery(1_000 + added, added % 2 * 3),
                    Span.SLICE_MILLIS,
                    Span.SLICE_MILLIS));
        }
    }

    void deleteTemporaryQueries() {
        for (Reading query : temporary) {
            SimulatedHub hub = anyHub();
            var outcome = cluster.await(
                    "a deletion",
                    cluster.serving(hub)
                            .delete(
                                    query.name,
                                    OptionalLong.empty(),
                                    hub.machine().now()));
            if (outcome != DeletionResult.DELETED) {
                throw new CheckFailedException("the deletion of " + query.name + " is " + outcome);
            }
        }
        temporary.clear();
    }

    /** Waits for the final of every window that ends by that time, at both hubs. */
    void checkFinals(long endedBy) {
        for (Reading query : Stream.concat(lasting.stream(), temporary.stream()).toList()) {
            for (Span window = first(query.unchecked); window.end() <= endedBy; window = first(query.unchecked)) {
                for (SimulatedHub hub : cluster.hubs()) {
                    checkFinal(query, window, hub);
                }
                query.unchecked = query.unchecked.endingAfter(window.end());
            }
        }
    }

    /** The final of an hour that both hubs must still keep, even one whose disk was replaced since. */
    void checkOldFinal(long time) {
        long start = Math.floorDiv(traffic.firstTimeFrom(time), HOUR_MILLIS) * HOUR_MILLIS;
        cluster.hubs().forEach(hub -> checkFinal(lasting.getFirst(), new Span(start, start + HOUR_MILLIS), hub));
    }

    /** Asks that many questions at once, each about another span within the given one. */
    void askAsDashboards(int count, Span within) {
        var asked = new ArrayList<Asked>();
        for (int question = 0; question < count; question++) {
            var span = new Span(Span.sliceOf(random.nextLong(within.start(), within.end())), within.end());
            asked.add(ask(anyHub(), new DomainTotalsQuery(question % 4 == 3 ? 200 : 503, question % 2 * 5), span));
        }
        asked.forEach(this::check);
    }

    void checkAtHub(SimulatedHub hub, DomainTotalsQuery select, Span span) {
        check(ask(hub, select, span));
    }

    void checkAtSite(FileBackedSite site, DomainTotalsQuery select, Span span) {
        Plan plan = Plan.compile(Schema.CDN, select.sql());
        SiteLocation place = site.entry().place();
        PartialTotals totals = cluster.await(
                "a site's answer",
                site.cube()
                        .look(ViewLocationSpecializer.bind(plan.view(), place), span)
                        .load());
        select.check(
                new LocalQueryTotals(plan, place, totals).evaluate(), traffic.in(span), span + " at " + place.site());
    }

    String summary() {
        return "%,d queries added and deleted; %,d finals and %,d one-shot answers were right"
                .formatted(added, finalsChecked, questionsChecked);
    }

    private Reading add(String name, DomainTotalsQuery select, long windowMillis, long slideMillis) {
        SimulatedHub hub = anyHub();
        var request = new QueryRequest(
                name, select.sql(), windowMillis, slideMillis, Span.SLICE_MILLIS, false, OptionalLong.empty(), "");
        var outcome = cluster.await(
                "a new query",
                cluster.serving(hub).register(request, hub.machine().now()));
        if (!(outcome instanceof RegistrationResult.Registered registered)) {
            throw new CheckFailedException("the query " + name + " is " + outcome);
        }
        return new Reading(name, select, registered.query().definition().windows());
    }

    private void checkFinal(Reading query, Span window, SimulatedHub hub) {
        String where = "%s over %s at %s".formatted(query.name, window, hub.name());
        cluster.runUntil(
                "the final of " + where, () -> readFinal(query, window, hub).isPresent());
        query.select.check(readFinal(query, window, hub).orElseThrow().rows(), traffic.in(window), where);
        finalsChecked++;
    }

    private Optional<Answer> readFinal(Reading query, Span window, SimulatedHub hub) {
        return finalIn(cluster.await(
                "an answer",
                cluster.serving(hub)
                        .answer(query.name, window.start(), null, hub.machine().now())));
    }

    private Asked ask(SimulatedHub hub, DomainTotalsQuery select, Span span) {
        return new Asked(
                select,
                span,
                cluster.serving(hub)
                        .lookBack(
                                select.sql(),
                                span,
                                TIMEOUT_MILLIS,
                                hub.machine().now()));
    }

    private void check(Asked asked) {
        String where = "a hub's answer about " + asked.span;
        AnswerReply reply = cluster.await(where, asked.reply);
        Answer answer = finalIn(reply).orElseThrow(() -> new CheckFailedException(where + " is not final: " + reply));
        asked.select.check(answer.rows(), traffic.in(asked.span), where);
        questionsChecked++;
    }

    private SimulatedHub anyHub() {
        return cluster.hubs().get(random.nextInt(2));
    }

    private static Optional<Answer> finalIn(AnswerReply lookup) {
        return lookup instanceof AnswerReply.Found(Answer answer) && answer.isFinal()
                ? Optional.of(answer)
                : Optional.empty();
    }

    private static Span first(WindowSeries windows) {
        return windows.window(windows.first());
    }
}
