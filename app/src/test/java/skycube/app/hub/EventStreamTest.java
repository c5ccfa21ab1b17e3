package skycube.app.hub;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Writer;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skycube.app.SmallCluster;
import skycube.app.Web;
import skycube.app.answers.AnswerPages;
import skycube.app.answers.Answers;
import skycube.app.answers.PageRequest;
import skycube.app.http.HttpCall;
import skycube.app.http.HttpServer;
import skycube.app.http.Problem;
import skycube.app.http.Routes;
import skycube.hub.model.Answer;

@Timeout(60)
class EventStreamTest {
    private final AtomicLong elapsed = new AtomicLong();
    private final CompletableFuture<UnsentRevisions> following = new CompletableFuture<>();
    private final CompletableFuture<Boolean> handlerEnded = new CompletableFuture<>();
    private final List<EventStream.Source> both = List.of(
            EventStream.Source.amongOthers("seconds", new UnsentRevisions(elapsed::get, () -> {}), 5_000),
            EventStream.Source.amongOthers("hours", new UnsentRevisions(elapsed::get, () -> {}), 3_600_000));
    private volatile boolean isHubStalled;
    private HttpServer server;
    private Web web;
    private BufferedReader reader;
    private UnsentRevisions unsent;

    @BeforeEach
    void follow(@TempDir Path folder) throws Exception {
        var cluster = SmallCluster.in(folder, false);
        var pages = AnswerPages.start(
                cluster.topology()::schema, Runtime.getRuntime().maxMemory() / 4, folder.resolve("cursors"));
        server = cluster.open("east")
                .serve(new Routes()
                        .add("GET", "/start", Routes.Access.OPERATOR, EventStreamTest::replyWithFirstStart, "from")
                        .add(
                                "GET",
                                "/both",
                                Routes.Access.OPERATOR,
                                call -> new EventStream(call, both, PageRequest.first(1), pages)
                                        .run(this::requireRunning))
                        .add("GET", "/stream", Routes.Access.OPERATOR, call -> {
                            following.complete(new UnsentRevisions(elapsed::get, call::disconnect));
                            try {
                                new EventStream(
                                                call,
                                                List.of(EventStream.Source.alone("q", following.join())),
                                                PageRequest.first(100_000),
                                                pages)
                                        .run(this::requireRunning);
                            } finally {
                                handlerEnded.complete(true);
                            }
                        }));
        web = Web.of(cluster, "east");
        var body = web.client()
                .send(web.request("/stream").build(), HttpResponse.BodyHandlers.ofInputStream())
                .body();
        reader = new BufferedReader(new InputStreamReader(body, UTF_8));
        unsent = following.get();
    }

    @AfterEach
    void stop() {
        server.close();
    }

    @Test
    void aSlowReaderSkipsRevisionsButGetsEveryFinalOneAndThenTheDeletion() throws IOException {
        var rows = new Answers.Counting(100_000);
        for (int window = 0; window < 20; window++) {
            for (int revision = 0; revision < 100; revision++) {
                unsent.onAnswer(Answers.of(5_000L * window, Integer.toString(revision), revision == 99, rows));
            }
        }
        unsent.onEnd();

        var lines = reader.lines()
                .filter(line -> !line.isEmpty() && !line.equals(":"))
                .map(line -> line.replaceFirst(",\"exact.*", "}"))
                .toList();

        var finals = lines.stream()
                .filter(line -> line.contains("\"final\":true"))
                .map(line -> Web.json(line.substring(5)).at("/window/start").asLong());
        assertThat(finals)
                .containsExactlyElementsOf(LongStream.range(0, 20)
                        .mapToObj(window -> 5_000 * window)
                        .toList());
        assertThat(lines).hasSizeLessThan(2_000).startsWith("event: answer").endsWith("event: deleted", "data: {}");
    }

    @Test
    void aReaderThatFallsAMinuteBehindIsDisconnected() throws Exception {
        for (int window = 0; window < 200; window++) {
            unsent.onAnswer(Answers.of(5_000L * window, "r", true, new Answers.Counting(100_000)));
        }
        elapsed.addAndGet(UnsentRevisions.MAX_LAG_MILLIS + 1);

        unsent.onAnswer(Answers.of(0));

        assertThat(unsent.isOpen()).isFalse();
        handlerEnded.get();
        assertThatThrownBy(() -> reader.transferTo(Writer.nullWriter())).isInstanceOf(IOException.class);
    }

    @Test
    void aStreamEndsInsteadOfSendingHeartbeatsForAHubThatStandsStill() throws Exception {
        isHubStalled = true;

        handlerEnded.get();
        assertThatThrownBy(() -> reader.transferTo(Writer.nullWriter())).isInstanceOf(IOException.class);
    }

    private void requireRunning() {
        if (isHubStalled) {
            throw new Problem(503, "it stands still");
        }
    }

    @Test
    void aRevisionThatComesWhileAnotherIsTakenNeitherWaitsNorIsLost() {
        var idle = new UnsentRevisions(elapsed::get, () -> {});
        Answer last = Answers.of(0, "last", true, new Answers.Counting(1));
        idle.onAnswer(Answers.of(1));

        idle.take(last.window(), earlier -> {
            CompletableFuture.runAsync(() -> idle.onAnswer(last))
                    .orTimeout(30, TimeUnit.SECONDS)
                    .join();
            return Optional.of(earlier);
        });

        assertThat(idle.take(last.window(), Optional::of)).contains(last);
        assertThat(idle.due()).isEmpty();
    }

    @Test
    void aRevisionThatComesWhileAnotherIsTakenKeepsItsPlaceBeforeLaterWindows() {
        var idle = new UnsentRevisions(elapsed::get, () -> {});
        Answer first = Answers.of(0, "last", true, new Answers.Counting(1));
        Answer second = Answers.of(5_000, "last", true, new Answers.Counting(1));
        idle.onAnswer(Answers.of(1));

        idle.take(first.window(), earlier -> {
            idle.onAnswer(first);
            idle.onAnswer(second);
            return Optional.of(earlier);
        });

        assertThat(idle.due()).containsExactly(first.window(), second.window());
    }

    @Test
    void anEventsIdStaysAtTheOldestFinalThatHasNotBeenSent() {
        var idle = new UnsentRevisions(elapsed::get, () -> {});
        Answer older = Answers.of(5_000, "last", true, new Answers.Counting(1));
        Answer newer = Answers.of(10_000, "last", true, new Answers.Counting(1));
        idle.onAnswer(newer);
        idle.onAnswer(older);
        idle.onSettled(15_000);

        idle.take(newer.window(), Optional::of);
        assertThat(idle.resumeFrom()).isEqualTo(5_000);
        idle.take(older.window(), Optional::of);
        assertThat(idle.resumeFrom()).isEqualTo(15_000);
    }

    @Test
    void anEventsIdDoesNotPassTheFinalsThatAClosedStreamDrops() {
        var idle = new UnsentRevisions(elapsed::get, () -> {});
        idle.onSettled(5_000);

        idle.close();
        idle.onAnswer(Answers.of(5_000, "last", true, new Answers.Counting(1)));
        idle.onSettled(10_000);

        assertThat(idle.resumeFrom()).isEqualTo(5_000);
    }

    @Test
    void aReaderIsGivenAnIdBeforeAnyAnswerAndWithEach() {
        unsent.onSettled(5_000);
        assertThat(reader.lines().filter(line -> line.startsWith("id")).findFirst())
                .contains("id: 5000");

        unsent.onAnswer(Answers.of(5_000, "r", false, new Answers.Counting(1)));
        assertThat(reader.lines().dropWhile(line -> !line.startsWith("event")).limit(2))
                .containsExactly("event: answer", "id: 5000");
    }

    @Test
    void aStreamOfManyResumesAtTheEarliestEndThatAnyQueryOwesAndOutlivesADeletion() throws Exception {
        UnsentRevisions seconds = both.getFirst().unsent();
        UnsentRevisions hours = both.getLast().unsent();
        seconds.onSettled(600_000);
        Iterator<String> lines = web.client()
                .send(web.request("/both").build(), HttpResponse.BodyHandlers.ofLines())
                .body()
                .filter(line -> line.startsWith("id") || line.startsWith("data"))
                .iterator();
        assertThat(lines.next()).isEqualTo("id: 605000");

        seconds.onEnd();
        assertThat(lines.next()).isEqualTo("data: {\"query\":\"seconds\"}");
        hours.onAnswer(Answers.of(1));
        assertThat(lines.next()).isEqualTo("id: 3600000");
        hours.onEnd();

        assertThat(lines)
                .toIterable()
                .anyMatch(line -> line.startsWith("data: {\"query\":\"hours\",\"window\""))
                .endsWith("data: {\"query\":\"hours\"}");
    }

    @Test
    void aResumedStreamBeginsAtItsLastEventIdThoughItsUrlStillHasFrom() throws Exception {
        assertThat(firstStart("?from=5000", "20000").body()).isEqualTo("20000");
        assertThat(firstStart("", "20000").body()).isEqualTo("20000");
        assertThat(firstStart("?from=30000", "20000").body()).isEqualTo("30000");
        assertThat(firstStart("", "").body()).isEqualTo("-1");
        assertThat(firstStart("", "yesterday").statusCode()).isEqualTo(400);
    }

    private static void replyWithFirstStart(HttpCall call) throws IOException {
        long start = EventStream.firstId(call, "from").orElse(-1);
        call.reply(200, "text/plain", Long.toString(start).getBytes(UTF_8));
    }

    private HttpResponse<String> firstStart(String parameters, String lastEventId) throws Exception {
        return web.client()
                .send(
                        web.request("/start" + parameters)
                                .header("Last-Event-ID", lastEventId)
                                .build(),
                        HttpResponse.BodyHandlers.ofString());
    }

    @Test
    void anIdleStreamHasHeartbeats() throws IOException {
        assertThat(reader.lines().limit(3)).containsExactly(":", "", ":");
    }
}
