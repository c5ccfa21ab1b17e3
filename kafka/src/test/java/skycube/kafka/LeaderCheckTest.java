package skycube.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaderCheckTest {
    @ParameterizedTest
    @CsvSource({"2, 7, LEADER", "1, 7, NOT_YET_KNOWN", "2, 8, REPLACED"})
    void aLeaderIsBelievedOnlyOnceEachReplicaInSyncHasSinceKnownNoSuccessor(
            long round, int epoch, LeaderCheck.Verdict verdict) {
        var partition = new TopicPartition("edge", 0);
        var leader = new Node(1, "one", 9092);
        var follower = new Node(2, "two", 9092);
        var check = new LeaderCheck();
        check.onEpochs(leader, 2, Map.of(partition, 7));
        check.onEpochs(follower, round, Map.of(partition, epoch));

        assertThat(check.judge(partition, 7, 2, List.of(leader, follower))).isEqualTo(verdict);
    }
}
