package skycube.app.hub;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.app.ProcessLimits;
import skycube.app.SystemClock;
import skycube.app.answers.AnswerPages;
import skycube.app.answers.PageRequest;
import skycube.app.http.HttpCall;
import skycube.app.http.HttpLimits;
import skycube.app.http.Metrics;
import skycube.app.http.Problem;
import skycube.cube.Now;
import skycube.duckdb.SharedCapacity;
import skycube.outer.hub.ClientRevision;
import skycube.outer.hub.ReadableQueries;
import skycube.wire.QueryDefinition;

/** Serves the streams of answers, of one query or of many. */
final class StreamHandlers {
    /** Streams get half of the room for requests, so a token that has its share can still ask for something else. */
    private static final int MAX_STREAMS =
            Math.min(16_000, HttpLimits.of(ProcessLimits.current()).requests() / 2);

    /** The queries of all streams together. Each takes about a kilobyte, and a microsecond for each revision. */
    private static final int MAX_FOLLOWED = 200_000;

    /** A new follower may cost a read from the disk, so only this many join in one turn of the hub. */
    private static final int JOINING_AT_ONCE = 100;

    /** A query as a request names it: {@code NAME} or {@code NAME:ID}. */
    private record Named(String name, OptionalLong id) {
        static Named parse(String text) {
            String[] parts = text.split(":", 2);
            return new Named(parts[0], QueryHandlers.id(parts.length > 1 ? parts[1] : null));
        }
    }

    private record Wanted(QueryDefinition query, OptionalLong from, EventStream.Source source) {}

    private final HubCaller hubCaller;
    private final OuterSqlComponents sql;
    private final AnswerPages pages;
    private final SharedCapacity streams = new SharedCapacity(MAX_STREAMS);
    private final SharedCapacity followed = new SharedCapacity(MAX_FOLLOWED);
    private final LongAdder slowReaders = new LongAdder();

    StreamHandlers(HubCaller hubCaller, OuterSqlComponents sql, AnswerPages pages) {
        this.hubCaller = hubCaller;
        this.sql = sql;
        this.pages = pages;
    }

    void one(HttpCall call) throws IOException, InterruptedException {
        String name = call.segment("name");
        PageRequest request = PageRequest.of(call);
        ReadableQueries reader = sql.readableBy(call.scope());
        OptionalLong from = EventStream.firstId(call, "from");
        OptionalLong id = QueryHandlers.id(call);
        QueryDefinition query = hubCaller.ask((_, _) -> QueryHandlers.definition(reader, name, id));
        serve(call, request, List.of(new Wanted(query, from, EventStream.Source.alone(name, mailboxFor(call)))));
    }

    void many(HttpCall call) throws IOException, InterruptedException {
        List<Named> names = namesIn(call);
        PageRequest request = PageRequest.of(call);
        ReadableQueries reader = sql.readableBy(call.scope());
        OptionalLong firstEnd = EventStream.firstId(call, "ending_from");
        List<QueryDefinition> queries = hubCaller.ask((_, _) -> names.stream()
                .map(named -> QueryHandlers.definition(reader, named.name, named.id))
                .toList());
        var wanted = new ArrayList<Wanted>();
        for (QueryDefinition query : queries) {
            // A replacement can change the length of the windows between two connections, and must not make one skip
            // any.
            LongSummaryStatistics lengths = Stream.concat(
                            Stream.of(query), hubCaller.hub().historyOf(query).entries().stream())
                    .mapToLong(definition -> definition.windows().length())
                    .summaryStatistics();
            var source =
                    EventStream.Source.amongOthers(names.get(wanted.size()).name, mailboxFor(call), lengths.getMin());
            wanted.add(new Wanted(
                    query, firstEnd.stream().map(end -> end - lengths.getMax()).findFirst(), source));
        }
        serve(call, request, wanted);
    }

    void report(Metrics metrics) {
        metrics.gauge("skycube_streams", "Open streams of answers.", streams.held());
        metrics.counter("skycube_slow_readers_total", "Streams cut off for falling behind.", slowReaders.sum());
    }

    private static List<Named> namesIn(HttpCall call) {
        String list = Objects.requireNonNullElse(call.parameter("queries"), "");
        List<Named> names = Stream.of(list.split(",", -1)).map(Named::parse).toList();
        if (names.stream()
                        .map(Named::name)
                        .filter(name -> !name.isEmpty())
                        .distinct()
                        .count()
                < names.size()) {
            throw new Problem(
                    400, "queries: expected different names with commas between them, as in queries=errors,top");
        }
        return names;
    }

    private void serve(HttpCall call, PageRequest request, List<Wanted> wanted)
            throws IOException, InterruptedException {
        // Once the stream has begun, it is too late to refuse.
        for (Wanted one : wanted) {
            sql.standing().requireSoundCut(one.query);
        }
        if (request.selection().isSorted()) {
            wanted.forEach(one -> request.selection()
                    .requireFits(sql.standing().cutOf(one.query).names()));
        }
        String after = ClientRevision.checked(call.parameter("after"));
        String owner = request.scope().owner();
        enter(owner, wanted.size());
        try {
            wanted.stream()
                    .gather(Gatherers.windowFixed(JOINING_AT_ONCE))
                    .forEach(lot -> hubCaller.ask((_, now) -> {
                        lot.forEach(one -> follow(sql.readableBy(request.scope()), one, after, now));
                        return lot;
                    }));
            new EventStream(call, wanted.stream().map(Wanted::source).toList(), request, pages)
                    .run(hubCaller::requireRunning);
        } finally {
            wanted.forEach(one -> one.source.unsent().close());
            followed.giveBack(owner, wanted.size());
            streams.giveBack(owner, 1);
        }
    }

    private void follow(ReadableQueries reader, Wanted one, @Nullable String after, Now now) {
        String name = one.source.query();
        QueryHandlers.definition(reader, name, OptionalLong.of(one.query.queryId()));
        Supplier<Boolean> follow = () -> reader.follow(name, one.from, after, one.source.unsent(), now);
        // Only a revision from the client excuses an IllegalArgumentException.
        if (!(after == null ? follow.get() : Problem.ifInvalid(follow))) {
            throw QueryHandlers.unknown(name);
        }
    }

    private UnsentRevisions mailboxFor(HttpCall call) {
        return new UnsentRevisions(SystemClock::elapsed, () -> {
            slowReaders.increment();
            Thread.startVirtualThread(call::disconnect);
        });
    }

    private void enter(String owner, int queries) {
        if (streams.tryTake(owner, 1)) {
            if (followed.tryTake(owner, queries)) {
                return;
            }
            streams.giveBack(owner, 1);
        }
        throw new Problem(
                429,
                "this hub has as many streams under way as it takes from this token; ask again, or ask the other hub");
    }
}
