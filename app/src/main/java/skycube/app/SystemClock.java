package skycube.app;

import skycube.cube.Now;

/** This machine's time, in the form that logic is told it. */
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
