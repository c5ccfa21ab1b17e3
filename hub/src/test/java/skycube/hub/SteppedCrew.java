package skycube.hub;

import java.util.ArrayDeque;
import java.util.Queue;
import skycube.cube.Now;

/** A crew whose background work is done only when a test says so. */
public final class SteppedCrew {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Crew crew = new Crew(tasks::add);

    public Crew crew() {
        return crew;
    }

    /** Does the oldest task, and hands its result to the hub's thread. */
    public void step() {
        tasks.remove().run();
        crew.collect(new Now(0, 0));
    }

    public void finish() {
        while (!tasks.isEmpty()) {
            step();
        }
    }
}
