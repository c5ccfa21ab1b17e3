package skycube.hub.tails;

import skycube.cube.CorruptException;

/**
 * Thrown when a stored page cannot be read. Pages are stored undecoded, so a bad one shows only when its run is merged.
 */
public final class BrokenRunException extends RuntimeException {
    private final transient PageRun run;

    BrokenRunException(PageRun run, CorruptException cause) {
        super(cause.getMessage(), cause);
        this.run = run;
    }

    public PageRun run() {
        return run;
    }
}
