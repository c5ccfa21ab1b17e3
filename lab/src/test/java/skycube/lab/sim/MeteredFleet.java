package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.EAST;

import java.util.List;
import java.util.OptionalLong;
import skycube.hub.answers.windows.PendingAnswer;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.work.Work;
import skycube.lab.sim.work.WorkMeter;
import skycube.lab.sim.world.TestHooks;

/** A simulated cluster of any size, with light traffic and windows of 5 s, in which a test measures the hub "east". */
final class MeteredFleet {
    private static final int WINDOW_MILLIS = 5_000;
    static final int MEASURED_SECONDS = 10;

    /** The number in each makes it a view of its own, and lets every record pass. */
    private static final List<String> KINDS_OF_QUERY = List.of(
            "SELECT count(*) AS n FROM requests WHERE status <> %d",
            "SELECT domain, sum(bytes) AS b FROM requests WHERE status <> %d GROUP BY domain",
            "SELECT domain, count(*) AS n FROM requests WHERE status <> %d GROUP BY domain ORDER BY n DESC LIMIT 2",
            "SELECT site, count(*) AS n FROM requests WHERE status <> %d GROUP BY site HAVING count(*) > 12");

    private final TwoHubs hubs;

    MeteredFleet(int sites, int queries) {
        hubs = new TwoHubs(TestHooks.UNTOUCHED, sites);
        hubs.world().hubs().forEach(hub -> hub.machine().pollAtFixedRate());
        for (int n = 0; n < queries; n++) {
            String sql = KINDS_OF_QUERY.get(n % KINDS_OF_QUERY.size()).formatted(600 + n);
            var request = new QueryRequest(
                    "q" + n, sql, WINDOW_MILLIS, WINDOW_MILLIS, WINDOW_MILLIS, false, OptionalLong.empty(), "test");
            var _ = hubs.hub(EAST)
                    .register(request, hubs.machine(EAST).machine().now());
        }
        hubs.run(15);
        assertThat(hubs.hub(EAST).definitions()).hasSize(queries);
    }

    TwoHubs hubs() {
        return hubs;
    }

    /** Runs for the length of two windows. */
    Work measureWork() {
        return WorkMeter.measure(hubs.machine(EAST).machine(), () -> hubs.run(MEASURED_SECONDS));
    }

    long windowsOnHeap() {
        return hubs.machine(EAST).heap().instancesOf(PendingAnswer.class);
    }

    long heapBytes() {
        return hubs.machine(EAST).heap().bytes();
    }
}
