package skycube.lab.sim.judge;

/** A broken promise. It ends the simulation. */
public final class Violation extends RuntimeException {
    private final Promise promise;

    Violation(Promise promise, String how) {
        super(how);
        this.promise = promise;
    }

    public Promise promise() {
        return promise;
    }

    /** The same, with where it was seen. */
    public Violation in(String place) {
        return new Violation(promise, place + ": " + getMessage());
    }
}
