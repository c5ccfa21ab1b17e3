package skycube.kafka;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.shipper.delivery.LeaseChange;
import skycube.shipper.delivery.LeaseTime;
import skycube.shipper.delivery.RetryingSender;

/** The topic that a member reads. One that is deleted and made anew is another topic, with other names at the site. */
final class SourceTopic {
    private static final Logger LOG = LoggerFactory.getLogger(SourceTopic.class);

    private final Brokers brokers;
    private final SourceOptions options;
    /** A broker that is behind may still tell one of these. */
    private final Set<String> formerIds = new HashSet<>();

    private Brokers.Topic known;

    SourceTopic(Brokers brokers, SourceOptions options, Brokers.Topic known) {
        this.brokers = brokers;
        this.options = options;
        this.known = known;
    }

    String id() {
        return known.id();
    }

    ProducerNames names() {
        return ProducerNames.of(options, known.id());
    }

    /** Asks Kafka, and gives the topic with its present partitions. */
    Brokers.Topic requireUnchanged() {
        known = brokers.describe(options.topic())
                .filter(present -> present.id().equals(id()))
                .orElseThrow(this::deleted);
        return known;
    }

    /** Goes over to the topic that has the name now. Returns whether that is another one. */
    boolean followName() throws InterruptedException {
        Brokers.Topic present = brokers.describe(options.topic())
                .filter(found -> !formerIds.contains(found.id()))
                .orElseThrow(this::deleted);
        if (present.id().equals(id())) {
            return false;
        }
        LOG.warn(
                "{} was made anew, and is read from its beginning. What was unread in the old topic is gone",
                options.topic());
        ProducerNames names = ProducerNames.of(options, present.id());
        RetryingSender site = options.senders().get();
        new SiteCounter(names.ofStart(), site).raiseTo(1);
        // One new lease is taken before the old ones end, so that the finals wait throughout.
        new PartitionLease(
                        names.ofPartition(present.partitions().getFirst()),
                        options.format().delay(),
                        site)
                .renew(Progress.at(0, Progress.UNREAD), LeaseTime.UNKNOWN);
        for (TopicPartition partition : Stream.concat(known.partitions().stream(), present.partitions().stream())
                .distinct()
                .toList()) {
            // With the highest number, no request that is still on its way takes it again.
            for (String lease : leasesOf(partition)) {
                site.changeLease(new LeaseChange(lease, Long.MAX_VALUE, OptionalLong.empty()), true);
            }
        }
        formerIds.add(id());
        known = present;
        return true;
    }

    void endLeases(Collection<TopicPartition> partitions) throws InterruptedException {
        RetryingSender site = options.senders().get();
        for (TopicPartition partition : partitions) {
            for (String lease : leasesOf(partition)) {
                site.changeLease(LeaseChange.ending(lease), true);
            }
        }
    }

    private List<String> leasesOf(TopicPartition partition) {
        String producer = names().ofPartition(partition);
        return List.of(PartitionLease.ofBacklog(producer), producer);
    }

    private UnknownTopicOrPartitionException deleted() {
        return new UnknownTopicOrPartitionException(
                "%s was deleted. If it is not made anew, stop this member and end the leases %s* with `skycube lease end`"
                        .formatted(options.topic(), names().prefix()));
    }
}
