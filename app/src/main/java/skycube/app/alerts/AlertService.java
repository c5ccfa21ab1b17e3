package skycube.app.alerts;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import skycube.app.NodeSetup;
import skycube.app.SystemClock;
import skycube.app.link.LinkLoop;
import skycube.app.topology.AlertmanagerUrl;
import skycube.hub.alerts.Alerting;
import skycube.hub.alerts.AnswerFeed;
import skycube.hub.model.HeapShare;
import skycube.hub.model.Store;

/** Gives a hub's {@link Alerting} its turns, its workers and its senders. They last as long as the process. */
public final class AlertService {
    private static final Duration TURN_GAP = Duration.ofMillis(200);
    private static final long REQUEST_TIMEOUT_MILLIS = 10_000;

    private final Alerting alerting;
    private final List<AlertmanagerSender> senders;

    /** Recovers the alerts from the store. */
    public AlertService(NodeSetup node, AnswerFeed feed, Store store) {
        List<AlertmanagerUrl> urls = node.topology().alertmanagers();
        alerting = new Alerting(
                feed,
                store,
                new Alerting.Workers(threads("alerts-", 2), threads("large-alerts-", 1), threads("alert-store-", 1)),
                urls.size(),
                HeapShare.ALERTS.ofThisProcess(),
                SystemClock::now);
        URI self = node.topology().url(node.topology().httpOf(node.name()));
        senders = IntStream.range(0, urls.size())
                .mapToObj(i -> new AlertmanagerSender(alerting.outbox(), i, urls.get(i), self, REQUEST_TIMEOUT_MILLIS))
                .toList();
    }

    public void start(LinkLoop loop) {
        senders.forEach(Thread.ofPlatform().name("alertmanager-", 0).daemon()::start);
        Thread.ofPlatform().name("alert-turns").daemon().start(() -> takeTurns(loop));
    }

    public AlertRenderer reports() {
        return new AlertRenderer(alerting, senders);
    }

    private void takeTurns(LinkLoop loop) {
        while (true) {
            loop.submit(now -> {
                        alerting.poll(now);
                        return now;
                    })
                    .join();
            LockSupport.parkNanos(TURN_GAP.toNanos());
        }
    }

    private static Executor threads(String prefix, int count) {
        return Executors.newFixedThreadPool(
                count, Thread.ofPlatform().name(prefix, 0).daemon().factory());
    }
}
