package skycube.lab.sim.year;

/** An answer was wrong or did not come. */
final class CheckFailedException extends RuntimeException {
    CheckFailedException(String message) {
        super(message);
    }
}
