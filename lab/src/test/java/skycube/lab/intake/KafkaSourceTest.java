package skycube.lab.intake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.math.BigInteger;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.cube.Digest;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.Wait;
import skycube.lab.cluster.Cluster;
import skycube.lab.cluster.NodeProcess;
import skycube.lab.cluster.TopologyBuilder;
import skycube.testing.UsesProcesses;

/** Real {@code skycube consume} processes between a real broker and a real site. Each record has its number as its bytes. */
@UsesProcesses
class KafkaSourceTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @TempDir
    private static Path folder;

    private static KafkaBroker broker;
    private static Cluster cluster;

    @BeforeAll
    static void start() throws Exception {
        broker = new KafkaBroker(Files.createDirectory(folder.resolve("kafka")));
        TopologyBuilder blueprint = TopologyBuilder.local(0);
        blueprint.addSite(List.of("127.0.0.1")).put("lateness", "10s"); // The test's machine may be busy.
        cluster = Cluster.start(blueprint, folder);
        Files.writeString(
                folder.resolve("client.properties"), "\uFEFFsession.timeout.ms=3000\r\nheartbeat.interval.ms=300\r\n");
    }

    @AfterAll
    static void stop() throws IOException {
        try (var _ = broker) {
            cluster.close();
        }
    }

    @Test
    void eachRecordIsSavedOnceInItsOwnWindowOrKeptOnceThroughCrashesPausesAndRebalances() throws Exception {
        broker.createTopic("edge", 4);
        var isWriting = new AtomicBoolean(true);
        var traffic = new FutureTask<>(() -> writeWhile("edge", 4, KafkaSourceTest::isBad, isWriting));
        try (var survivor = consume("edge")) {
            try (var victim = consume("edge")) {
                broker.awaitMembers("skycube-edge", 2);
                Wait.until("the leases", PATIENCE, () -> leases() == 4);
                Thread.ofVirtual().start(traffic);
                Wait.until("records", PATIENCE, () -> saved("edge").size() > 1_000);
                killWithBatchesInDoubt(victim);
            }
            try (var _ = consume("edge")) {
                broker.awaitMembers("skycube-edge", 2);
                survivor.signal("STOP");
                broker.awaitMembers("skycube-edge", 1);
                survivor.signal("CONT");
                broker.awaitMembers("skycube-edge", 2);
            }
        } finally {
            isWriting.set(false);
        }
        int written = traffic.get();

        assertThat(exitCodeOf("edge", "--once")).isZero();

        List<JsonNode> saved = saved("edge");
        assertThat(numbersOf(saved))
                .isEqualTo(IntStream.range(0, written)
                        .filter(number -> !isBad(number))
                        .boxed()
                        .toList());
        assertThat(saved.stream()
                        .filter(record -> !record.path("booked").equals(record.path("ts")))
                        .count())
                .as("late")
                .isZero();
        assertThat(broker.valuesOf("edge.rejected")).doesNotHaveDuplicates().hasSize(written - saved.size());
        assertThat(leases()).isZero();
    }

    @Test
    void slipsWithTheFormatOrTheGroupLoseNothingAndSaveNothingTwice() throws Exception {
        broker.createTopic("slips", 1);
        write("slips", 0, 0, 10);
        assertThat(exitCodeOf("slips", "--once")).as("without --start").isEqualTo(2);
        assertThat(exitCodeOf("slips", "--once", "--start=beginning", "--format=envoy"))
                .isEqualTo(2);
        assertThat(exitCodeOf("slips.rejected", "--once", "--start=beginning")).isZero();

        broker.admin()
                .createPartitions(Map.of("slips", NewPartitions.increaseTo(2)))
                .all()
                .get();
        write("slips", 1, 10, 20);
        assertThat(exitCodeOf("slips", "--once", "--start=end")).isZero();

        broker.admin().deleteConsumerGroups(List.of("skycube-slips")).all().get();
        write("slips", 1, 20, 30);
        assertThat(exitCodeOf("slips", "--once", "--start=end")).isZero();

        assertThat(numbersOf(saved("slips")))
                .isEqualTo(IntStream.range(0, 30).boxed().toList());
    }

    @Test
    void itReadsAndKeepsRecordsOverTlsWithSaslAndNamesEachSlip() throws Exception {
        broker.createTopic("secure", 1);
        write("secure", 0, 0, 10);
        try (var producer = broker.producer()) {
            producer.send(new ProducerRecord<>("secure", "garbage")).get();
        }
        String trust = "ssl.truststore.location=" + broker.keys() + "\nssl.truststore.password=secret\n";

        assertThat(consumeSecurely("wrong", trust)).startsWith("70 ").contains("Authentication failed");
        assertThat(consumeSecurely("right", "")).startsWith("70 ").contains("unable to find valid certification path");
        assertThat(consumeSecurely("right", trust)).startsWith("0 ");

        assertThat(saved("secure")).hasSize(10);
        assertThat(broker.valuesOf("secure.rejected")).containsExactly("garbage");
    }

    @Test
    void aRunningMemberReadsAllOfATopicThatIsMadeAnewAndMakesItsRejectedTopicAgain() throws Exception {
        broker.createTopic("anew", 1);
        write("anew", 0, 0, 10);
        try (var member = consume("anew", "--start=beginning")) {
            Wait.until("the old topic's records", PATIENCE, () -> saved("anew").size() == 10);
            broker.admin().deleteTopics(List.of("anew", "anew.rejected")).all().get();
            broker.createTopic("anew", 1);
            write("anew", 0, 10, 40);
            writeValue("anew", "garbage");
            Wait.until(
                    "the new topic's last record",
                    PATIENCE,
                    () -> numbersOf(saved("anew")).contains(39));
            terminate(member);
        }
        assertThat(exitCodeOf("anew", "--once")).isIn(0, 2); // The garbage may be all that is left for it.

        assertThat(numbersOf(saved("anew")))
                .isEqualTo(IntStream.range(0, 40).boxed().toList());
        assertThat(broker.valuesOf("anew.rejected")).containsExactly("garbage");
        assertThat(leases()).isZero();
    }

    @Test
    void aGroupThatIsDeletedAfterAKillLosesNeitherAQuietPartitionsRecordsNorRejectedOnes() throws Exception {
        broker.createTopic("deleted", 2);
        write("deleted", 1, 100, 105);
        try (var victim = consume("deleted", "--start=end")) {
            Wait.until("the leases", PATIENCE, () -> leases() == 2);
            writeValue("deleted", "early garbage");
            long writtenMillis = System.currentTimeMillis();
            Wait.until("renewals", PATIENCE, () -> leastSentThrough() > writtenMillis);
            try (var producer = broker.transactionalProducer()) {
                producer.beginTransaction();
                var _ = producer.send(new ProducerRecord<>("deleted", 0, null, "late garbage"));
                var _ = producer.send(new ProducerRecord<>("deleted", 0, null, line("deleted", 0)));
                producer.commitTransaction();
                killWithBatchesInDoubt(victim);
            }
        }
        broker.deleteGroup("skycube-deleted");
        write("deleted", 0, 1, 5);
        write("deleted", 1, 5, 10);

        assertThat(exitCodeOf("deleted", "--start=end", "--once")).isZero();

        assertThat(numbersOf(saved("deleted")))
                .isEqualTo(IntStream.range(0, 10).boxed().toList());
        assertThat(broker.valuesOf("deleted.rejected")).containsExactly("early garbage", "late garbage");
    }

    @Test
    void neitherTheLeaseNorOnceGetsPastRecordsBehindAnOpenTransaction() throws Exception {
        broker.createTopic("open", 2);
        assertThat(exitCodeOf("open", "--once")).isZero(); // So the leases must be taken again at the same offsets.
        try (var producer = broker.transactionalProducer()) {
            producer.beginTransaction();
            producer.send(new ProducerRecord<>("open", 0, null, "aborted")).get();
            long beforeMillis = System.currentTimeMillis();
            write("open", 0, 0, 10);
            try (var member = consume("open", "--start=beginning", "--once")) {
                Wait.until(
                        "the other partition's lease",
                        PATIENCE,
                        () -> sentThrough().anyMatch(millis -> millis > beforeMillis));
                assertThat(leastSentThrough()).isLessThan(beforeMillis);

                producer.abortTransaction();
                assertThat(member.exitCode()).isZero();
            }
        }
        assertThat(saved("open")).hasSize(10);
    }

    @Test
    void aRebalanceHandsAPartitionToAMemberWithAnotherFormatWithoutALoss() throws Exception {
        broker.createTopic("rolling", 2);
        var isWriting = new AtomicBoolean(true);
        var traffic = new FutureTask<>(() -> writeWhile("rolling", 2, number -> number % 3 == 0, isWriting));
        try (var old = consume("rolling")) {
            broker.awaitMembers("skycube-rolling", 1);
            Thread.ofVirtual().start(traffic);
            Wait.until("records", PATIENCE, () -> !saved("rolling").isEmpty());
            try (var changed = consume("rolling", "--format=envoy")) {
                broker.awaitMembers("skycube-rolling", 2);
                Wait.until(
                        "the other format's work",
                        PATIENCE,
                        () -> broker.valuesOf("rolling.rejected").stream().anyMatch(value -> value.contains("status")));
                isWriting.set(false);
                int written = traffic.get();
                Wait.until(
                        "every record",
                        PATIENCE,
                        () -> saved("rolling").size()
                                        + broker.valuesOf("rolling.rejected").size()
                                == written);
                terminate(changed);
            }
            terminate(old);
        } finally {
            isWriting.set(false);
        }
        assertThat(exitCodeOf("rolling", "--once")).isZero();
    }

    @Test
    void aCompressedBacklogOfTwiceTheHeapIsWorkedOffPastABadRecordThatTheRejectedTopicCannotTake() throws Exception {
        broker.createTopic("backlog", 32);
        var small = new NewTopic("backlog.rejected", 1, (short) 1).configs(Map.of("max.message.bytes", "20000"));
        broker.admin().createTopics(List.of(small)).all().get();
        writeValue("backlog", new BigInteger(400_000, new Random(1)).toString(32));
        String padding = "{\"padding\":\"" + "x".repeat(20_000) + "\",";
        try (var producer = broker.producer()) {
            for (int number = 0; number < 32 * 400; number++) {
                var _ = producer.send(new ProducerRecord<>(
                        "backlog", number / 400, null, line("backlog", number).replace("{", padding)));
            }
        }

        assertThat(exitCodeOf("backlog", "--start=beginning", "--once")).isZero();

        assertThat(saved("backlog")).hasSize(32 * 400);
        assertThat(broker.valuesOf("backlog.rejected")).containsExactly("");
    }

    @Test
    void aMemberThatHasMovedToAnotherSiteSaysHowToEndItsOldLease() throws Exception {
        broker.createTopic("moved", 1);
        write("moved", 0, 0, 10);
        var ofLastRelease = Map.of(new TopicPartition("moved", 0), new OffsetAndMetadata(4, "skycube 4 gru"));
        broker.admin()
                .alterConsumerGroupOffsets("skycube-moved", ofLastRelease)
                .all()
                .get();

        assertThat(exitCodeOf("moved", "--once")).isZero();

        assertThat(numbersOf(saved("moved"))).containsExactly(4, 5, 6, 7, 8, 9);
        assertThat(folder.resolve("output.log")).content().contains("skycube lease end gru kafka-moved-");
    }

    @Test
    void aBatchThatTheLastReleaseLeftUnderWayCountsOnceAndItsOffsetOutlastsARefusal() throws Exception {
        broker.createTopic("upgraded", 1);
        write("upgraded", 0, 0, 10);
        var partition = new TopicPartition("upgraded", 0);
        var ofLastRelease = Map.of(partition, new OffsetAndMetadata(2, "skycube 6 s0"));
        broker.admin()
                .alterConsumerGroupOffsets("skycube-upgraded", ofLastRelease)
                .all()
                .get();
        saveAsLastRelease("upgraded", 2, 6);

        assertThat(exitCodeOf("upgraded", "--once", "--format=envoy")).isEqualTo(2);
        assertThat(broker.admin()
                        .listConsumerGroupOffsets("skycube-upgraded")
                        .partitionsToOffsetAndMetadata()
                        .get())
                .isEqualTo(ofLastRelease);
        assertThat(exitCodeOf("upgraded", "--once")).isZero();

        assertThat(numbersOf(saved("upgraded"))).containsExactly(2, 3, 4, 5, 6, 7, 8, 9);
    }

    @Test
    void aDeletedGroupOfTheLastReleaseLosesNoRecordAndKeepsNoneTwice() throws Exception {
        broker.createTopic("old", 2);
        broker.createTopic("old.rejected", 1);
        String rejectedBySite = line("old", -1);
        for (String value : List.of("kept", line("old", 0), rejectedBySite, line("old", 1), "", "kept later")) {
            writeValue("old", value);
        }
        write("old", 1, 2, 6);
        saveAsLastRelease("old", 1, 5);
        try (var producer = broker.producer()) {
            Map.of("old-0@0", "kept", "old-0@5", "kept later").forEach((origin, value) -> {
                var copy = new ProducerRecord<String, String>("old.rejected", value);
                copy.headers().add("skycube-origin", origin.getBytes(UTF_8));
                var _ = producer.send(copy);
            });
        }

        assertThat(exitCodeOf("old", "--start=end", "--once")).isZero();

        assertThat(numbersOf(saved("old"))).containsExactly(0, 1, 2, 3, 4, 5);
        assertThat(broker.valuesOf("old.rejected")).containsExactlyInAnyOrder("kept", rejectedBySite, "kept later");
    }

    @Test
    void aRejectedTopicThatIsCompactedIsRefused() throws Exception {
        broker.createTopic("keyed", 1);
        var compacted = new NewTopic("keyed.rejected", 1, (short) 1).configs(Map.of("cleanup.policy", "compact"));
        broker.admin().createTopics(List.of(compacted)).all().get();

        assertThat(exitCodeOf("keyed", "--once")).isEqualTo(2);
    }

    /** Saves a batch of the topic's first partition, under the name and number that release 0.2.0 gave it. */
    private static void saveAsLastRelease(String topic, int from, int to) throws Exception {
        var id = broker.admin()
                .describeTopics(List.of(topic))
                .allTopicNames()
                .get()
                .values()
                .iterator()
                .next()
                .topicId();
        String producer = "kafka-%s-%016x-0".formatted(topic, Digest.of(id + " skycube-" + topic));
        String lines = broker.valuesOf(topic).subList(from, to).stream()
                .map(value -> value.replace('\n', ' ') + "\n")
                .collect(joining());
        NodeHttpClient node = cluster.clients().ingestAt("s0").getFirst();
        Wait.until(
                "the receipt",
                PATIENCE,
                () -> node.send(node.request("/v1/records")
                                .header("Content-Type", "application/x-ndjson")
                                .header("Skycube-Producer", producer)
                                .header("Skycube-Sequence", Integer.toString(to))
                                .POST(BodyPublishers.ofString(lines)))
                        .isOk());
    }

    /** Returns the exit code, and then the output. */
    private static String consumeSecurely(String password, String trust) throws Exception {
        Path home = Files.createTempDirectory(folder, "member");
        Path settings = Files.writeString(home.resolve("client.properties"), trust + """
                security.protocol=SASL_SSL
                sasl.mechanism=SCRAM-SHA-512
                sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required username="ada" password="%s";
                """.formatted(password));
        int exitCode = exitCodeOf(consume(broker.secureAddress(), settings, "secure", "--once", "--start=beginning"));
        return exitCode + " " + Files.readString(home.resolve("output.log"));
    }

    /** Its requests wait in the sockets of paused nodes, which save them once it is dead. */
    private static void killWithBatchesInDoubt(Program victim) throws Exception {
        for (NodeProcess node : cluster.nodesOf("s0")) {
            node.pause();
        }
        Thread.sleep(700);
        victim.kill();
        for (NodeProcess node : cluster.nodesOf("s0")) {
            node.resume();
        }
    }

    private static boolean isBad(int number) {
        return number % 500 == 499;
    }

    private static int writeWhile(String topic, int partitions, IntPredicate isBad, AtomicBoolean isWriting)
            throws InterruptedException {
        try (var producer = broker.producer()) {
            int number = 0;
            for (; isWriting.get(); number++) {
                String line = line(topic, number);
                String bad = number % 1_000 == 499 ? "garbage " + number : line.replace("status", "code");
                var _ = producer.send(
                        new ProducerRecord<>(topic, number / 7 % partitions, null, isBad.test(number) ? bad : line));
                Thread.sleep(1);
            }
            return number;
        }
    }

    private static void write(String topic, int partition, int from, int to) {
        try (var producer = broker.producer()) {
            for (int number = from; number < to; number++) {
                var _ = producer.send(new ProducerRecord<>(topic, partition, null, line(topic, number)));
            }
        }
    }

    private static void writeValue(String topic, String value) throws Exception {
        try (var producer = broker.producer()) {
            producer.send(new ProducerRecord<>(topic, 0, null, value)).get();
        }
    }

    private static void terminate(Program member) throws IOException, InterruptedException {
        member.signal("TERM");
        assertThat(exitCodeOf(member)).isIn(0, 143);
    }

    private static String line(String domain, int number) {
        return "{\"ts\":%d,\"domain\":\"%s\",\"path\":\"/\",\n\"status\":200,\"bytes\":%d,\"latency_us\":null}"
                .formatted(System.currentTimeMillis(), domain, number);
    }

    private static int exitCodeOf(String... arguments) throws Exception {
        return exitCodeOf(consume(arguments));
    }

    private static int exitCodeOf(Program program) throws InterruptedException {
        try {
            return program.exitCode();
        } finally {
            program.kill();
        }
    }

    private static Program consume(String... arguments) throws IOException {
        return consume(broker.address(), folder.resolve("client.properties"), arguments);
    }

    /** Its output goes beside its settings. */
    private static Program consume(String brokers, Path settings, String... arguments) throws IOException {
        var command = new ArrayList<>(List.of(
                "consume",
                "--brokers=" + brokers,
                "--kafka-config=" + settings,
                "--token-file=" + folder.resolve("secrets/ingest.token")));
        command.addAll(List.of(arguments));
        return Program.sendingTo(cluster, settings.resolveSibling("."), command);
    }

    private static long leases() throws IOException, InterruptedException {
        return sentThrough().count();
    }

    private static long leastSentThrough() throws IOException, InterruptedException {
        return sentThrough().min().orElseThrow();
    }

    private static LongStream sentThrough() throws IOException, InterruptedException {
        return cluster.clients()
                .nodesOf("s0")
                .getFirst()
                .read("/v1/leases")
                .path("leases")
                .valueStream()
                .mapToLong(lease -> lease.path("sent_through").asLong());
    }

    private static List<Integer> numbersOf(List<JsonNode> records) {
        return records.stream()
                .map(record -> record.path("bytes").asInt())
                .sorted()
                .toList();
    }

    private static List<JsonNode> saved(String domain) throws IOException, InterruptedException {
        NodeHttpClient node = cluster.clients().nodesOf("s0").getFirst();
        try (var in = node.open("/v1/records?from=0&to=" + (System.currentTimeMillis() + 60_000))) {
            return NodeHttpClient.JSON.readerFor(JsonNode.class).<JsonNode>readValues(in).readAll().stream()
                    .filter(record -> record.path("domain").asText().equals(domain))
                    .toList();
        }
    }
}
