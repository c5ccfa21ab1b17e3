package skycube.kafka;

import static java.util.stream.Collectors.toMap;

import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.shipper.delivery.RetryingSender;
import skycube.shipper.refusal.ShipperStopException;

/** Prepares the topics and the group at each start, so that a wrong setting shows before any record is read. */
record TopicSetUp(Brokers brokers, SourceOptions options) {
    private static final Logger LOG = LoggerFactory.getLogger(TopicSetUp.class);

    /** What the site remembers of the group. */
    private enum Past {
        NONE,
        OTHER_TOPIC_OF_THIS_NAME,
        THIS_TOPIC
    }

    /** It waits until the site answers. */
    Brokers.Topic run(RejectedTopic rejectedTopic) throws InterruptedException {
        try {
            Brokers.Topic topic = brokers.describe(options.topic())
                    .orElseThrow(() -> new UnknownTopicOrPartitionException("there is no such topic"));
            rejectedTopic.requireNotCompacted();
            prepareGroup(topic);
            rejectedTopic.createIfMissing();
            return topic;
        } catch (TimeoutException e) {
            throw new TimeoutException(
                    "no broker answers. Check --brokers, and the security.protocol in --kafka-config", e);
        } catch (KafkaException e) {
            if (isRefusal(e)) {
                throw e;
            }
            throw new ShipperStopException("cannot read %s as the group %s, or make %s: %s"
                    .formatted(options.topic(), options.group(), options.rejectedTopic(), e));
        }
    }

    /** Whether Kafka has refused this client's password, certificate or rights, or the client has refused the broker's certificate. */
    static boolean isRefusal(KafkaException failure) {
        return Brokers.isCausedBy(failure, AuthorizationException.class, AuthenticationException.class);
    }

    /** Members may start at the same time, so this reads its three facts in the opposite order of that in which it writes them. */
    private void prepareGroup(Brokers.Topic topic) throws InterruptedException {
        RetryingSender site = options.senders().get();
        var byName = new SiteCounter(ProducerNames.of(options, "").ofStart(), site);
        var byId = new SiteCounter(ProducerNames.of(options, topic.id()).ofStart(), site);
        Past pastByName = byName.read() > 0 ? Past.OTHER_TOPIC_OF_THIS_NAME : Past.NONE;
        Past past = byId.read() > 0 ? Past.THIS_TOPIC : pastByName;
        var beginnings = brokers.offsets(topic.partitions(), OffsetSpec.earliest());
        var ends = brokers.offsets(topic.partitions(), OffsetSpec.latest());
        if (!hasOffsets(topic)) {
            past = past != Past.THIS_TOPIC && knowsAnyPartition(site, topic) ? Past.THIS_TOPIC : past;
            giveGroupItsStart(topic, !beginnings.equals(ends) && skipsRecords(past) ? ends : beginnings);
            if (past == Past.OTHER_TOPIC_OF_THIS_NAME) {
                LOG.warn(
                        "{} was made anew. If `skycube lease list` shows silent leases of the old topic, end them with `skycube lease end`",
                        options.topic());
            }
        }
        byId.raiseTo(1);
        byName.raiseTo(1);
    }

    /** Release 0.2.0 leaves no note of a group's start, but its partitions' leases and batches show it too. */
    private boolean knowsAnyPartition(RetryingSender site, Brokers.Topic topic) throws InterruptedException {
        String siteName = site.siteName();
        for (TopicPartition partition : topic.partitions()) {
            String producer = ProducerNames.of(options, topic.id()).ofPartition(partition);
            if (site.newestSequence(producer, siteName).isPresent()
                    || (partition.partition() == 0 && new SiteCounter(producer, site).read() > 0)) {
                return true;
            }
        }
        return false;
    }

    /** A group that was deleted is not new. Each of its partitions goes on where the site says, or else at its beginning. */
    private boolean skipsRecords(Past past) {
        boolean wantsEnd = options.start().equals(Optional.of(SourceOptions.Start.END));
        if (past == Past.OTHER_TOPIC_OF_THIS_NAME && wantsEnd) {
            throw new ShipperStopException(
                    ("the group %s has read another topic named %s, and --start=end would skip all that this one has."
                                    + " Start once with --start=beginning. If its records are copies of the old topic's, use a new --group")
                            .formatted(options.group(), options.topic()));
        }
        if (past != Past.THIS_TOPIC && options.start().isEmpty()) {
            throw new ShipperStopException(
                    ("the group %s is new to %s, whose earlier records the site would count in the present window."
                                    + " Give --start=end to leave them out, or --start=beginning")
                            .formatted(options.group(), options.topic()));
        }
        return past == Past.NONE && wantsEnd;
    }

    /** All partitions get it at once. So one that has no offset was added later, and is read from its beginning. */
    private void giveGroupItsStart(Brokers.Topic topic, Map<TopicPartition, Long> starts) {
        try {
            brokers.setOffsetsOf(
                    options.group(),
                    starts.entrySet().stream()
                            .collect(toMap(
                                    Map.Entry::getKey,
                                    start -> Progress.at(start.getValue(), Progress.UNREAD)
                                            .toOffset(topic.id()))));
        } catch (UnknownMemberIdException _) {
            // Kafka refuses while the group has members. One that reads this topic has set the offsets first.
            if (!hasOffsets(topic)) {
                throw new ShipperStopException(
                        "the group " + options.group() + " is reading another topic; give each its own --group");
            }
        }
    }

    private boolean hasOffsets(Brokers.Topic topic) {
        return topic.partitions().stream().anyMatch(brokers.offsetsOf(options.group())::containsKey);
    }
}
