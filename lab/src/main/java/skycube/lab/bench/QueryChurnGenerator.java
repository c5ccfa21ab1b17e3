package skycube.lab.bench;

import java.io.IOException;
import java.util.List;
import skycube.cube.Span;
import skycube.lab.audit.Findings;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Tasks;
import skycube.lab.client.Wait;
import skycube.lab.traffic.Query;

/** Adds and deletes queries all through a run, as the operators of a large fleet do. A change that fails is a violation, and the run goes on. */
record QueryChurnGenerator(List<NodeHttpClient> hubs, List<Query> models, int changesPerSecond, Findings findings) {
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

    private void addAndDelete(NodeHttpClient hub, Query query, long deleteAt) throws InterruptedException {
        String path = "/v1/queries/" + query.name();
        try {
            NodeHttpClient.Reply added = hub.put(path, query.definition());
            Wait.until(deleteAt);
            NodeHttpClient.Reply deleted = hub.send(hub.request(path).DELETE());
            if (!added.isOk() || !deleted.isOk()) {
                findings.violation(
                        "change-failed", hub + " answered " + added + " and then " + deleted + " for " + query.name());
            }
        } catch (IOException noReply) {
            findings.violation("change-failed", hub + " did not answer for " + query.name() + ": " + noReply);
        }
    }
}
