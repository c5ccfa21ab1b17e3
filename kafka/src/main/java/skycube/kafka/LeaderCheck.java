package skycube.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;

/**
 * Tells whether the broker that gave a partition's end was still its leader. One that is cut off from Kafka's controller goes on
 * answering after it was replaced. Its successor is one of the replicas in sync, and knows of the higher epoch before it takes a record.
 */
final class LeaderCheck {
    enum Verdict {
        LEADER,
        REPLACED,
        NOT_YET_KNOWN
    }

    private record Answer(long round, Map<TopicPartition, Integer> epochs) {}

    private static final Answer NONE = new Answer(-1, Map.of());

    private final Map<Integer, Answer> byBroker = new HashMap<>();

    /** @param round the number of the round of questions in which the broker was asked */
    void onEpochs(Node broker, long round, Map<TopicPartition, Integer> epochs) {
        byBroker.put(broker.id(), new Answer(round, epochs));
    }

    /** Judges the leader of that epoch, as of the beginning of that round. */
    Verdict judge(TopicPartition partition, int epoch, long round, List<Node> inSync) {
        List<Answer> answers = inSync.stream()
                .map(broker -> byBroker.getOrDefault(broker.id(), NONE))
                .toList();
        if (answers.stream().anyMatch(answer -> answer.epochs.getOrDefault(partition, epoch) > epoch)) {
            return Verdict.REPLACED;
        }
        return answers.stream().allMatch(answer -> answer.round >= round) ? Verdict.LEADER : Verdict.NOT_YET_KNOWN;
    }
}
