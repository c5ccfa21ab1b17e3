package skycube.kafka;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;

/** Asks where the partitions of one topic end, and tells their feeds. A partition without a leader holds up no other. */
final class TopicEndWatcher {
    private static final int TIMEOUT_MILLIS = 5_000;

    private record Question(KafkaFuture<ListOffsetsResultInfo> end, long askedMillis, long round) {}

    private final Brokers brokers;
    private final ReplicaPoller replicas;
    private final LeaderCheck leaders = new LeaderCheck();
    private final String group;
    private final String site;
    private final Map<TopicPartition, Question> questions = new HashMap<>();
    private final Map<TopicPartition, Long> firstEnds = new HashMap<>();
    private int leasedPartitions;
    private long rounds;
    private Map<TopicPartition, List<Node>> inSync = Map.of();

    TopicEndWatcher(Brokers brokers, ReplicaPoller replicas, String group, String site) {
        this.brokers = brokers;
        this.replicas = replicas;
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
        inSync = topic.inSync();
        long round = ++rounds;
        inSync.values().stream()
                .flatMap(List::stream)
                .distinct()
                .filter(broker -> !broker.isEmpty())
                .forEach(broker -> replicas.ask(broker, epochs -> leaders.onEpochs(broker, round, epochs)));
        var unasked = new HashSet<>(topic.partitions());
        unasked.removeAll(questions.keySet());
        brokers.askForOffsets(unasked, OffsetSpec.latest(), TIMEOUT_MILLIS)
                .forEach((partition, end) -> questions.put(partition, new Question(end, millis, round)));
    }

    void tell(Map<TopicPartition, PartitionFeed> feeds) {
        replicas.poll();
        questions.entrySet().removeIf(asked -> settle(asked.getKey(), asked.getValue(), feeds));
    }

    /** Returns whether the question is over. */
    private boolean settle(TopicPartition partition, Question question, Map<TopicPartition, PartitionFeed> feeds) {
        if (!question.end.isDone() || question.end.isCompletedExceptionally()) {
            return question.end.isCompletedExceptionally();
        }
        ListOffsetsResultInfo end = Brokers.await(question.end);
        LeaderCheck.Verdict verdict = leaders.judge(
                partition,
                end.leaderEpoch().orElse(Integer.MAX_VALUE),
                question.round,
                inSync.getOrDefault(partition, List.of()));
        if (verdict == LeaderCheck.Verdict.LEADER) {
            firstEnds.putIfAbsent(partition, end.offset());
            if (feeds.get(partition) instanceof PartitionFeed feed) {
                feed.onEnd(end.offset(), question.askedMillis);
            }
        }
        return verdict != LeaderCheck.Verdict.NOT_YET_KNOWN;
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
