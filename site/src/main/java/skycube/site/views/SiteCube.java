package skycube.site.views;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import skycube.cube.Booked;
import skycube.cube.Partial;
import skycube.cube.Place;
import skycube.cube.Range;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.Split;
import skycube.cube.View;
import skycube.site.Cube;
import skycube.site.Records;
import skycube.site.SiteLog;

/** A node's {@link Cube}, fed by its log. */
public final class SiteCube implements Cube, SiteLog.Listener {
    /**
     * @param records asked for only after the first {@link #onReset}, so that the log can be made after its listener
     * @param executor must start each task without waiting for another, as a cached thread pool does, or else run all
     *     on the one thread that also calls the cube. The cube limits its own parallelism.
     */
    public record Parts(
            Schema schema,
            Place place,
            Supplier<Records> records,
            PaneStore panes,
            Executor executor,
            CubeSettings settings) {}

    public SiteCube(Parts parts) {}

    @Override
    public void onReset(long position, long sealedBefore) {}

    @Override
    public void onBatch(Booked batch) {}

    @Override
    public void onSeal(long position, long sealedBefore) {}

    @Override
    public void keep(Set<View> views) {}

    @Override
    public Cut cut() {
        return new Cut(0, 0, Map.of());
    }

    @Override
    public void stopCutting() {}

    @Override
    public CompletableFuture<Partial> load(View view, Span span) {
        return new CompletableFuture<>();
    }

    @Override
    public CompletableFuture<List<Split>> split(View view, Span span, List<Range> ranges) {
        return new CompletableFuture<>();
    }

    @Override
    public long[] openSlices() {
        return new long[0];
    }

    @Override
    public long sealPosition(long millis) {
        return 0;
    }

    @Override
    public long late(Span span) {
        return 0;
    }
}
