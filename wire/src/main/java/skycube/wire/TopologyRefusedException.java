package skycube.wire;

/** A topology file or an operator asks for something that the {@link Fleet} rules out. The message says what to do. */
public final class TopologyRefusedException extends RuntimeException {
    public TopologyRefusedException(String message) {
        super(message);
    }
}
