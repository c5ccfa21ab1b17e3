package skycube.site;

/**
 * The {@link CommittedRecords} do not reach as far as a reader had been told. They go back to the last checkpoint whenever the log starts
 * anew in a running node, as it does after a write has found the disk full, and stay there until it has caught up.
 */
public final class RecordsBehindException extends IllegalStateException {
    public RecordsBehindException(String what) {
        super("this node's log is catching up again, and has not yet reached " + what);
    }
}
