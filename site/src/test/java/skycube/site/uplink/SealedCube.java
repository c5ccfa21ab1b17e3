package skycube.site.uplink;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import skycube.cube.PartialTotals;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.aggregate.SpanValues;
import skycube.site.Cube;

/** Has only past windows. */
class SealedCube implements Cube {
    private final Map<Span, PartialTotals> windows;

    SealedCube(Map<Span, PartialTotals> windows) {
        this.windows = windows;
    }

    @Override
    public CompletableFuture<PartialTotals> load(View view, Span span) {
        return CompletableFuture.completedFuture(windows.get(span));
    }

    @Override
    public CompletableFuture<PartialTotals> load(View view, Span span, Overflow overflow) {
        if (windows.get(span).memoryBytes() <= overflow.maxBytes()) {
            return load(view, span);
        }
        overflow.take(windows.get(span));
        return CompletableFuture.completedFuture(PartialTotals.empty(view.shape()));
    }

    @Override
    public long sealPosition(long millis) {
        return 0;
    }

    @Override
    public long late(Span span) {
        return 0;
    }

    @Override
    public long[] openSlices() {
        return new long[0];
    }

    @Override
    public long logPosition() {
        return 0;
    }

    @Override
    public Cut cut() {
        return new Cut(0, windows.keySet().stream().mapToLong(Span::end).max().orElseThrow(), Map.of());
    }

    @Override
    public <T> CompletableFuture<T> withValues(View view, Span span, Function<SpanValues, T> work) {
        throw new AssertionError("the view has no percentile");
    }

    @Override
    public CompletableFuture<PartialTotals> loadValues(View view, Span span) {
        throw new AssertionError("the view has no percentile");
    }

    @Override
    public void keep(Set<View> views) {}

    @Override
    public void stopCutting() {}
}
