package skycube.testing.suite;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JobTest {
    private static final TestClass LONG = new TestClass("lab", "skycube.lab.sim.LongTest", false);
    private static final TestClass SHORT = new TestClass("lab", "skycube.lab.sim.ShortTest", false);
    private static final TestClass SHORTEST = new TestClass("lab", "skycube.lab.sim.ShortestTest", false);
    private static final TestClass AUDIT = new TestClass("lab", "skycube.lab.audit.AuditTest", false);
    private static final TestClass CLUSTER = new TestClass("lab", "skycube.lab.cluster.ClusterTest", true);
    private static final TestClass OF_HUB = new TestClass("hub", "skycube.hub.HubTest", false);
    private static final Map<TestClass, Double> SECONDS =
            Map.of(LONG, 100.0, SHORT, 7.0, SHORTEST, 1.0, AUDIT, 5.0, CLUSTER, 20.0, OF_HUB, 3.0);

    @Test
    void everyClassIsInOneJobWithItsLikeAndTheLongestJobComesFirst() {
        List<Job> jobs = Job.pack(List.of(SHORTEST, OF_HUB, CLUSTER, AUDIT, LONG, SHORT), SECONDS::get);

        assertThat(jobs)
                .extracting(Job::classes)
                .containsExactly(
                        List.of(LONG), List.of(CLUSTER), List.of(SHORT, SHORTEST), List.of(AUDIT), List.of(OF_HUB));
    }

    @Test
    void simulationsYieldToClustersAndKeepAQuarterOfTheCores() {
        var cores = new CoreAllocation(List.of(4, 5, 6, 7, 8, 9, 10, 11), 64L << 30);

        assertThat(cores.prefixOf(new Job(List.of(CLUSTER), 1))).containsExactly("taskset", "-c", "4,5,6,7,8,9");
        assertThat(cores.prefixOf(new Job(List.of(LONG), 1))).containsExactly("nice", "-n", "19");
    }
}
