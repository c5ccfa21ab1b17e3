package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import skycube.cube.FileOperations;
import skycube.cube.Span;
import skycube.site.log.port.ConnectionPurpose;
import skycube.site.log.port.LogPort;
import skycube.site.log.port.NodeMessage;
import skycube.site.log.port.NodeTls;
import skycube.site.log.port.PeerDialer;
import skycube.site.log.port.PeerSocket;
import skycube.site.log.port.RpcClient;
import skycube.testing.UsesProcesses;

/** Real processes run out of disk, memory and patience, and meet strangers. */
@Execution(ExecutionMode.CONCURRENT)
@UsesProcesses(nodes = 9)
class LimitsTest {
    private static final byte[] STATUS_REQUEST = new StatusRequest("n1", 0, AppliedLogEnd.NONE).encode();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void aFollowerTakesTheLargestBatchAndTheCatalog() throws Exception {
        try (var site = new TestSite(folder, "-Xmx256m")) {
            NodeProcess follower = site.others(site.leader()).getFirst();
            assertThat(site.offer(follower, 4_096, 4_096)).startsWith("SAVED");
            site.await(
                    "the definition to be committed",
                    () -> follower.ask("remember 7").equals("true"));

            site.assertEveryNodeHasEveryReceiptOnce();
            assertThat(site.nodes).allMatch(node -> node.ask("remember 7").equals("true"));
        }
    }

    @Test
    void aSealWaitsForABatchThatIsSlowInsideAFollower() throws Exception {
        try (var site = new TestSite(folder)) {
            NodeProcess follower = site.others(site.leader()).getFirst();
            assertThat(follower.ask("slowly 7000")).isEqualTo("LATE 0");
        }
    }

    @Test
    void batchesAreRefusedWhileTheLeaderCannotKeepUp() throws Exception {
        try (var site = new TestSite(folder);
                var senders = Executors.newFixedThreadPool(8)) {
            NodeProcess leader = site.leader();
            leader.ask("stick true");
            var replies = new ArrayList<Future<String>>();
            for (int i = 0; i < 200; i++) {
                replies.add(senders.submit(() -> site.offer(leader, 1_000, 1_400)));
            }
            senders.close();
            leader.ask("stick false");

            assertThat(replies)
                    .filteredOn(reply -> reply.resultNow().startsWith("OVERLOADED"))
                    .hasSizeGreaterThan(190);
            site.assertEveryNodeHasEveryReceiptOnce();
        }
    }

    @Test
    void aNodeWhoseWritesFailForLackOfRoomLeavesAndReturnsByItself() throws Exception {
        try (var site = new TestSite(folder, "-DcheckpointBytes=1")) {
            NodeProcess leader = site.leader();
            site.save(5);
            NodeProcess peer = fillWithAPeer(site, leader);
            Path draft = leader.folder.resolve("checkpoint.draft");
            site.await("the draft's name to be free", () -> tryToLink(draft, "/dev/full"));

            awaitFailedWrite(site, leader);
            peer.setDiskFull(false);
            assertThat(site.offer(leader, 1, 4)).startsWith("DISK_FULL");
            site.save(5);
            Files.delete(draft);
            leader.setDiskFull(false);
            site.assertEveryNodeHasEveryReceiptOnce();
        }
    }

    @Test
    void aFailedWriteToTheRaftLogIsWaitedOutOnlyIfTheDiskIsFull() throws Exception {
        try (var site = new TestSite(folder)) {
            site.saveMegabytes(1);
            for (NodeProcess node : List.of(site.others(site.leader()).getFirst(), site.leader())) {
                NodeProcess peer = fillWithAPeer(site, node);
                node.limitFileSize("500000");
                awaitFailedWrite(site, node);
                peer.setDiskFull(false);
                site.save(3);
                node.limitFileSize("unlimited");
                node.setDiskFull(false);
                site.assertEveryNodeHasEveryReceiptOnce();
                site.saveMegabytes(1);
            }

            NodeProcess broken = site.leader();
            broken.limitFileSize("500000");
            site.await("the node to stop", () -> !broken.isAlive());
            assertThat(broken.exitCode()).isEqualTo(NodeMain.FATAL_EXIT);
        }
    }

    /** Writes to {@code /dev/null} succeed, and its fsync fails. */
    @Test
    void aFailedFsyncStopsTheNode() throws Exception {
        try (var site = new TestSite(folder, "-DcheckpointBytes=1")) {
            NodeProcess leader = site.leader();
            Path draft = leader.folder.resolve("checkpoint.draft");
            site.await("the draft's name to be free", () -> tryToLink(draft, "/dev/null"));

            site.await("the node to stop", () -> !leader.isAlive());
            assertThat(leader.exitCode()).isEqualTo(NodeMain.FATAL_EXIT);
            Files.delete(draft);
            leader.start();
            site.assertEveryNodeHasEveryReceiptOnce();
        }
    }

    /** Ratis would close its server, and leave a process that looks alive. */
    @Test
    void aFailureWhileApplyingStopsTheNode() throws Exception {
        try (var site = new TestSite(folder)) {
            NodeProcess follower = site.others(site.leader()).getFirst();
            site.assertEveryNodeHasEveryReceiptOnce();
            Path segment = follower.files(".*\\.records").getFirst();
            Files.move(segment, folder.resolve("aside"));
            Files.createDirectory(segment);
            site.save(1);

            site.await("the node to stop", () -> !follower.isAlive());
            assertThat(follower.exitCode()).isEqualTo(NodeMain.FATAL_EXIT);
        }
    }

    @Test
    void recordsExpireOnlyOnceNoQueryNeedsThem() throws Exception {
        try (var site = new TestSite(folder, "-Dretention=5", "-DcheckpointBytes=1")) {
            long began = Span.sliceOf(System.currentTimeMillis());
            site.nodes.forEach(node -> node.ask("need " + began));
            assertThat(site.offer(site.leader(), 10, 40)).startsWith("SAVED");
            NodeProcess node = site.nodes.getFirst();
            site.await("the retention to pass", () -> Long.parseLong(node.ask("sealed")) >= began + 20_000);
            assertThat(Long.parseLong(node.ask("keptFrom"))).isEqualTo(began);
            assertThat(node.files(".*\\.records")).hasSize(1);

            site.nodes.forEach(each -> each.ask("need " + Long.MAX_VALUE));
            site.await(
                    "the file to go",
                    () -> FileOperations.list(node.folder.resolve("records")).isEmpty());
        }
    }

    /** A batch that the others cannot decode would stop all three, again at every restart. */
    @Test
    void aNodeWithOtherFieldsIsKeptOutAndSaysWhy() throws Exception {
        try (var site = new TestSite(folder)) {
            NodeProcess odd = site.others(site.leader()).getFirst();
            odd.kill();
            odd.wipe();
            Files.createFile(folder.resolve("narrow" + odd.number));
            odd.start();

            site.await("the node to stop", () -> !odd.isAlive());
            assertThat(odd.exitCode()).isEqualTo(NodeMain.REFUSED_EXIT);
            assertThat(odd.logFile()).content().contains("this site's log has other fields");
            site.assertHaveEveryReceiptOnce(site.others(odd));
        }
    }

    @Test
    void nodesThatWaitForOneWithOtherFieldsDoNotOfferToAcceptALoss() throws Exception {
        try (var site = new TestSite(folder)) {
            NodeProcess odd = site.nodes.getFirst();
            for (NodeProcess node : site.nodes) {
                node.powerOff();
            }
            odd.wipe();
            Files.createFile(folder.resolve("narrow" + odd.number));
            site.startAll();

            for (NodeProcess node : site.nodes) {
                site.awaitHealth(node, "its schema has other fields");
                assertThat(node.ask("health")).doesNotContain(Recovery.OVERRIDE);
            }
        }
    }

    @Test
    void theLogPortAnswersOnlyThoseWithTheSitesCertificate() throws Exception {
        try (var site = new TestSite(folder)) {
            TestKeys own = TestKeys.load(folder.resolve("keys.p12"));
            TestKeys foreign = TestKeys.load(TestKeys.make(folder.resolve("foreign.p12")));
            int port = site.ports[0];
            var friend = new NodeTls(own.keys(), own.trust());
            site.await("a status", () -> answers(friend, site));
            assertThat(answers(new NodeTls(foreign.keys(), own.trust()), site)).isFalse();
            assertThat(answers(new NodeTls(own.keys(), foreign.trust()), site)).isFalse();
            try (var plain = new Socket("127.0.0.1", port)) {
                plain.getOutputStream().write(new byte[] {0, 0, 0, 2, 1, 0, 0, 0, 0, 'n', '0'});
                assertThat(plain.getInputStream().read())
                        .as("the end, or an alert of TLS")
                        .isIn(-1, 21);
            }
        }
    }

    @Test
    void strangersAtTheLogPortDisplaceEachOtherButNoNode() throws Exception {
        var strangers = new ArrayList<Socket>();
        try (var site = new TestSite(folder)) {
            TestKeys own = TestKeys.load(folder.resolve("keys.p12"));
            var friend = new NodeTls(own.keys(), own.trust());
            site.awaitAllServing();
            var proven = new PeerSocket();
            new PeerDialer(friend, "n0", "127.0.0.1", site.ports[0])
                    .connect(proven, ConnectionPurpose.CALLS, Duration.ofSeconds(10));
            for (int i = 0; i < 300; i++) {
                strangers.add(new Socket("127.0.0.1", site.ports[0]));
            }

            strangers.getFirst().setSoTimeout(5_000); // A handshake's own time would end only later.
            strangers.getFirst().getInputStream().readAllBytes();
            proven.write(new NodeMessage(PeerCall.STATUS.ordinal(), STATUS_REQUEST));
            assertThat(proven.read().result()).isNotEmpty();
            proven.close();
            site.await("a status", () -> answers(friend, site));
        } finally {
            for (Socket stranger : strangers) {
                stranger.close();
            }
        }
    }

    @Test
    void aNodeThatOpensTooManyConnectionsToALogPortLosesItsOldest() throws Exception {
        var opened = new ArrayList<PeerSocket>();
        TestKeys own = TestKeys.load(TestKeys.make(folder.resolve("keys.p12")));
        var friend = new NodeTls(own.keys(), own.trust());
        try (var port = new LogPort(friend, "n0")) {
            port.offer(ConnectionPurpose.CALLS, PeerSocket::read);
            var dialer = new PeerDialer(friend, "n0", "127.0.0.1", port.open("127.0.0.1", 0));
            for (int i = 0; i < 97; i++) {
                opened.add(new PeerSocket());
                dialer.connect(opened.getLast(), ConnectionPurpose.CALLS, Duration.ofSeconds(60));
            }

            opened.getFirst().limitSilence(Duration.ofSeconds(60));
            assertThatIOException().isThrownBy(opened.getFirst()::read).isNotInstanceOf(SocketTimeoutException.class);
        } finally {
            opened.forEach(PeerSocket::close);
        }
    }

    /** Alone with a full disk the node would step aside, and write nothing. Returns the follower that is full too. */
    private static NodeProcess fillWithAPeer(TestSite site, NodeProcess node) throws Exception {
        NodeProcess peer = site.others(site.leader()).stream()
                .filter(other -> other != node)
                .findFirst()
                .orElseThrow();
        peer.setDiskFull(true);
        site.awaitHealth(peer, "stepped aside");
        node.setDiskFull(true);
        return peer;
    }

    /** A site with two full disks refuses records, but still stores queries. */
    private static void awaitFailedWrite(TestSite site, NodeProcess node) throws Exception {
        site.await("a write to fail", () -> {
            node.ask("remember " + System.currentTimeMillis());
            return node.health().contains("the log is not running");
        });
        assertThat(node.logFile()).content().contains("leaves the log until there is room");
    }

    private static boolean answers(NodeTls tls, TestSite site) {
        try (var channel = new RpcClient(new PeerDialer(tls, "n0", "127.0.0.1", site.ports[0]))) {
            return channel.call(PeerCall.STATUS.ordinal(), STATUS_REQUEST)
                    .handle((_, failure) -> failure == null)
                    .join();
        }
    }

    private static boolean tryToLink(Path name, String target) throws IOException {
        try {
            Files.createSymbolicLink(name, Path.of(target));
            return true;
        } catch (FileAlreadyExistsException _) {
            return false;
        }
    }
}
