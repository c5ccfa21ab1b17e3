package skycube.kafka;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.function.BiPredicate;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;

/** Asks where the partitions of one topic end, and tells their feeds. A partition without a leader holds up no other. */
final class TopicEndWatcher {
    private static final int TIMEOUT_MILLIS = 5_000;

    private record Question(KafkaFuture<Long> end, long askedMillis) {}

    private final Brokers brokers;
    private final String group;
    private final String site;
    private final Map<TopicPartition, Question> questions = new HashMap<>();
    private final Map<TopicPartition, Long> firstEnds = new HashMap<>();
    private int leasedPartitions;

    TopicEndWatcher(Brokers brokers, String group, String site) {
        this.brokers = brokers;
        this.group = group;
        this.site = site;
    }

    /**
     * While a partition has no lease, as when it was just added, it asks nothing. The other leases then hold the finals.
     *
     * @param millis a time before the topic was described
     */
    void ask(Brokers.Topic topic, long millis) {
        // A member names the site in an offset only once it has taken the lease there.
        if (topic.partitions().size() > leasedPartitions
                && !holdsForAll(topic, (_, progress) -> progress.site().equals(site))) {
            return;
        }
        leasedPartitions = topic.partitions().size();
        var unasked = new HashSet<>(topic.partitions());
        unasked.removeAll(questions.keySet());
        brokers.askForOffsets(unasked, OffsetSpec.latest(), TIMEOUT_MILLIS)
                .forEach((partition, end) -> questions.put(partition, new Question(end, millis)));
    }

    void tell(Map<TopicPartition, PartitionFeed> feeds) {
        for (var all = questions.entrySet().iterator(); all.hasNext(); ) {
            var asked = all.next();
            Question question = asked.getValue();
            if (!question.end.isDone()) {
                continue;
            }
            if (!question.end.isCompletedExceptionally()) {
                long end = Brokers.await(question.end);
                firstEnds.putIfAbsent(asked.getKey(), end);
                if (feeds.get(asked.getKey()) instanceof PartitionFeed feed) {
                    feed.onEnd(end, question.askedMillis);
                }
            }
            all.remove();
        }
    }

    /** Whether the group, through any member, is done with all that each partition had when it was first asked about. */
    boolean hasGroupReachedFirstEnds(Brokers.Topic topic) {
        return holdsForAll(
                topic, (partition, progress) -> progress.done() >= firstEnds.getOrDefault(partition, Long.MAX_VALUE));
    }

    private boolean holdsForAll(Brokers.Topic topic, BiPredicate<TopicPartition, Progress> condition) {
        var committed = brokers.offsetsOf(group);
        return topic.partitions().stream()
                .allMatch(each -> condition.test(each, Progress.of(committed.get(each), topic.id())));
    }
}
