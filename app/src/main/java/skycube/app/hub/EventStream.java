package skycube.app.hub;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Optional;
import skycube.app.Clock;
import skycube.app.answers.AnswerPages;
import skycube.app.answers.Page;
import skycube.app.http.Call;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.Answer;

/** Writes one query's answers as server-sent events, on the request's thread, until either side ends it. */
final class EventStream {
    /** Proxies keep the connection for it, a client can tell a dead hub by it, and writing it finds a dead client. */
    private static final long HEARTBEAT_MILLIS = 3_000;
    /** A huge answer is sent less often, to spare the cursors' memory, but often enough for the promised freshness. */
    private static final long MAX_PAUSE_MILLIS = 3_000;

    /** Beyond that, it waits only as long as keeps it from using up all that memory, and then being refused for 30 s. */
    private static final long LONGEST_PAUSE_MILLIS = 6_000;

    private static final int MOST_SHARES = 5;
    private static final long REFUSED_PAUSE_MILLIS = 250;

    private final Call call;
    private final String query;
    private final int limit;
    private final AnswerPages pages;
    private final Mailbox mailbox;
    private final OutputStream out;
    private long wroteAt = Now.LONG_AGO;
    private long pauseMillis;

    EventStream(Call call, String query, int limit, AnswerPages pages, Mailbox mailbox) {
        this.call = call;
        this.query = query;
        this.limit = limit;
        this.pages = pages;
        this.mailbox = mailbox;
        call.replyHeader("Cache-Control", "no-store").replyHeader("X-Accel-Buffering", "no");
        this.out = new BufferedOutputStream(call.stream("text/event-stream"), 16 << 10);
    }

    void run() throws IOException, InterruptedException {
        List<Span> due = List.of();
        do {
            call.bearer(); // throws once the token is revoked
            pauseMillis = 0;
            for (Span window : due) {
                send(window);
            }
            if (Clock.elapsed() - wroteAt >= HEARTBEAT_MILLIS) {
                write(":\n\n");
            }
            out.flush();
            if (pauseMillis > 0) {
                Thread.sleep(pauseMillis);
            }
            due = mailbox.await(HEARTBEAT_MILLIS);
        } while (mailbox.isOpen() && !(mailbox.hasEnded() && due.isEmpty()));
        if (mailbox.isOpen()) {
            write("event: deleted\ndata: {}\n\n");
            out.flush();
        }
    }

    private void send(Span window) throws IOException {
        Optional<Page> page = mailbox.take(window, this::firstPage);
        if (page.isPresent()) {
            write("event: answer\ndata: ");
            page.get().writeTo(out);
            write("\n\n");
        }
    }

    private Optional<Page> firstPage(Answer answer) {
        Optional<Page> page = pages.first(query, answer, limit);
        long pause = page.isEmpty()
                ? REFUSED_PAUSE_MILLIS
                : page.get().hasCursor() ? pages.sustainableIntervalMillis(answer) : 0;
        long longest = Math.clamp(pause / MOST_SHARES, MAX_PAUSE_MILLIS, LONGEST_PAUSE_MILLIS);
        pauseMillis = Math.max(pauseMillis, Math.min(pause, longest));
        return page;
    }

    private void write(String text) throws IOException {
        out.write(text.getBytes(UTF_8));
        wroteAt = Clock.elapsed();
    }
}
