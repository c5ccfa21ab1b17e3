package skycube.testing.suite;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class JobQueueTest {
    private static final Job CLUSTER = new Job(List.of(new TestClass("lab", "skycube.lab.cluster.ATest", 4)), 1);
    private static final Job SIMULATION = new Job(List.of(new TestClass("lab", "skycube.lab.sim.ATest", 0)), 1);
    private static final CpuUse IDLE = new CpuUse(32, 3_200, 3_200, 0, 0);

    @Test
    void fewerClustersRunWhileTheHostWithholdsCpu() {
        assertThat(beginAll(queueOf(20, 0), IDLE)).hasSize(6);
        assertThat(beginAll(queueOf(20, 0), new CpuUse(32, 3_200, 2_700, 0, 500)))
                .hasSize(5);
    }

    @Test
    void someClustersRunHoweverBusyTheMachineIs() {
        assertThat(beginAll(queueOf(20, 0), new CpuUse(32, 3_200, 0, 0, 0))).hasSize(4);
    }

    @Test
    void aJobThatNeedsMoreThanTheMachineRunsWithoutItsLike() {
        assertThat(beginAll(queueOf(2, 2), new CpuUse(1, 100, 0, 0, 0))).containsExactly(CLUSTER, SIMULATION);
    }

    @Test
    void simulationsHaveAQuarterOfTheCoresUntilTheLastClusterHasEnded() {
        JobQueue queue = queueOf(1, 20);
        assertThat(beginAll(queue, IDLE)).hasSize(1 + 4);

        queue.onEnded(CLUSTER);

        assertThat(beginAll(queue, IDLE)).hasSize(12);
    }

    @Test
    void onlyTheAllowedCoresAreCounted() {
        List<String> procStat =
                List.of("cpu  9 9 9 9 9 9 9 9 0 0", "cpu0 9 9 9 9 9 9 9 9 0 0", "cpu1 1 2 3 4 5 6 7 8 0 0");

        assertThat(CpuUse.parse(procStat, Set.of("cpu1"))).isEqualTo(new CpuUse(1, 36, 9, 2, 8));
    }

    private static JobQueue queueOf(int clusters, int simulations) {
        return new JobQueue(
                Stream.concat(
                                Collections.nCopies(clusters, CLUSTER).stream(),
                                Collections.nCopies(simulations, SIMULATION).stream())
                        .toList(),
                128L << 30);
    }

    private static List<Job> beginAll(JobQueue queue, CpuUse lately) {
        var begun = new ArrayList<Job>();
        for (Optional<Job> job = queue.begin(lately); job.isPresent(); job = queue.begin(lately)) {
            begun.add(job.get());
        }
        return begun;
    }
}
