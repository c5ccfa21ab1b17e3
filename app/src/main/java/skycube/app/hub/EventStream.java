package skycube.app.hub;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import skycube.app.SystemClock;
import skycube.app.answers.AnswerPage;
import skycube.app.answers.AnswerPages;
import skycube.app.answers.PageRequest;
import skycube.app.http.HttpCall;
import skycube.app.http.Json;
import skycube.cube.Now;
import skycube.cube.Span;

/** Writes the answers of one query or of many as server-sent events, on the request's thread, until either side ends it. */
final class EventStream {
    /** A heartbeat keeps proxies from closing the connection, and lets each end notice that the other has gone. */
    private static final long HEARTBEAT_MILLIS = 3_000;

    private static final long REFUSED_PAUSE_MILLIS = 250;

    /** Each heartbeat comes after a check that the hub runs. A check asks the disk, so a busy stream makes no more of them. */
    private static final long CHECK_MILLIS = HEARTBEAT_MILLIS - 500;

    /**
     * One query of the stream.
     *
     * @param idOffset it is added to a window's start to give an event's id
     * @param farewell the data of the event that tells of the query's deletion
     */
    record Source(String query, UnsentRevisions unsent, long idOffset, String farewell) {
        /** The ids of a stream of one query are starts of windows. */
        static Source alone(String query, UnsentRevisions unsent) {
            return new Source(query, unsent, 0, "{}");
        }

        /**
         * The ids of a stream of many queries are ends of windows. With starts, resuming within a day's window would
         * send a whole day of short windows again.
         */
        static Source amongOthers(String query, UnsentRevisions unsent, long windowMillis) {
            return new Source(
                    query,
                    unsent,
                    windowMillis,
                    Json.object().put("query", query).toString());
        }
    }

    private final HttpCall call;
    private final List<Source> sources;
    private final PageRequest request;
    private final AnswerPages pages;
    private final OutputStream out;

    /** These three go by the place of a source in the list. */
    private final ChangeQueue changed = new ChangeQueue();

    private final BitSet deleted = new BitSet();

    /** The highest id from which each source could be resumed, when it was last looked at. */
    private final long[] ids;

    private long sentId;
    private long checkedAt = Now.LONG_AGO;
    private long wroteAt = Now.LONG_AGO;

    EventStream(HttpCall call, List<Source> sources, PageRequest request, AnswerPages pages) {
        this.call = call;
        this.sources = sources;
        this.request = request;
        this.pages = pages;
        ids = new long[sources.size()];
        long unfinishedFrom = sources.stream()
                .mapToLong(source -> source.unsent.unfinishedFrom())
                .min()
                .orElseThrow();
        call.replyHeader("Cache-Control", "no-store")
                .replyHeader("X-Accel-Buffering", "no")
                .replyHeader("Skycube-Unfinished-From", Long.toString(unfinishedFrom));
        this.out = new BufferedOutputStream(call.stream("text/event-stream"), 16 << 10);
    }

    /** The id from which the request asks for events, by that parameter. A reader that resumes repeats its first request's URL. */
    static OptionalLong firstId(HttpCall call, String parameter) {
        OptionalLong first = call.number(parameter);
        return call.header("Last-Event-ID") instanceof String id && !id.isEmpty()
                ? OptionalLong.of(Math.max(first.orElse(0), HttpCall.wholeNumber("Last-Event-ID", id)))
                : first;
    }

    /** @param requireRunning it throws if the hub stands still, since heartbeats would then keep the reader from the other */
    void run(Runnable requireRunning) throws IOException, InterruptedException {
        IntStream.range(0, ids.length).forEach(source -> {
            noteId(source);
            sources.get(source).unsent.listen(() -> changed.add(source));
        });
        while (deleted.cardinality() < ids.length) {
            List<Integer> due = changed.takeAll(Math.max(0, wroteAt + HEARTBEAT_MILLIS - SystemClock.elapsed()));
            if (due.stream().anyMatch(source -> !sources.get(source).unsent.isOpen())) {
                if (sources.stream().anyMatch(source -> source.unsent.hasFailed())) {
                    write(": the hub met a fault of its own in this stream; connect again\n\n");
                    out.flush();
                }
                return;
            }
            call.bearer(); // throws once the token is revoked
            if (SystemClock.elapsed() - checkedAt >= CHECK_MILLIS) {
                checkedAt = SystemClock.elapsed();
                requireRunning.run();
            }
            if (!sendRound(due)) {
                Thread.sleep(REFUSED_PAUSE_MILLIS);
            }
        }
    }

    /** Returns false if some page found no room for its cursor. That one stays due. */
    private boolean sendRound(List<Integer> due) throws IOException {
        boolean isAllSent = true;
        for (int source : due) {
            if (!deleted.get(source) && !sendAll(source)) {
                changed.add(source);
                isAllSent = false;
            }
        }
        if (SystemClock.elapsed() - wroteAt >= HEARTBEAT_MILLIS) {
            write(":\n" + (lowestId() == sentId ? "" : idLine()) + "\n");
        }
        out.flush();
        return isAllSent;
    }

    private boolean sendAll(int source) throws IOException {
        UnsentRevisions unsent = sources.get(source).unsent;
        boolean hasEnded = unsent.hasEnded();
        boolean isAllSent = true;
        noteId(source);
        for (Span window : unsent.due()) {
            isAllSent &= send(source, window);
        }
        if (hasEnded && isAllSent && unsent.isOpen()) {
            write("event: deleted\ndata: " + sources.get(source).farewell + "\n\n");
            deleted.set(source);
            ids[source] = Long.MAX_VALUE;
        }
        return isAllSent;
    }

    private boolean send(int source, Span window) throws IOException {
        Source from = sources.get(source);
        Optional<AnswerPage> page = from.unsent.take(window, answer -> pages.first(from.query, answer, request));
        if (page.isPresent()) {
            noteId(source);
            write("event: answer\n" + idLine() + "data: ");
            page.get().writeTo(out);
            write("\n\n");
        }
        return page.isPresent();
    }

    private void noteId(int source) {
        ids[source] = sources.get(source).unsent.resumeFrom() + sources.get(source).idOffset;
    }

    private long lowestId() {
        return LongStream.of(ids).min().orElseThrow();
    }

    /** A reader takes an id only with the whole of its event, and sends the last one back when it connects again. */
    private String idLine() {
        sentId = lowestId();
        return "id: " + sentId + "\n";
    }

    private void write(String text) throws IOException {
        out.write(text.getBytes(UTF_8));
        wroteAt = SystemClock.elapsed();
    }
}
