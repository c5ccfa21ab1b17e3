package skycube.hub.links;

import java.util.Arrays;
import skycube.cube.Now;
import skycube.hub.model.ViewMeters;

/** Counts bytes, in all and over the last minute. */
public final class ByteMeter {
    private final long[] steps = new long[ViewMeters.STEPS];
    private long newestStep;
    private long total;

    public long total() {
        return total;
    }

    /** Over the twelve whole steps before the present one. */
    public long perMinute(Now now) {
        return Arrays.stream(advance(now)).sum() - steps[Math.floorMod(newestStep, steps.length)];
    }

    void add(long bytes, Now now) {
        advance(now)[Math.floorMod(newestStep, steps.length)] += bytes;
        total += bytes;
    }

    private long[] advance(Now now) {
        long step = Math.floorDiv(now.elapsed(), ViewMeters.STEP_MILLIS);
        for (long next = Math.max(newestStep + 1, step - steps.length); next <= step; next++) {
            steps[Math.floorMod(next, steps.length)] = 0;
        }
        newestStep = step;
        return steps;
    }
}
