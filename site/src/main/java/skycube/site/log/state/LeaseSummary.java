package skycube.site.log.state;

/**
 * What a leader and an operator need to know of the leases at one position of the log.
 *
 * @param silent how many of them have fallen silent
 * @param sealLimit nothing beyond this time may be sealed
 * @param runOutBefore a lease that stands before this time holds the seal no longer
 */
public record LeaseSummary(int count, int silent, long sealLimit, long runOutBefore) {
    public static final LeaseSummary NONE = new LeaseSummary(0, 0, Long.MAX_VALUE, 0);

    /** How long a lease may stand still before its producer counts as silent. */
    public static final long SILENT_AFTER_MILLIS = Leases.SILENT_AFTER_MILLIS;

    /** Whether a leader that last committed a {@link Command.NoteServing} so long ago must commit another. */
    public boolean needsNote(long millisSinceLast) {
        return (count > 0 || silent > 0) && millisSinceLast >= ProducerWaitTimer.NOTE_MILLIS;
    }
}
