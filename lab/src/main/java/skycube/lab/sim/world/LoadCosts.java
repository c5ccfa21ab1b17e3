package skycube.lab.sim.world;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import skycube.cube.PartialTotals;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.aggregate.EncodedTotals;
import skycube.site.Cube;
import skycube.site.views.PaneStore;

/**
 * Makes one node's loads take virtual time, by what they read from the panes. The cube still works at once, but a result is held back
 * until its reads, and those of the results before it, have been paid for. Small loads, large loads and bounds each have a queue, as they
 * have threads in the cube.
 */
final class LoadCosts {
    /** So many bytes cost as much as opening a pane does. */
    private static final int BYTES_PER_READ = 4_096;

    private final SimulatedProcess machine;
    private final LongSupplier microsPerRead;
    private final Lane small = new Lane();
    private final Lane large = new Lane();
    private final Lane bounds = new Lane();

    private long unpaidMicros;

    /** @param microsPerRead while it gives 0, loads take no time */
    LoadCosts(SimulatedProcess machine, LongSupplier microsPerRead) {
        this.machine = machine;
        this.microsPerRead = microsPerRead;
    }

    PaneStore metered(PaneStore store) {
        return new MeteredStore(store);
    }

    Cube delayed(Cube cube) {
        return (Cube) Proxy.newProxyInstance(
                Cube.class.getClassLoader(),
                new Class<?>[] {Cube.class},
                (_, method, arguments) ->
                        microsPerRead.getAsLong() > 0 && method.getName().equals("load") && arguments.length == 3
                                ? load(cube, (View) arguments[0], (Span) arguments[1], (Cube.Overflow) arguments[2])
                                : invoke(method, cube, arguments));
    }

    private CompletableFuture<PartialTotals> load(Cube cube, View view, Span span, Cube.Overflow overflow) {
        unpaidMicros = 0; // Those were for copies and roll-ups.
        var watched = new WatchedOverflow(overflow);
        return paidFor(cube.load(view, span, watched), () -> watched.isLarge ? large : small);
    }

    private <T> CompletableFuture<T> paidFor(CompletableFuture<T> work, Supplier<Lane> lane) {
        var result = new CompletableFuture<T>();
        var _ = work.whenComplete((value, failure) -> machine.post(lane.get().pay(), () -> {
            var _ = failure == null ? result.complete(value) : result.completeExceptionally(failure);
        }));
        var _ = result.whenComplete((_, _) -> work.cancel(false));
        return result;
    }

    private static Object invoke(Method method, Object target, Object[] arguments) throws Throwable {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException e) {
            throw e.getTargetException();
        }
    }

    private final class Lane {
        private long busyUntilMicros;

        /** Takes on the reads since the last result, and returns in how many milliseconds they are done. */
        long pay() {
            long nowMicros = 1_000 * machine.now().elapsed();
            busyUntilMicros = Math.max(busyUntilMicros, nowMicros) + unpaidMicros;
            unpaidMicros = 0;
            return (busyUntilMicros - nowMicros) / 1_000;
        }
    }

    private final class WatchedOverflow implements Cube.Overflow {
        private final Cube.Overflow real;
        private boolean isLarge;

        WatchedOverflow(Cube.Overflow real) {
            this.real = real;
        }

        @Override
        public long maxBytes() {
            return real.maxBytes();
        }

        @Override
        public void take(PartialTotals totals) {
            real.take(totals);
        }

        @Override
        public boolean takeLargeChunk(Supplier<PartialTotals> totals) {
            return real.takeLargeChunk(totals);
        }

        @Override
        public void onLarge(Supplier<CompletableFuture<List<EncodedTotals.Bounds>>> boundsReader) {
            isLarge = true;
            real.onLarge(() -> paidFor(boundsReader.get(), () -> bounds));
        }

        @Override
        public void startOver() {
            real.startOver();
        }
    }

    private final class MeteredStore implements PaneStore {
        private final PaneStore real;

        MeteredStore(PaneStore real) {
            this.real = real;
        }

        @Override
        public SortedMap<String, Long> list() throws IOException {
            return real.list();
        }

        @Override
        public Draft create(String name) throws IOException {
            return real.create(name);
        }

        @Override
        public byte[] read(String name, long offset, int length) throws IOException {
            unpaidMicros += microsPerRead.getAsLong() * (BYTES_PER_READ + length) / BYTES_PER_READ;
            return real.read(name, offset, length);
        }

        @Override
        public void delete(String name) throws IOException {
            real.delete(name);
        }
    }
}
