package skycube.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.errors.UnsupportedVersionException;

/** Asks Kafka about topics and groups. A failure is a {@link KafkaException}. Any thread may call it. */
record Brokers(Admin admin) implements AutoCloseable {
    private static final int TIMEOUT_MILLIS = 30_000;

    /** After this long a question goes to another broker, since the first may be paused. */
    private static final int REQUEST_MILLIS = 5_000;

    /**
     * @param id a topic that is made anew under the same name has another
     * @param inSync each partition's replicas that are in sync
     */
    record Topic(
            String id, List<TopicPartition> partitions, Map<TopicPartition, List<Node>> inSync, long brokerCount) {}

    Brokers(SourceOptions options) {
        this(Admin.create(options.settings(
                Map.of("default.api.timeout.ms", TIMEOUT_MILLIS, "request.timeout.ms", REQUEST_MILLIS), Map.of())));
    }

    static boolean isCausedBy(Throwable failure, Class<?>... kinds) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .anyMatch(cause -> Stream.of(kinds).anyMatch(kind -> kind.isInstance(cause)));
    }

    /** Empty if there is no such topic. */
    Optional<Topic> describe(String name) {
        try {
            TopicDescription topic = requireNonNull(
                    await(admin.describeTopics(List.of(name)).allTopicNames()).get(name));
            return Optional.of(new Topic(
                    topic.topicId().toString(),
                    topic.partitions().stream()
                            .map(each -> new TopicPartition(name, each.partition()))
                            .toList(),
                    topic.partitions().stream()
                            .collect(toMap(each -> new TopicPartition(name, each.partition()), each -> each.isr())),
                    topic.partitions().stream()
                            .flatMap(each -> each.replicas().stream())
                            .distinct()
                            .count()));
        } catch (UnknownTopicOrPartitionException _) {
            return Optional.empty();
        }
    }

    /** Empty if there is no such topic, or this client may not see its settings. */
    Optional<Boolean> isCompacted(String name) {
        try {
            return await(admin.describeConfigs(List.of(new ConfigResource(ConfigResource.Type.TOPIC, name)))
                            .all())
                    .values()
                    .stream()
                    .findAny()
                    .map(config -> config.get("cleanup.policy") instanceof ConfigEntry policy
                            && String.valueOf(policy.value()).contains("compact"));
        } catch (UnknownTopicOrPartitionException | AuthorizationException | UnsupportedVersionException _) {
            return Optional.empty();
        }
    }

    void create(NewTopic topic) {
        try {
            await(admin.createTopics(List.of(topic)).all());
        } catch (TopicExistsException _) {
            // Another member was quicker.
        }
    }

    /** The latest offset is the high watermark. A consumer would be told where the oldest open transaction begins. */
    Map<TopicPartition, Long> offsets(Collection<TopicPartition> partitions, OffsetSpec which) {
        return askForOffsets(partitions, which, TIMEOUT_MILLIS).entrySet().stream()
                .collect(toMap(
                        Map.Entry::getKey, asked -> await(asked.getValue()).offset()));
    }

    /** As {@link #offsets}, without waiting. */
    Map<TopicPartition, KafkaFuture<ListOffsetsResultInfo>> askForOffsets(
            Collection<TopicPartition> partitions, OffsetSpec which, int timeoutMillis) {
        var result = admin.listOffsets(
                partitions.stream().collect(toMap(each -> each, _ -> which)),
                new ListOffsetsOptions().timeoutMs(timeoutMillis));
        return partitions.stream().collect(toMap(each -> each, result::partitionResult));
    }

    Map<TopicPartition, OffsetAndMetadata> offsetsOf(String group) {
        return await(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata());
    }

    void setOffsetsOf(String group, Map<TopicPartition, OffsetAndMetadata> offsets) {
        await(admin.alterConsumerGroupOffsets(group, offsets).all());
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }

    static <T> T await(KafkaFuture<T> answer) {
        try {
            return answer.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof KafkaException failure ? failure : new KafkaException(e);
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        }
    }
}
