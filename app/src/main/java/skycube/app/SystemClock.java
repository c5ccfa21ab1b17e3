package skycube.app;

import skycube.cube.Now;

/** Reads this machine's clocks. The logic never does, and is passed the result instead. */
public final class SystemClock {
    private static final long ORIGIN_NANOS = System.nanoTime();

    private SystemClock() {}

    public static Now now() {
        return new Now(elapsed(), System.currentTimeMillis());
    }

    /** See {@link Now#elapsed}. */
    public static long elapsed() {
        return (System.nanoTime() - ORIGIN_NANOS) / 1_000_000;
    }
}
