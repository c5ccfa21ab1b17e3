package skycube.lab.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import skycube.cube.Span;
import skycube.lab.audit.FinalsReader;
import skycube.lab.audit.Findings;
import skycube.lab.audit.Recorder;
import skycube.lab.client.Clients;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.RegisteredQuery;
import skycube.lab.client.Wait;

/** The operators of a run: they register its queries and follow them at both hubs. */
public final class QueryObserver implements AutoCloseable {
    /** Enough for the last batches to break the promise of 15 s, if they are going to. */
    private static final long AFTERWARDS_MILLIS = 17_000;

    private static final int MAX_SAMPLES = 120;

    private final Clients clients;
    private final WorkloadOptions workload;
    private final List<RegisteredQuery> followed;
    private final Recorder recorder;

    public QueryObserver(Clients clients, WorkloadOptions workload, Path out) throws IOException, InterruptedException {
        this.clients = clients;
        this.workload = workload;
        for (NodeHttpClient hub : clients.hubs()) {
            Wait.until(
                    hub + " to be healthy",
                    Duration.ofMinutes(3),
                    () -> hub.role().isPresent());
        }
        long began = System.nanoTime();
        List<RegisteredQuery> registered = workload.isLight()
                // Otherwise a run's load would depend on whether a window of five minutes happens to begin in it.
                ? RegisteredQuery.registerWithOpenWindows(
                        clients.hubs(), workload.queries(clients), System.currentTimeMillis())
                : RegisteredQuery.register(clients.hubs(), workload.queries(clients));
        System.out.printf("Registered %,d queries in %.1f s.%n", registered.size(), (System.nanoTime() - began) / 1e9);
        // An aged cluster would otherwise stream all the finals of its past.
        followed = workload.followed(clients, registered).stream()
                .map(query -> query.startingAt(System.currentTimeMillis()))
                .toList();
        recorder = new Recorder(
                clients,
                followed,
                registered.subList(followed.size(), registered.size()),
                Duration.ofMillis(workload.span(0).length() / MAX_SAMPLES),
                out);
    }

    /** Returns once the traffic is over and all its windows are final, or the time for that has passed. */
    public void awaitEnd(long startMillis, Findings findings) throws IOException, InterruptedException {
        Span span = workload.span(startMillis);
        recorder.readColdDuring(span);
        new QueryChurnGenerator(clients.hubs(), workload.queries(clients), workload.changesPerSecond(), findings)
                .run(span);
        Wait.until(span.end() + AFTERWARDS_MILLIS);
        // Under a short retention the older finals are gone, or would go during the wait.
        long keptMillis = clients.topology().retention().finals().orElse(Long.MAX_VALUE) / 2;
        new FinalsReader(clients.hubs(), workload.settling().minusMillis(AFTERWARDS_MILLIS), findings)
                .require(followed, new Span(Math.max(span.start(), span.end() - keptMillis), span.end()));
    }

    @Override
    public void close() throws IOException {
        recorder.close();
    }
}
