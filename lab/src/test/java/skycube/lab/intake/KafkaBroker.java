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
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import skycube.lab.client.Wait;
import skycube.testing.Ports;

/** A real Kafka broker, which is its own controller, in a process of its own. */
final class KafkaBroker implements AutoCloseable {
    private final String address = "127.0.0.1:" + Ports.take();
    private final String secureAddress = "127.0.0.1:" + Ports.take();
    private final Path keys;
    private final Program program;
    private final Admin admin;

    KafkaBroker(Path home) throws IOException, InterruptedException {
        keys = makeKeys(home);
        String settings = Files.writeString(home.resolve("server.properties"), """
                process.roles=broker,controller
                node.id=1
                listeners=PLAINTEXT://%s,CONTROLLER://127.0.0.1:%d,SASL_SSL://%4$s
                controller.quorum.voters=1@127.0.0.1:%2$d
                controller.listener.names=CONTROLLER
                listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,SASL_SSL:SASL_SSL
                log.dirs=%3$s
                log.cleaner.dedupe.buffer.size=2097152
                offsets.topic.replication.factor=1
                offsets.topic.num.partitions=1
                transaction.state.log.replication.factor=1
                transaction.state.log.min.isr=1
                transaction.state.log.num.partitions=1
                group.initial.rebalance.delay.ms=0
                group.min.session.timeout.ms=1000
                ssl.keystore.location=%5$s
                ssl.keystore.password=secret
                sasl.enabled.mechanisms=SCRAM-SHA-512
                listener.name.sasl_ssl.scram-sha-512.sasl.jaas.config=\
                org.apache.kafka.common.security.scram.ScramLoginModule required;
                """.formatted(
                                address, Ports.take(), home.resolve("data"), secureAddress, keys))
                .toString();
        try (var format = java(
                home,
                "kafka.tools.StorageTool",
                "format",
                "-t",
                Uuid.randomUuid().toString(),
                "--add-scram",
                "SCRAM-SHA-512=[name=ada,password=right]",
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

    /** It speaks TLS, and knows the user ada with the password "right". */
    String secureAddress() {
        return secureAddress;
    }

    /** A PKCS #12 file with the broker's certificate, under the password "secret". */
    Path keys() {
        return keys;
    }

    Admin admin() {
        return admin;
    }

    /** Returns once the broker, too, has heard of it. */
    void createTopic(String name, int partitions) throws ExecutionException, IOException, InterruptedException {
        Uuid id = admin.createTopics(List.of(new NewTopic(name, partitions, (short) 1)))
                .topicId(name)
                .get();
        Wait.until(
                "the topic",
                Duration.ofMinutes(2),
                () -> admin.describeTopics(List.of(name))
                        .allTopicNames()
                        .toCompletionStage()
                        .handle((found, _) ->
                                found != null && found.get(name).topicId().equals(id))
                        .toCompletableFuture()
                        .join());
    }

    /** With several requests in flight, a new topic can refuse the first batch, take the second, and never take the first again. */
    KafkaProducer<String, String> producer() {
        return new KafkaProducer<>(
                Map.of(
                        "bootstrap.servers",
                        address,
                        "compression.type",
                        "snappy",
                        "batch.size",
                        128 << 10,
                        "max.in.flight.requests.per.connection",
                        1),
                new StringSerializer(),
                new StringSerializer());
    }

    KafkaProducer<String, String> transactionalProducer() {
        var producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", address, "transactional.id", "writer", "transaction.timeout.ms", 600_000),
                new StringSerializer(),
                new StringSerializer());
        producer.initTransactions();
        return producer;
    }

    /** Kafka refuses that until the sessions of dead members have ended. */
    void deleteGroup(String group) throws IOException, InterruptedException {
        Wait.until(
                "the group's deletion",
                Duration.ofMinutes(2),
                () -> admin.deleteConsumerGroups(List.of(group))
                        .all()
                        .toCompletionStage()
                        .handle((_, failure) -> failure == null)
                        .toCompletableFuture()
                        .join());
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

    /** The committed values of a topic with one partition. A killed member's transaction hides all later ones, so this waits until that is aborted. */
    List<String> valuesOf(String topic) {
        var only = new TopicPartition(topic, 0);
        long end = admin.listOffsets(Map.of(only, OffsetSpec.latest()))
                .partitionResult(only)
                .toCompletionStage()
                .toCompletableFuture()
                .join()
                .offset();
        Map<String, Object> settings = Map.of("bootstrap.servers", address, "isolation.level", "read_committed");
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(only));
            consumer.seek(only, 0);
            var values = new ArrayList<String>();
            while (consumer.position(only) < end) {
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

    private static Path makeKeys(Path home) throws IOException, InterruptedException {
        Path file = home.resolve("keys.p12");
        String options = "-genkeypair -keyalg EC -dname CN=broker -ext san=ip:127.0.0.1 -storepass secret -keystore";
        var command = new ArrayList<>(List.of(options.split(" ")));
        command.addFirst(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
        command.add(file.toString());
        try (var keytool = new Program(home, command, Map.of())) {
            keytool.exitCode();
        }
        return file;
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
