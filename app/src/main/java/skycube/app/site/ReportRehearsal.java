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
import skycube.cube.Booked;
import skycube.cube.Demand;
import skycube.cube.Now;
import skycube.cube.Schema;
import skycube.cube.Series;
import skycube.site.ingest.NdjsonReader;
import skycube.site.ingest.Parsed;
import skycube.site.log.state.MemoryRecords;
import skycube.site.uplink.UnsentFeed;
import skycube.site.uplink.Uplink;
import skycube.site.views.CubeSettings;
import skycube.site.views.MemoryPaneStore;
import skycube.site.views.SiteCube;

/**
 * Totals and reports made-up records under the site's queries, in a cube and frames of its own that are then dropped. The JVM
 * compiles that code meanwhile. Otherwise it would do so in the first seconds of traffic, when the node has no CPU to spare.
 */
final class ReportRehearsal {
    /** Any window will do. All records are of its first moment and none is sealed, so the cube writes no panes. */
    private static final Series WINDOWS = new Series(60_000, 60_000, 60_000);

    private static final int ROUNDS = 5;
    private static final int BATCHES_PER_ROUND = 20;
    private static final int LINES = 2_000;
    private static final int FRAMES_PER_ROUND = 5;

    /** By the made-up clock. A round of frames then takes longer than any view's refresh. */
    private static final long FRAME_GAP_MILLIS = 2_000;

    private final Schema schema;
    private final MadeUpLines lines;
    private final NdjsonReader reader;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final SiteCube cube;
    private final UnsentFeed feed;
    private long position;
    private long elapsedMillis;

    ReportRehearsal(Uplink.Parts uplink, List<Demand> demands) {
        schema = uplink.layout().schema();
        lines = new MadeUpLines(schema);
        reader = new NdjsonReader(schema);
        var noRecords = new MemoryRecords();
        CubeSettings usual = CubeSettings.defaults();
        CubeSettings settings = usual.withLimits(usual.memoryBytes() / 2, 1).withoutRollUp();
        cube = new SiteCube(new SiteCube.Parts(
                schema, uplink.site().place(), () -> noRecords, List::of, new MemoryPaneStore(), tasks::add, settings));
        List<Demand> moved = demands.stream().map(ReportRehearsal::inOwnWindows).toList();
        cube.onReset(position, WINDOWS.first());
        cube.keepFor(moved);
        feed = new UnsentFeed(uplink, cube, moved, now());
    }

    /** Returns how many bytes the frames had. It asks before each batch and each frame whether it may go on. */
    long run(BooleanSupplier mayGoOn) {
        long bytes = report(mayGoOn); // The cube hands over increments only from its first cut on.
        for (int round = 0; round < ROUNDS; round++) {
            for (int batch = 0; batch < BATCHES_PER_ROUND && mayGoOn.getAsBoolean(); batch++) {
                cube.onBatch(new Booked(++position, WINDOWS.first(), nextBatch()));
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
            bytes += feed.buildFrame(now());
            runTasks();
        }
        return bytes;
    }

    private Batch nextBatch() {
        try {
            Parsed parsed = reader.read(new ByteArrayInputStream(lines.next(LINES, WINDOWS.first())), WINDOWS.first());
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
        return new Now(elapsedMillis, WINDOWS.first() + elapsedMillis);
    }

    private static Demand inOwnWindows(Demand demand) {
        return new Demand(
                demand.view(), WINDOWS, demand.refreshMillis(), demand.whole(), demand.depth(), demand.listsAll());
    }
}
