package skycube.app.hub;

import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/**
 * Says whether the heap has room for a frame that has taken so much work to decode. The codec counts a byte of work for what may
 * take several, and does not know what else the hub holds, so this looks at the heap itself. Safe for any thread.
 *
 * @param usedBytes with whatever garbage there is
 * @param collect returns once the garbage has been collected
 */
record DecodingHeapCheck(long heapBytes, LongSupplier usedBytes, Runnable collect) implements LongPredicate {
    /** A frame within this fraction of the heap is not why that is full, and is not worth a collection. */
    private static final int SMALL_DIVISOR = 16;

    /** This fraction is left for applying the frame, and for all else that the hub does meanwhile. */
    private static final int SPARE_DIVISOR = 8;

    static DecodingHeapCheck ofThisProcess() {
        var runtime = Runtime.getRuntime();
        return new DecodingHeapCheck(
                runtime.maxMemory(), () -> runtime.totalMemory() - runtime.freeMemory(), System::gc);
    }

    @Override
    public boolean test(long work) {
        if (work <= heapBytes / SMALL_DIVISOR || fits(work)) {
            return true;
        }
        collect.run();
        return fits(work);
    }

    /** The next step may replace an array that holds all that work by a larger one. */
    private boolean fits(long work) {
        return usedBytes.getAsLong() + work <= heapBytes - heapBytes / SPARE_DIVISOR;
    }
}
