package skycube.app.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A fake hub ends its first stream early. By the second, the windows from 0 to 25,000 are all final. */
@Timeout(60)
class QueryWatchTest {
    private static final long SLIDE = 5_000;
    private static final long NEWEST = 25_000;

    private int streams;
    private boolean isReplacedAfterFirstStream;
    /** The first stream then shows the window from -5,000 open. Reading it gives 410. */
    private boolean hasWindowThatIsGivenUp;

    @Test
    void olderWindowsThatTheFirstHubNeverShowedAreNotSkipped() throws Exception {
        assertThat(finalsShownAfter(0, 15_000)).containsExactly(0L, 15_000L, 5_000L, 10_000L, 20_000L, NEWEST);
    }

    @Test
    void noFinalIsSkippedThoughTheFirstHubShowedNothing() throws Exception {
        assertThat(finalsShownAfter()).containsExactly(0L, 5_000L, 10_000L, 15_000L, 20_000L, NEWEST);
    }

    @Test
    void aWatchDoesNotGoOnWithAnotherQueryThatHasTakenTheName() {
        isReplacedAfterFirstStream = true;

        assertThatThrownBy(() -> finalsShownAfter(0)).hasMessageContaining("another query");
    }

    @Test
    void itGoesOnThoughAWindowThatItShowedOpenIsGone() throws Exception {
        hasWindowThatIsGivenUp = true;

        assertThat(finalsShownAfter()).endsWith(0L, 5_000L, 10_000L, 15_000L, 20_000L, NEWEST);
    }

    private String definition() {
        return """
                {"name": "q", "id": "%d", "from": 0, "window": "5s", "slide": "5s"}""".formatted(isReplacedAfterFirstStream ? streams : 0);
    }

    private List<Long> finalsShownAfter(long... inFirstStream) throws Exception {
        var hub = HttpServer.create(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), 0), 0);
        hub.createContext("/v1/queries/q", call -> reply(call, definition()));
        hub.createContext("/v1/queries/q/stream", call -> stream(call, inFirstStream));
        hub.createContext("/v1/queries/q/windows", call -> {
            call.sendResponseHeaders(410, -1);
            call.close();
        });
        hub.start();
        var shown = new ArrayList<Long>();
        try {
            var client = new FailoverClient(
                    List.of(URI.create("http://127.0.0.1:" + hub.getAddress().getPort())), "token", null);
            new QueryWatch(client, List.of("q"), "&limit=10", _ -> {}).run(answer -> {
                shown.add(answer.at("/window/start").asLong());
                return shown.getLast() != NEWEST;
            });
        } finally {
            hub.stop(0);
        }
        return shown;
    }

    private void stream(HttpExchange call, long[] inFirstStream) throws IOException {
        String[] parameters = call.getRequestURI().getQuery().split("&from=");
        long from = parameters.length > 1 ? Long.parseLong(parameters[1]) : NEWEST;
        boolean isFirst = streams++ == 0;
        LongStream finals = isFirst
                ? LongStream.of(inFirstStream)
                : LongStream.iterate(from, start -> start <= NEWEST, start -> start + SLIDE);
        call.getResponseHeaders().add("Skycube-Unfinished-From", Long.toString(isFirst ? 0 : NEWEST + SLIDE));
        String open = isFirst && hasWindowThatIsGivenUp
                ? "data: {\"window\": {\"start\": -5000}, \"final\": false, \"revision\": \"r\"}\n\n"
                : "";
        reply(
                call,
                open
                        + finals.mapToObj("data: {\"window\": {\"start\": %d}, \"final\": true}\n\n"::formatted)
                                .collect(Collectors.joining()));
    }

    private static void reply(HttpExchange call, String body) throws IOException {
        call.sendResponseHeaders(200, 0);
        try (var out = call.getResponseBody()) {
            out.write(body.getBytes(UTF_8));
        }
    }
}
