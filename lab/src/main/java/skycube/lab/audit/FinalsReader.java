package skycube.lab.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import skycube.cube.Span;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.RegisteredQuery;
import skycube.lab.client.Wait;

/** Reads final answers from the hubs, waiting for them if it must, and checks that the hubs agree. */
public final class FinalsReader {
    /** An answer is held in memory as JSON, once for each hub. */
    private static final long MAX_ROWS = 10_000_000;

    private static final int LAST_READS_AT_ONCE = 64;
    /** For all last reads together. A hub that has stalled takes up to a minute for each of thousands. */
    private static final Duration LAST_READS_TIME = Duration.ofSeconds(30);

    private final List<NodeHttpClient> hubs;
    private final long deadlineMillis;
    private final Findings findings;

    public interface Reader {
        void accept(ClaimedFinal claim) throws IOException, SQLException;
    }

    private record Read(NodeHttpClient hub, RegisteredQuery query, Span window) {
        Optional<String> failureIn(Future<Optional<String>> reply) {
            return reply.state() == Future.State.SUCCESS
                    ? reply.resultNow()
                    : Optional.of("%s@%d could not be read at %s: %s"
                            .formatted(
                                    query.name(),
                                    window.start(),
                                    hub.name(),
                                    reply.isCancelled() ? "no reply in time" : reply.exceptionNow()));
        }
    }

    public FinalsReader(List<NodeHttpClient> hubs, Duration patience, Findings findings) {
        this.hubs = hubs;
        this.findings = findings;
        deadlineMillis = System.currentTimeMillis() + patience.toMillis();
    }

    /**
     * Waits until every window inside the span is final at every hub, and returns those for which its patience ended.
     */
    public List<String> await(List<RegisteredQuery> queries, Span span) throws InterruptedException {
        return await(queries, span, LAST_READS_TIME);
    }

    /** Once the patience has ended, each window gets one last read. A read that has no reply within that time has failed. */
    List<String> await(List<RegisteredQuery> queries, Span span, Duration lastReadsTime) throws InterruptedException {
        var failures = new ArrayList<String>();
        var lastReads = new ArrayList<Read>();
        for (RegisteredQuery query : queries) {
            for (Span window : query.windowsWithin(span)) {
                for (NodeHttpClient hub : hubs) {
                    if (System.currentTimeMillis() < deadlineMillis) {
                        awaitFinal(hub, query, window).ifPresent(failures::add);
                    } else {
                        lastReads.add(new Read(hub, query, window));
                    }
                }
            }
        }
        try (var threads = Executors.newFixedThreadPool(
                LAST_READS_AT_ONCE, Thread.ofVirtual().factory())) {
            Iterator<Future<Optional<String>>> replies = threads.invokeAll(
                            lastReads.stream()
                                    .<Callable<Optional<String>>>map(
                                            read -> () -> awaitFinal(read.hub, read.query, read.window))
                                    .toList(),
                            lastReadsTime.toMillis(),
                            TimeUnit.MILLISECONDS)
                    .iterator();
            lastReads.forEach(read -> read.failureIn(replies.next()).ifPresent(failures::add));
        }
        return failures;
    }

    /** The same, where each of those is a violation. */
    public void require(List<RegisteredQuery> queries, Span span) throws InterruptedException {
        await(queries, span).forEach(why -> findings.violation("never-final", why));
    }

    /** Hands over each final answer inside the span, whole. One of over {@link #MAX_ROWS} rows is only counted. */
    public void read(List<RegisteredQuery> queries, Span span, Reader reader)
            throws IOException, SQLException, InterruptedException {
        for (RegisteredQuery query : queries) {
            for (Span window : query.windowsWithin(span)) {
                List<FinalRowsReader> opened = open(query, window);
                if (opened.stream()
                        .anyMatch(rows -> rows.page().path("row_count").asLong() > MAX_ROWS)) {
                    findings.count("final answers too large to check", 1);
                    continue;
                }
                var claims = new ArrayList<ClaimedFinal>();
                for (FinalRowsReader rows : opened) {
                    claims.add(ClaimedFinal.of(query, window, rows.page(), rows.next(Integer.MAX_VALUE)));
                }
                if (!claims.isEmpty()) {
                    if (!claims.getFirst().equals(claims.getLast())) {
                        findings.violation("hubs-differ", claims.getFirst().label());
                    }
                    reader.accept(claims.getFirst());
                }
            }
        }
    }

    /** Hands over only the first page of each, from the first hub, and passes over those that are not final. */
    public void readFirstPages(List<RegisteredQuery> queries, Span span, Reader reader)
            throws IOException, SQLException, InterruptedException {
        NodeHttpClient hub = hubs.getFirst();
        for (RegisteredQuery query : queries) {
            for (Span window : query.windowsWithin(span)) {
                if (awaitFinal(hub, query, window).isEmpty()) {
                    JsonNode page = hub.read(
                            query.path(window.start(), GroupSample.pageRows(SelectClauses.parse(query.sql()))));
                    reader.accept(ClaimedFinal.of(
                            query, window, page, page.path("rows").valueStream().toList()));
                }
            }
        }
    }

    /** Opens the answer at each hub where it becomes final. At any other, that is a violation. */
    List<FinalRowsReader> open(RegisteredQuery query, Span window) throws IOException, InterruptedException {
        var opened = new ArrayList<FinalRowsReader>();
        for (NodeHttpClient hub : hubs) {
            Optional<String> failure = awaitFinal(hub, query, window);
            failure.ifPresent(why -> findings.violation("never-final", why));
            if (failure.isEmpty()) {
                opened.add(new FinalRowsReader(hub, query, window));
            }
        }
        return opened;
    }

    private Optional<String> awaitFinal(NodeHttpClient hub, RegisteredQuery query, Span window)
            throws InterruptedException {
        try {
            Wait.until(
                    "%s@%d to be final at %s".formatted(query.name(), window.start(), hub.name()),
                    Duration.ofMillis(Math.max(0, deadlineMillis - System.currentTimeMillis())),
                    () -> hub.read(query.path(window.start(), 0)).path("final").asBoolean());
            return Optional.empty();
        } catch (IOException inVain) {
            return Optional.of(String.valueOf(inVain.getMessage()));
        }
    }
}
