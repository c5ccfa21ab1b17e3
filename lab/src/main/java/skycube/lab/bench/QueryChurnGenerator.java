package skycube.lab.bench;

import java.io.IOException;
import java.util.List;
import skycube.cube.Span;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Tasks;
import skycube.lab.client.Wait;
import skycube.lab.traffic.Query;

/** Adds and deletes queries all through a run, as the operators of a large fleet do. It leaves none behind. */
record QueryChurnGenerator(List<NodeHttpClient> hubs, List<Query> models, int changesPerSecond) {
    private static final long LIFE_MILLIS = 20_000;

    /** No query of the mix has such windows, so each that is added is news to the sites. */
    private static final int WINDOW_SECONDS = 15;

    /** Returns at the end of that span. */
    void run(Span span) throws IOException, InterruptedException {
        try (var tasks = new Tasks()) {
            for (int added = 0; added < (span.length() - LIFE_MILLIS) * changesPerSecond / 2_000; added++) {
                long addAt = span.start() + 2_000L * added / changesPerSecond;
                NodeHttpClient hub = hubs.get(added % hubs.size());
                var query = new Query(
                        "churn-" + added,
                        models.reversed().get(added % models.size()).sql(),
                        WINDOW_SECONDS);
                Wait.until(addAt);
                tasks.start(() -> addAndDelete(hub, query, addAt + LIFE_MILLIS));
            }
            tasks.join();
        }
    }

    private static void addAndDelete(NodeHttpClient hub, Query query, long deleteAt)
            throws IOException, InterruptedException {
        String path = "/v1/queries/" + query.name();
        NodeHttpClient.Reply added = hub.put(path, query.definition());
        Wait.until(deleteAt);
        NodeHttpClient.Reply deleted = hub.send(hub.request(path).DELETE());
        if (!added.isOk() || !deleted.isOk()) {
            throw new IOException(hub + " answered " + added + " and then " + deleted + " for " + query.name());
        }
    }
}
