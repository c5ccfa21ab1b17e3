package skycube.app.hub;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skycube.app.NodeSetup;
import skycube.app.SmallCluster;
import skycube.app.SystemClock;
import skycube.app.link.LinkListener;
import skycube.app.link.LinkLoop;
import skycube.app.security.CertificateCatalogSigner;
import skycube.cube.Now;
import skycube.cube.Schema;
import skycube.cube.WindowSeries;
import skycube.hub.Hub;
import skycube.hub.model.StandingQuery;
import skycube.wire.Catalog;
import skycube.wire.CatalogMessage;
import skycube.wire.Connection;
import skycube.wire.DeletedIds;
import skycube.wire.Endpoint;
import skycube.wire.Fleet;
import skycube.wire.Message;
import skycube.wire.MessageCodec;
import skycube.wire.QueryDefinition;
import skycube.wire.SessionMessage;
import skycube.wire.SignedEntry;

/** A thief with the key of the node fra-3 sends catalog entries to a real hub, over TLS. */
@Timeout(120)
class StolenSiteKeyTest {
    private static final QueryDefinition QUERY = new QueryDefinition(
            7,
            "hits",
            "SELECT count(*) AS n FROM requests",
            new WindowSeries(5_000, 5_000, 5_000L << 30),
            5_000,
            false,
            "",
            0,
            false);

    private final CompletableFuture<Throwable> hubsFailure = new CompletableFuture<>();
    private final LinkLoop hubLoop = new LinkLoop(hubsFailure::complete);
    private final LinkLoop thiefLoop = new LinkLoop();
    private final BlockingQueue<Message> replies = new LinkedBlockingQueue<>();

    private SmallCluster cluster;
    private RocksStore store;
    private LinkListener listener;
    private Hub hub;
    private Connection link;
    private Fleet fleet;

    @BeforeEach
    void giveTheHubAFleetAndAQuery(@TempDir Path folder) throws Exception {
        cluster = SmallCluster.in(folder, false);
        NodeSetup east = cluster.open("east");
        store = RocksStore.open(new StoreFolder(east.data().path()), new FullDiskGuard(folder, 0, () -> 0));
        hub = new Hub(HubProcess.parts(east, hubLoop, store), SystemClock.now());
        listener = new LinkListener(hubLoop, cluster.topology().hub("east").link(), east.linkTls(hub::fleet));
        hubLoop.start(hub);

        NodeSetup thief = cluster.open("fra-3");
        thiefLoop.start(new Listener());
        link = thiefLoop.submit(_ -> thief.dialer(thiefLoop).dial("east")).join();
        send(new SessionMessage.Hello("fra", 1, 1, 1, false));
        Fleet first = Fleet.draft(cluster.topology().layout(), 1_000_000).founded(1);
        fleet = first.withFinalsMillis(2_000_000).succeeding(first, 2);
        assertThat(offer(signedBy("west", fleet), signedBy("west", QUERY))).isInstanceOf(CatalogMessage.Stored.class);
    }

    @AfterEach
    void stop() throws IOException {
        thiefLoop.close();
        listener.close();
        if (!hubsFailure.isDone()) {
            StalledHubTest.stopForGood(hubLoop);
        }
        store.close();
    }

    @Test
    void theThiefCannotDeleteAllQueries() throws Exception {
        List<SignedEntry> all =
                SignedEntry.unsigned(List.of(new DeletedIds(Long.MIN_VALUE, -2), new DeletedIds(0, Long.MAX_VALUE)));

        assertRefused(all.toArray(SignedEntry[]::new));
    }

    @Test
    void theThiefCannotStopTheHubWithAFleetOfAnotherSchema() throws Exception {
        var other = new Schema("other", Schema.CDN.fields(), List.of());
        var forged = new Fleet(1L << 40, 0, other, fleet.hubs(), List.of(), 1, fleet.history());

        assertRefused(signedBy("fra-3", forged));
    }

    @Test
    void aGenuineProofDoesNotFitAnAlteredEntry() throws Exception {
        var genuine = signedBy("west", new DeletedIds(QUERY.id() - 2, QUERY.id() - 1));

        assertRefused(
                new SignedEntry(new DeletedIds(QUERY.id() - 2, QUERY.id()), genuine.proof()),
                new SignedEntry(
                        QUERY.tombstone("hits", 1), signedBy("west", QUERY).proof()));
    }

    @Test
    void anEntryOfAnotherClustersHubIsRefused(@TempDir Path folder) throws Exception {
        var staging =
                new CertificateCatalogSigner(SmallCluster.in(folder, false).secrets(), "west");

        assertRefused(signed(staging, DeletedIds.of(QUERY)));
    }

    @Test
    void replayedEntriesChangeNothing() throws Exception {
        offer(signedBy("west", QUERY.tombstone("hits", 1)));

        offer(signedBy("west", fleet.withFinalsMillis(1_000_000).founded(1)), signedBy("west", QUERY));

        assertThat(query()).isEmpty();
        assertThat(hub.fleet()).isEqualTo(fleet);
    }

    private void assertRefused(SignedEntry... forged) throws Exception {
        assertThat(offer(forged))
                .isEqualTo(new CatalogMessage.Unproved(
                        Stream.of(forged).map(SignedEntry::digest).toList()));
        assertThat(query()).contains(QUERY);
        assertThat(hub.fleet()).isEqualTo(fleet);
    }

    /** Returns the hub's verdict. */
    private Message offer(SignedEntry... entries) throws InterruptedException {
        send(new CatalogMessage.Definitions(List.of(entries), true));
        while (true) {
            Message reply = replies.take();
            if (reply instanceof CatalogMessage.Stored
                    || reply instanceof CatalogMessage.Unproved
                    || reply instanceof SessionMessage.Refused) {
                return reply;
            }
        }
    }

    private void send(Message message) {
        thiefLoop
                .submit(_ -> {
                    link.send(MessageCodec.encode(message));
                    return message;
                })
                .join();
    }

    private Optional<QueryDefinition> query() {
        return hubLoop.submit(_ -> hub.query("hits").map(StandingQuery::definition))
                .join();
    }

    private SignedEntry signedBy(String node, Catalog.Entry entry) {
        return signed(new CertificateCatalogSigner(cluster.secrets(), node), entry);
    }

    private static SignedEntry signed(CertificateCatalogSigner keys, Catalog.Entry entry) {
        return keys.sign(entry);
    }

    private final class Listener implements Endpoint {
        @Override
        public void onMessage(Connection from, byte[] message, Now now) {
            replies.add(MessageCodec.decode(message));
        }

        @Override
        public void onClose(Connection connection, Now now) {
            replies.add(new SessionMessage.Refused("the hub has hung up"));
        }

        @Override
        public void poll(Now now) {}
    }
}
