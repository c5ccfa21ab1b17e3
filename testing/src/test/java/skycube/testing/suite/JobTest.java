package skycube.testing.suite;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JobTest {
    private static final TestClass LONG = new TestClass("lab", "skycube.lab.sim.LongTest", 0);
    private static final TestClass SHORT = new TestClass("lab", "skycube.lab.sim.ShortTest", 0);
    private static final TestClass SHORTEST = new TestClass("lab", "skycube.lab.sim.ShortestTest", 0);
    private static final TestClass AUDIT = new TestClass("lab", "skycube.lab.audit.AuditTest", 0);
    private static final TestClass CLUSTER = new TestClass("lab", "skycube.lab.cluster.ClusterTest", 4);
    private static final TestClass OF_HUB = new TestClass("hub", "skycube.hub.HubTest", 0);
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
    void aClassReservesCoresByItsNodesAndTwiceAsManyForDeadlines() {
        assertThat(TestClass.processCoresOf("/** Not @UsesProcesses. */\nclass A {}"))
                .isZero();
        assertThat(TestClass.processCoresOf("@UsesProcesses\nclass A {}")).isEqualTo(4);
        assertThat(TestClass.processCoresOf("@UsesProcesses(nodes = 11)\n")).isEqualTo(9);
        assertThat(TestClass.processCoresOf("@UsesProcesses(hasDeadlines = true)\n"))
                .isEqualTo(8);
        assertThat(TestClass.processCoresOf("@UsesProcesses(nodes = 8, hasDeadlines = true)\n"))
                .isEqualTo(12);
    }
}
