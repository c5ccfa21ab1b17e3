package skycube.lab.intake;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import skycube.lab.client.Wait;
import skycube.lab.cluster.Ports;

/** A real Kafka broker, which is its own controller, in a process of its own. */
final class KafkaBroker implements AutoCloseable {
    private final String address = "127.0.0.1:" + Ports.take();
    private final Program program;
    private final Admin admin;

    KafkaBroker(Path home) throws IOException, InterruptedException {
        String settings = Files.writeString(
                        home.resolve("server.properties"), """
                process.roles=broker,controller
                node.id=1
                listeners=PLAINTEXT://%s,CONTROLLER://127.0.0.1:%d
                controller.quorum.voters=1@127.0.0.1:%2$d
                controller.listener.names=CONTROLLER
                log.dirs=%3$s
                log.cleaner.dedupe.buffer.size=2097152
                offsets.topic.replication.factor=1
                offsets.topic.num.partitions=1
                transaction.state.log.replication.factor=1
                transaction.state.log.min.isr=1
                transaction.state.log.num.partitions=1
                group.initial.rebalance.delay.ms=0
                group.min.session.timeout.ms=1000
                """.formatted(address, Ports.take(), home.resolve("data")))
                .toString();
        try (var format = java(
                home,
                "kafka.tools.StorageTool",
                "format",
                "-t",
                Uuid.randomUuid().toString(),
                "-c",
                settings)) {
            format.exitCode();
        }
        program = java(home, "kafka.Kafka", settings);
        admin = Admin.create(Map.of("bootstrap.servers", address));
    }

    String address() {
        return address;
    }

    Admin admin() {
        return admin;
    }

    void createTopic(String name, int partitions) throws ExecutionException, InterruptedException {
        admin.createTopics(List.of(new NewTopic(name, partitions, (short) 1)))
                .all()
                .get();
    }

    KafkaProducer<String, String> producer() {
        return new KafkaProducer<>(
                Map.of("bootstrap.servers", address, "compression.type", "snappy", "batch.size", 128 << 10),
                new StringSerializer(),
                new StringSerializer());
    }

    /** Waits until the group has just so many members, each with a partition. */
    void awaitMembers(String group, int count) throws IOException, InterruptedException {
        Wait.until(
                count + " members",
                Duration.ofMinutes(2),
                () -> admin.describeConsumerGroups(List.of(group))
                        .describedGroups()
                        .get(group)
                        .toCompletionStage()
                        .handle((found, _) -> found != null
                                && found.groupState() == GroupState.STABLE
                                && found.members().size() == count
                                && found.members().stream()
                                        .noneMatch(member -> member.assignment()
                                                .topicPartitions()
                                                .isEmpty()))
                        .toCompletableFuture()
                        .join());
    }

    /** The committed values of a topic with one partition. */
    List<String> valuesOf(String topic) {
        var only = new TopicPartition(topic, 0);
        Map<String, Object> settings = Map.of("bootstrap.servers", address, "isolation.level", "read_committed");
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(only));
            consumer.seek(only, 0);
            var values = new ArrayList<String>();
            for (long end = consumer.endOffsets(List.of(only)).get(only); consumer.position(only) < end; ) {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
            }
            return values;
        }
    }

    @Override
    public void close() throws IOException {
        admin.close();
        program.close();
    }

    private static Program java(Path home, String... arguments) throws IOException {
        var command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1"));
        command.addAll(List.of(arguments));
        return new Program(home, command, Map.of("CLASSPATH", System.getProperty("java.class.path")));
    }
}
