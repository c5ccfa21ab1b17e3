package skycube.app.hub;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import skycube.app.Clock;
import skycube.app.answers.AnswerPages;
import skycube.app.answers.Page;
import skycube.app.answers.PageRequest;
import skycube.app.http.Call;
import skycube.cube.Now;
import skycube.cube.Span;

/** Writes one query's answers as server-sent events, on the request's thread, until either side ends it. */
final class EventStream {
    /** Proxies keep the connection for it, a client can tell a dead hub by it, and writing it finds a dead client. */
    private static final long HEARTBEAT_MILLIS = 3_000;

    private static final long REFUSED_PAUSE_MILLIS = 250;

    private final Call call;
    private final String query;
    private final PageRequest request;
    private final AnswerPages pages;
    private final Mailbox mailbox;
    private final OutputStream out;
    private long sentId;
    private long wroteAt = Now.LONG_AGO;

    EventStream(Call call, String query, PageRequest request, AnswerPages pages, Mailbox mailbox) {
        this.call = call;
        this.query = query;
        this.request = request;
        this.pages = pages;
        this.mailbox = mailbox;
        call.replyHeader("Cache-Control", "no-store")
                .replyHeader("X-Accel-Buffering", "no")
                .replyHeader("Skycube-Unfinished-From", Long.toString(mailbox.unfinishedFrom()));
        this.out = new BufferedOutputStream(call.stream("text/event-stream"), 16 << 10);
    }

    /** The start of the first window that the request asks for. A reader that resumes repeats its first request's URL. */
    static OptionalLong firstStart(Call call) {
        OptionalLong from = call.number("from");
        return call.header("Last-Event-ID") instanceof String id && !id.isEmpty()
                ? OptionalLong.of(Math.max(from.orElse(0), Call.wholeNumber("Last-Event-ID", id)))
                : from;
    }

    /** @param requireRunning it throws if the hub stands still, since heartbeats would then keep the reader from the other */
    void run(Runnable requireRunning) throws IOException, InterruptedException {
        List<Span> due = List.of();
        do {
            call.bearer(); // throws once the token is revoked
            requireRunning.run();
            boolean wasRefused = false;
            for (Span window : due) {
                wasRefused |= !send(window);
            }
            if (Clock.elapsed() - wroteAt >= HEARTBEAT_MILLIS) {
                write(":\n" + (mailbox.resumeFrom() == sentId ? "" : idLine()) + "\n");
            }
            out.flush();
            if (wasRefused) {
                Thread.sleep(REFUSED_PAUSE_MILLIS);
            }
            due = mailbox.await(HEARTBEAT_MILLIS);
        } while (mailbox.isOpen() && !(mailbox.hasEnded() && due.isEmpty()));
        if (mailbox.isOpen()) {
            write("event: deleted\ndata: {}\n\n");
            out.flush();
        }
    }

    /** Whether there was room for its cursor. If not, it stays due. */
    private boolean send(Span window) throws IOException {
        Optional<Page> page = mailbox.take(window, answer -> pages.first(query, answer, request));
        if (page.isPresent()) {
            write("event: answer\n" + idLine() + "data: ");
            page.get().writeTo(out);
            write("\n\n");
        }
        return page.isPresent();
    }

    /** A reader takes an id only with the whole of its event, and sends the last one back when it connects again. */
    private String idLine() {
        sentId = mailbox.resumeFrom();
        return "id: " + sentId + "\n";
    }

    private void write(String text) throws IOException {
        out.write(text.getBytes(UTF_8));
        wroteAt = Clock.elapsed();
    }
}
