package skycube.site.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skycube.site.ingest.NdjsonReaderTest.GOOD;
import static skycube.site.ingest.NdjsonReaderTest.NOW;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.BatchCodec;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Schema;
import skycube.site.SiteLog.Outcome;
import skycube.site.SiteLog.Receipt;
import skycube.site.SiteLog.Refusal;
import skycube.site.SiteLog.Submission;
import skycube.site.SiteTime;
import skycube.site.log.state.Command;
import skycube.site.log.state.CommandCodec;
import skycube.site.log.state.LogState;
import skycube.site.log.state.MemoryRecords;
import skycube.site.log.state.OutcomeCodec;
import skycube.wire.ClusterLayout;
import skycube.wire.Fleet;
import skycube.wire.SignedEntry;

/** Three nodes over one log take the same body again and again from producers without a name. */
class UnnamedRetryTest {
    private static final List<String> NODES = List.of("a", "b", "c");

    private final MemoryRecords records = new MemoryRecords();
    private final Map<String, UnsequencedRequestOutcomes> attempts = new HashMap<>();
    /** The other nodes cannot reach "a" from the test's start until then. */
    private long cutOffUntil;

    private Runnable beforeAsking = () -> {};
    private Runnable afterAsking = () -> {};
    private LogState log = new LogState(records);
    private long clock = NOW;
    private String mapping = "";
    private final IngestService ingest =
            new IngestService(Schema.CDN, () -> SiteTime.exactly(clock), this::append, Long.MAX_VALUE);

    @TempDir
    private Path sharedMemory;

    @AfterEach
    void stop() throws IOException {
        for (UnsequencedRequestOutcomes node : attempts.values()) {
            node.close();
        }
    }

    @BeforeEach
    void begin() {
        log.apply(new Command.Seal(NOW, 0));
        NODES.forEach(this::start);
    }

    @Test
    void aRetryAtAnyNodeGetsTheFirstReceiptHoweverOftenItFails() {
        Outcome first = send("a", "edge", false);

        assertThat(send("b", "edge", false)).isEqualTo(first);
        assertThat(send("b", "edge", false)).isEqualTo(first);
        assertThat(send("c", "edge", true)).isEqualTo(first);
        assertThat(savedBatches()).isEqualTo(1);
    }

    @Test
    void anEqualBodyIsSavedOnceTheEarlierOneHasHadIts200() {
        send("a", "edge", true);
        send("b", "edge", false);
        send("c", "edge", true);
        send("c", "edge", true);

        assertThat(savedBatches()).isEqualTo(3);
    }

    @Test
    void anEqualBodyFromElsewhereOrAfterADayIsNoRetry() {
        send("a", "edge", false);
        send("a", "other edge", true);
        clock += 86_400_001;
        send("a", "edge", true);

        assertThat(savedBatches()).isEqualTo(3);
    }

    @Test
    void aRetryCountsOnceAfterAnOutageOfHours() {
        Outcome first = send("a", "edge", false);
        clock += 3 * 3_600_000;
        log.apply(new Command.Seal(clock, 0));
        send("a", "other edge", false);

        assertThat(send("a", "edge", true)).isEqualTo(first);
    }

    @Test
    void aLogWhoseFleetHasFormat8ForgetsAnUnnamedBatchAfterTenMinutes() {
        Fleet fleet = Fleet.draft(new ClusterLayout(Schema.CDN, List.of(), List.of()), 1)
                .withFormat(8);
        log.apply(new Command.Remember(SignedEntry.unsigned(List.of(fleet))));
        send("a", "edge", false);
        clock += 600_001;
        send("a", "edge", true);

        assertThat(savedBatches()).isEqualTo(2);
    }

    @Test
    void anEqualBodyUnderAnotherMappingIsSavedAndLeavesTheFirstItsReceipt() {
        Outcome first = send("a", "edge", false);
        mapping = "domain=default b.example";
        assertThat(send("b", "edge", true)).isNotEqualTo(first);

        mapping = "";
        assertThat(send("c", "edge", true)).isEqualTo(first);
    }

    @Test
    void inDoubtItIsSaved() throws IOException {
        send("a", "edge", false);
        cutOffUntil = NOW + 7_000;
        send("b", "edge", true);
        assertThat(savedBatches()).isEqualTo(2);

        send("c", "other edge", false);
        reboot("c");
        send("c", "other edge", true);
        assertThat(savedBatches()).isEqualTo(4);
    }

    @Test
    void aRetryCountsOnceAlthoughItsFirstNodeHasRestarted() {
        send("a", "edge", false);
        start("a");
        send("b", "edge", true);

        assertThat(savedBatches()).as("the saved batches").isEqualTo(1);
    }

    /** Only that node knows whether the sender got its 200. So the site must treat a retry and a second, equal batch alike. */
    @ParameterizedTest(name = "the first request got its 200: {0}")
    @ValueSource(booleans = {true, false})
    void anEqualBodyIsSavedIfTheNodeThatTookTheFirstStaysAway(boolean wasAnswered) {
        Outcome first = send("a", "edge", wasAnswered);
        cutOffUntil = Long.MAX_VALUE;

        assertThat(send("b", "edge", true)).isInstanceOf(Receipt.class).isNotEqualTo(first);
        assertThat(savedBatches()).isEqualTo(2);
    }

    @Test
    void aRetryCountsOnceIfTheNodeWasKilledWhileItWaitedForTheLog() {
        var killed = new IngestService(
                Schema.CDN,
                () -> SiteTime.exactly(clock),
                batch -> append(batch).thenCompose(_ -> CompletableFuture.failedFuture(new IOException("killed"))),
                Long.MAX_VALUE);
        assertThatThrownBy(() -> take(killed, new UnsequencedRequest(attempts.get("a"), "edge", mapping, () -> false)))
                .hasMessageContaining("killed");
        start("a");
        start("a");

        send("a", "edge", true);

        assertThat(savedBatches()).isEqualTo(1);
    }

    @Test
    void anEqualBodyIsSavedIfTheNodeWasKilledWhileItWroteThe200() {
        take(new UnsequencedRequest(attempts.get("a"), "edge", mapping, () -> false));
        start("a");

        send("a", "edge", true);

        assertThat(savedBatches()).isEqualTo(2);
    }

    @Test
    void aSecondProcessDoesNotTakeTheFirstOnesRequestsForFailed() {
        assertThatThrownBy(() -> UnansweredRequestFile.open(sharedMemory.resolve("a")))
                .hasMessageContaining("cannot lock");
    }

    @Test
    void aRetryWaitsForANodeThatIsCutOffForLessThanSixSeconds() {
        Outcome first = send("a", "edge", false);
        cutOffUntil = NOW + 5_000;

        assertThat(send("b", "edge", true)).isEqualTo(first);
    }

    @Test
    void aCheckpointRemembersTheBodies() {
        Outcome first = send("a", "edge", false);
        var out = new ByteWriter();
        log.write(out);
        log = LogState.read(new ByteReader(out.toArray()), records);

        assertThat(send("b", "edge", true)).isEqualTo(first);
    }

    @Test
    void aRequestThatComesAfterItsOwnRetryAndHasNoClientIsNotSaved() {
        send("b", "edge", true);
        try (var stale = new UnsequencedRequest(attempts.get("a"), "edge", mapping, () -> true)) {
            assertThat(take(stale)).isInstanceOf(Refusal.class);
        }
        assertThat(savedBatches()).isEqualTo(1);
    }

    /** A node that wakes from a pause has all the tries in hand at once that timed out meanwhile. */
    @Test
    void aRetryCountsOnceHoweverManyOtherTriesClaimTheReceiptBeforeIt() {
        Outcome first = send("a", "edge", false);
        var otherTries = new AtomicInteger(10);
        beforeAsking = () -> {
            if (otherTries.getAndDecrement() > 0) {
                send("a", "edge", false);
            }
        };

        assertThat(send("b", "edge", true)).isEqualTo(first);
        assertThat(savedBatches()).isEqualTo(1);
    }

    @Test
    void aRetryWaitsForTheEndOfTheRequestThatItMayRepeat() {
        var first = new UnsequencedRequest(attempts.get("a"), "edge", mapping, () -> false);
        Outcome receipt = take(first);
        afterAsking = first::close;

        assertThat(send("b", "edge", true)).isEqualTo(receipt);
    }

    @Test
    void amongEqualBodiesAtOnceEach200StandsForABatchOfItsOwn() throws Exception {
        List<Long> positions = Collections.synchronizedList(new ArrayList<>());
        try (var senders = Executors.newFixedThreadPool(8)) {
            for (int batch = 0; batch < 400; batch++) {
                var random = new SplittableRandom(batch);
                senders.execute(() -> {
                    while (random.nextInt(3) == 0) {
                        send(NODES.get(random.nextInt(3)), "edge", false);
                    }
                    positions.add(((Receipt) send(NODES.get(random.nextInt(3)), "edge", true)).position());
                });
            }
        }
        assertThat(positions).hasSize(400).doesNotHaveDuplicates();
    }

    private void start(String node) {
        Map<String, OtherNode> peers = NODES.stream()
                .filter(other -> !other.equals(node))
                .collect(Collectors.toMap(other -> other, OtherNode::new));
        Executor afterPause = next -> {
            clock += 100;
            next.run();
        };
        try {
            if (attempts.containsKey(node)) {
                attempts.get(node).close();
            }
            attempts.put(
                    node,
                    new UnsequencedRequestOutcomes(
                            node,
                            peers,
                            () -> clock,
                            afterPause,
                            UnansweredRequestFile.open(sharedMemory.resolve(node))));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void reboot(String node) throws IOException {
        Files.delete(sharedMemory.resolve(node));
        start(node);
    }

    private final class OtherNode implements UnsequencedRequestOutcomes.Peer {
        private final String name;

        OtherNode(String name) {
            this.name = name;
        }

        @Override
        public CompletableFuture<Boolean> hasAttemptFailed(long id, long syntax) {
            if (isCutOff()) {
                return CompletableFuture.failedFuture(new IOException("no way"));
            }
            beforeAsking.run();
            CompletableFuture<Boolean> answer = attempts.get(name).hasFailedHere(id, syntax);
            afterAsking.run();
            return answer;
        }

        @Override
        public long unansweredMillis() {
            return isCutOff() ? clock - NOW : 0;
        }

        private boolean isCutOff() {
            return name.equals("a") && clock < cutOffUntil;
        }
    }

    private Outcome send(String node, String source, boolean isAnswered) {
        try (var request = new UnsequencedRequest(attempts.get(node), source, mapping, () -> false)) {
            Outcome outcome = take(request);
            if (isAnswered) {
                request.onAnswered();
            }
            return outcome;
        }
    }

    private Outcome take(UnsequencedRequest request) {
        return take(ingest, request);
    }

    private static Outcome take(IngestService ingest, UnsequencedRequest request) {
        try {
            var body = new ByteArrayInputStream(GOOD.getBytes(UTF_8));
            return ingest.take(new IngestService.Request(
                    body, Format.NDJSON, LineSyntax.STRICT, BodyCompression.IDENTITY, null, "peer", request));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private synchronized CompletableFuture<Outcome> append(Submission submission) {
        byte[] command = CommandCodec.encode(new Command.Save(submission, BatchCodec.encode(submission.batch())));
        Outcome outcome = log.apply(CommandCodec.decode(Schema.CDN, command)).orElseThrow();
        return CompletableFuture.completedFuture(OutcomeCodec.decode(OutcomeCodec.encode(outcome)));
    }

    private long savedBatches() {
        return log.position() - 1;
    }
}
