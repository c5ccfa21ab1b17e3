package skycube.lab.history;

import static skycube.site.RetentionHorizon.MINUTE_MILLIS;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import skycube.app.CommandFailure;
import skycube.app.topology.Topology;
import skycube.cube.Span;
import skycube.lab.load.TrafficOptions;
import skycube.lab.traffic.Query;

/**
 * A cluster's past, which has been written to its data folders. Traffic was light in it, but for two spans at the full
 * rate, each as long as the run that is to follow. If that run starts on time, the first span expires during it, and the
 * second joins the roll-up.
 *
 * @param recordsMillis the retention that makes this so, which the nodes' topology must have
 * @param startMillis when the run should start
 */
public record GeneratedHistory(long beganMillis, Span expiring, Span rollingUp, long recordsMillis, long startMillis) {
    /** For writing the folders and starting the nodes. */
    private static final long STARTING_MILLIS = 40_000;

    /** A cluster that is younger than twice the topology's retention gets half its age instead. */
    public static GeneratedHistory write(
            Topology topology, Path data, Duration age, Duration run, TrafficOptions traffic, List<Query> queries)
            throws IOException {
        long length = ceilMinute(run.toMillis());
        long retention = Math.min(topology.retention().recordsMillis(), age.toMillis() / 2);
        if (retention < 4 * length + 20 * MINUTE_MILLIS) {
            throw new CommandFailure("--age: expected at least 40m and eight times the run, and a run of under 5h");
        }
        long present = floorMinute(System.currentTimeMillis());
        long began = floorMinute(present - age.toMillis());
        var expiring = new Span(floorMinute(present - retention), floorMinute(present - retention) + length);
        // The second span lies halfway from the first to the start, so it cannot begin before this.
        long lastChoice = floorMinute((expiring.start() + present) / 2);

        try (var cluster = new HistoryGeneratingCluster(topology, data, traffic.profile(), began)) {
            cluster.keepRecordsFor(retention);
            cluster.register(queries);
            cluster.runLightlyUntil(expiring.start());
            long fullRateTook = timed(() -> cluster.runAtRateUntil(expiring.end(), traffic.rate()));
            long lightTook = timed(() -> cluster.runLightlyUntil(lastChoice));

            // About as much is left to do as those two took, and the machine may get slower.
            long start = ceilMinute(System.currentTimeMillis() + 5 * (fullRateTook + lightTook) / 4 + STARTING_MILLIS);
            long halfway = floorMinute((expiring.start() + start) / 2);
            var rollingUp = new Span(halfway, halfway + length);
            cluster.keepRecordsFor(start - expiring.start());
            cluster.runLightlyUntil(rollingUp.start());
            cluster.runAtRateUntil(rollingUp.end(), traffic.rate());
            cluster.runLightlyUntil(present);
            cluster.runLightlyUntil(System.currentTimeMillis());
            cluster.finishWindows();
            cluster.writeFolders();
            return new GeneratedHistory(began, expiring, rollingUp, start - expiring.start(), start);
        }
    }

    private static long timed(Runnable work) {
        long began = System.nanoTime();
        work.run();
        return Duration.ofNanos(System.nanoTime() - began).toMillis();
    }

    private static long floorMinute(long millis) {
        return Math.floorDiv(millis, MINUTE_MILLIS) * MINUTE_MILLIS;
    }

    private static long ceilMinute(long millis) {
        return Math.ceilDiv(millis, MINUTE_MILLIS) * MINUTE_MILLIS;
    }
}
