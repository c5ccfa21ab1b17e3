package skycube.app.site;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import skycube.cube.Batch;
import skycube.cube.BatchCodec;
import skycube.cube.Now;
import skycube.cube.PositionedBatch;
import skycube.cube.Schema;
import skycube.cube.ViewDemand;
import skycube.site.ingest.NdjsonReader;
import skycube.site.ingest.ParsedBody;
import skycube.site.log.state.MemoryRecords;
import skycube.site.uplink.DryRunFrameScheduler;
import skycube.site.uplink.Uplink;
import skycube.site.views.CubeSettings;
import skycube.site.views.MemoryPaneStore;
import skycube.site.views.SiteCube;

/**
 * Totals and reports made-up records under some of the site's queries, in a cube and frames of its own that are then dropped. The JVM
 * compiles that code meanwhile. Otherwise it would do so in the first seconds of traffic, when the node has no CPU to spare.
 */
final class ReportWarmUp {
    private static final long TIME = ReportWarmUpPlan.WINDOWS.first();
    private static final int ROUNDS = 5;
    private static final int BATCHES_PER_ROUND = 20;
    private static final int FRAMES_PER_ROUND = 5;

    /** By the made-up clock. A round of frames then takes longer than any view's refresh. */
    private static final long FRAME_GAP_MILLIS = 2_000;

    private final Schema schema;
    private final int linesPerBatch;
    private final WarmUpLineGenerator lines;
    private final NdjsonReader reader;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final SiteCube cube;
    private final DryRunFrameScheduler scheduler;
    private long position;
    private long elapsedMillis;

    ReportWarmUp(Uplink.Parts uplink, List<ViewDemand> demands) {
        // The real uplink and the real requests hold nothing yet. Twice the uplink's share is a quarter of the heap.
        var plan = ReportWarmUpPlan.of(demands, 2 * uplink.memoryBytes());
        linesPerBatch = plan.records() / (ROUNDS * BATCHES_PER_ROUND);
        schema = uplink.layout().schema();
        lines = new WarmUpLineGenerator(schema);
        reader = new NdjsonReader(schema);
        var noRecords = new MemoryRecords();
        CubeSettings usual = CubeSettings.defaults();
        CubeSettings settings = usual.withLimits(usual.memoryBytes() / 2, 1).withoutRollUp();
        cube = new SiteCube(new SiteCube.Parts(
                schema, uplink.site().place(), () -> noRecords, List::of, new MemoryPaneStore(), tasks::add, settings));
        cube.onReset(position, TIME);
        cube.keepFor(plan.demands());
        scheduler = new DryRunFrameScheduler(uplink, cube, plan.demands(), now());
    }

    /** Returns how many bytes the frames had. It asks before each batch and each frame whether it may go on. */
    long run(BooleanSupplier mayGoOn) {
        long bytes = report(mayGoOn); // The cube hands over increments only from its first cut on.
        for (int round = 0; round < ROUNDS; round++) {
            for (int batch = 0; batch < BATCHES_PER_ROUND && mayGoOn.getAsBoolean(); batch++) {
                cube.onBatch(new PositionedBatch(++position, TIME, nextBatch()));
                runTasks();
            }
            bytes += report(mayGoOn);
        }
        return bytes;
    }

    private long report(BooleanSupplier mayGoOn) {
        long bytes = 0;
        for (int frame = 0; frame < FRAMES_PER_ROUND && mayGoOn.getAsBoolean(); frame++) {
            elapsedMillis += FRAME_GAP_MILLIS;
            bytes += scheduler.buildFrame(now());
            runTasks();
        }
        return bytes;
    }

    private Batch nextBatch() {
        try {
            ParsedBody parsed = reader.read(new ByteArrayInputStream(lines.next(linesPerBatch, TIME)), TIME);
            return BatchCodec.decode(schema, BatchCodec.encode(parsed.batch()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    private Now now() {
        return new Now(elapsedMillis, TIME + elapsedMillis);
    }
}
