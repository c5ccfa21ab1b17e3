package skycube.kafka;

import static java.util.stream.Collectors.toMap;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import skycube.shipper.refusal.ShipperStopException;

/** Prepares the topics and the group at each start, so that a wrong setting shows before any record is read. */
record TopicSetUp(Admin admin, SourceOptions options) {
    private static final int TIMEOUT_MILLIS = 30_000;

    /** Returns the topic's id, which a topic that is made anew under the same name does not have. */
    static String run(SourceOptions options) throws InterruptedException {
        try (var admin = Admin.create(options.settings(Map.of("default.api.timeout.ms", TIMEOUT_MILLIS), Map.of()))) {
            var setUp = new TopicSetUp(admin, options);
            TopicDescription topic = setUp.describeTopic();
            setUp.giveGroupItsStart(topic);
            setUp.createRejectedTopic();
            return topic.topicId().toString();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof TimeoutException) {
                throw new TimeoutException(
                        "no broker answers. Check --brokers, and the security.protocol in --kafka-config", e);
            }
            if (e.getCause() instanceof KafkaException refusal && isRefusal(refusal)) {
                throw refusal;
            }
            throw new ShipperStopException("cannot read %s as the group %s, or make %s: %s"
                    .formatted(options.topic(), options.group(), options.rejectedTopic(), e.getCause()));
        }
    }

    /** Whether Kafka has refused this client's password, certificate or rights, or the client has refused the broker's certificate. */
    static boolean isRefusal(KafkaException failure) {
        return Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
                .anyMatch(cause -> cause instanceof AuthorizationException || cause instanceof AuthenticationException);
    }

    private TopicDescription describeTopic() throws ExecutionException, InterruptedException {
        return admin.describeTopics(List.of(options.topic()))
                .allTopicNames()
                .get()
                .values()
                .iterator()
                .next();
    }

    /** All partitions get it at once. So one that has no offset was added later, and is read from its beginning. */
    private void giveGroupItsStart(TopicDescription topic) throws ExecutionException, InterruptedException {
        var beginnings = offsets(topic, OffsetSpec.earliest());
        var ends = offsets(topic, OffsetSpec.latest());
        var committed = admin.listConsumerGroupOffsets(options.group())
                .partitionsToOffsetAndMetadata()
                .get();
        if (committed.keySet().stream().anyMatch(ends::containsKey)) {
            return;
        }
        if (options.start().isEmpty() && !beginnings.equals(ends)) {
            throw new ShipperStopException(
                    ("the group %s is new to %s, whose earlier records the site would count in the present window."
                                    + " Give --start=end to leave them out, or --start=beginning")
                            .formatted(options.group(), options.topic()));
        }
        try {
            boolean skipsPast = options.start().equals(Optional.of(SourceOptions.Start.END));
            admin.alterConsumerGroupOffsets(options.group(), skipsPast ? ends : beginnings)
                    .all()
                    .get();
        } catch (ExecutionException e) {
            // Kafka refuses while the group has members. One that reads this topic has set the offsets first.
            var since = admin.listConsumerGroupOffsets(options.group())
                    .partitionsToOffsetAndMetadata()
                    .get();
            if (!(e.getCause() instanceof UnknownMemberIdException)) {
                throw e;
            } else if (since.keySet().stream().noneMatch(ends::containsKey)) {
                throw new ShipperStopException(
                        "the group " + options.group() + " is reading another topic; give each its own --group");
            }
        }
    }

    private Map<TopicPartition, OffsetAndMetadata> offsets(TopicDescription topic, OffsetSpec which)
            throws ExecutionException, InterruptedException {
        var asked = topic.partitions().stream()
                .collect(toMap(partition -> new TopicPartition(topic.name(), partition.partition()), _ -> which));
        return admin.listOffsets(asked).all().get().entrySet().stream()
                .collect(toMap(
                        Map.Entry::getKey,
                        found -> Progress.at(found.getValue().offset(), Progress.UNREAD)
                                .toOffset()));
    }

    private void createRejectedTopic() throws ExecutionException, InterruptedException {
        if (admin.listTopics().names().get().contains(options.rejectedTopic())) {
            return;
        }
        var topic = new NewTopic(options.rejectedTopic(), Optional.of(1), Optional.empty())
                .configs(Map.of("max.message.bytes", Integer.toString(ProgressCommitter.MAX_RECORD_BYTES)));
        try {
            admin.createTopics(List.of(topic)).all().get();
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof TopicExistsException)) {
                throw e;
            }
        }
    }
}
