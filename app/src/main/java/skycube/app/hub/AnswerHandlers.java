package skycube.app.hub;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import skycube.app.answers.AnswerPages;
import skycube.app.answers.PageRequest;
import skycube.app.http.HttpCall;
import skycube.app.http.Metrics;
import skycube.app.http.Problem;
import skycube.app.http.SiteHeaderCheck;
import skycube.cube.WindowSeries;
import skycube.duckdb.SharedCapacity;
import skycube.hub.Hub;
import skycube.hub.model.Answer;
import skycube.hub.model.DefinitionPeriod;
import skycube.hub.model.HeapShare;
import skycube.outer.OneTimeQuestion;
import skycube.outer.ReaderScope;
import skycube.outer.UnansweredException;
import skycube.outer.hub.ClientRevision;
import skycube.outer.hub.ReadableQueries;
import skycube.wire.QueryDefinition;

/** Serves the requests for answers: for one window, for the latest as metrics, and for a one-time question. */
final class AnswerHandlers {

    /** In characters. Each scrape holds its text in the heap, where it may take twice its length. */
    private static final long MAX_SCRAPE_LENGTH = HeapShare.SCRAPE.ofThisProcess();

    private static final int MAX_LARGE_SCRAPES = 3;
    private static final int SCRAPE_WAIT_SECONDS = 5;

    private final HubCaller hubCaller;
    private final OuterSqlComponents sql;
    private final AnswerPages pages;
    private final SharedCapacity largeScrapes = new SharedCapacity(MAX_LARGE_SCRAPES);

    AnswerHandlers(HubCaller hubCaller, OuterSqlComponents sql, AnswerPages pages) {
        this.sql = sql;
        this.hubCaller = hubCaller;
        this.pages = pages;
    }

    void window(HttpCall call) throws IOException, InterruptedException {
        String name = call.segment("name");
        long start = HttpCall.wholeNumber("the window's start", call.segment("start"));
        String after = ClientRevision.checked(call.parameter("after"));
        ReaderScope scope = call.scope();
        OptionalLong id = QueryHandlers.id(call);
        ReadableQueries reader = sql.readableBy(scope);
        if (scope.isLimited() && call.parameter("cursor") != null) {
            // A pinned revision is served without its source, which would check this.
            reader.requireReadable(hubCaller.ask(
                    (_, _) -> QueryHandlers.history(reader, name, id).definitionAt(start)));
        }
        pages.replyWithWindow(
                call,
                name,
                start,
                () -> {
                    Optional<Answer> atHand = hubCaller
                            .peek(name, start)
                            .filter(_ -> after == null && id.isEmpty() && !scope.isLimited());
                    return atHand.isPresent()
                            ? atHand.get()
                            : reader.answer(
                                    _ -> QueryHandlers.history(reader, name, id).definitionAt(start), start, after);
                },
                question -> storedFinal(question, scope));
    }

    /**
     * The newest window that has ended, so that counts do not saw; with {@code window=open}, the newest that has begun.
     */
    void metrics(HttpCall call) throws IOException, InterruptedException {
        String name = call.segment("name");
        String which = Objects.requireNonNullElse(call.parameter("window"), "ended");
        if (!which.equals("ended") && !which.equals("open")) {
            throw new Problem(400, "window: expected \"ended\" or \"open\"");
        }
        int limit = call.number("limit").isPresent() ? PageRequest.limitOf(call) : PageRequest.MAX_LIMIT;
        ReadableQueries reader = sql.readableBy(call.scope());
        OptionalLong id = QueryHandlers.id(call);
        long time = hubCaller.ask(Hub::time);
        DefinitionPeriod period = hubCaller
                .ask((_, _) -> QueryHandlers.history(reader, name, id))
                .periodOfNewest(time, which.equals("open"));
        QueryDefinition definition = period.definition();
        WindowSeries windows = definition.windows();
        long latestStart = Math.min(period.until() - 1, time - (which.equals("open") ? 0 : windows.length()));
        long start = windows.first() + Math.floorDiv(latestStart - windows.first(), windows.slide()) * windows.slide();
        Answer answer;
        try {
            answer = reader.answer(_ -> definition, start, null);
        } catch (UnansweredException e) {
            if (e.reason() != UnansweredException.Reason.NOT_FOUND) {
                throw e;
            }
            call.reply(200, Metrics.CONTENT_TYPE, new byte[0]);
            return;
        }
        scrape(
                call,
                new AnswerMetrics(
                        name, sql.standing().cutOf(definition).keyNames(), answer.withMissing(answer.lackingAt(time))),
                limit);
    }

    private void scrape(HttpCall call, AnswerMetrics answer, int limit) throws IOException, InterruptedException {
        int places = Math.min(limit, answer.answer().rows().count()) > AnswerMetrics.PAGE_ROWS ? 1 : 0;
        String owner = call.bearer();
        if (places > 0
                && !largeScrapes.awaitPlace(owner, TimeUnit.SECONDS.toMillis(SCRAPE_WAIT_SECONDS), () -> false)) {
            throw new Problem(429, "this hub is busy with other large scrapes; ask again, or ask the other hub");
        }
        try {
            var metrics = new Metrics();
            answer.report(limit, MAX_SCRAPE_LENGTH, metrics);
            metrics.writeTo(call.stream(Metrics.CONTENT_TYPE));
        } finally {
            largeScrapes.giveBack(owner, places);
        }
    }

    void lookBack(HttpCall call) throws IOException, InterruptedException {
        SiteHeaderCheck.requireNone(call);
        ReaderScope scope = call.scope();
        pages.replyToLookBack(
                call, question -> answer(question, scope, call::hasHungUp), question -> storedFinal(question, scope));
    }

    /** The question is from the file of the reader's own cursor, and has the reader's condition already. */
    private Answer storedFinal(OneTimeQuestion question, ReaderScope scope) throws InterruptedException {
        return answer(
                question, new ReaderScope(scope.owner(), Optional.empty(), List.of(), scope.quota()), () -> false);
    }

    private Answer answer(OneTimeQuestion question, ReaderScope scope, BooleanSupplier hasHungUp)
            throws InterruptedException {
        return HangUpWatch.await(
                hasHungUp,
                isAbandoned -> sql.answer(question, scope, isAbandoned).answer());
    }

    void report(Metrics metrics) {
        pages.report(metrics);
    }
}
