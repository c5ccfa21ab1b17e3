package skycube.hub.fleet;

/** What became of a request to change the fleet. */
public sealed interface ChangeOutcome {
    /** The sites have decided it, and another node goes by it too. */
    record Made() implements ChangeOutcome {}

    /** Nothing has changed, and the same request would be refused again. */
    record Refused(String reason) implements ChangeOutcome {}

    /** It could not be settled just now. Asking again is safe. */
    record Unsettled(String reason) implements ChangeOutcome {
        /** A reason begins with this only if neither this request nor an earlier one that the hub knows of can still take effect. */
        public static final String NO_CHANGE = "nothing has changed, because ";
    }
}
