package skycube.site.log;

import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.wire.LogHistory;

/**
 * Identifies the last entry that a node has applied, and thereby all before it. All its fields are zero before the
 * first epoch.
 *
 * @param createdMillis when the log began
 * @param epochMillis when the epoch began
 */
record AppliedLogEnd(long logId, long createdMillis, long epochId, long epochMillis, long position) {
    static final AppliedLogEnd NONE = new AppliedLogEnd(0, 0, 0, 0, 0);

    static AppliedLogEnd of(LogHistory history, long position) {
        if (history.epochs().isEmpty()) {
            return NONE;
        }
        LogHistory.Epoch epoch = history.epochs().getLast();
        return new AppliedLogEnd(history.logId(), history.createdMillis(), epoch.id(), epoch.startMillis(), position);
    }

    boolean isOfAnotherLogThan(AppliedLogEnd other) {
        return logId != 0 && other.logId != 0 && logId != other.logId;
    }

    /** Whether a log with that history passes through this tip, or will. */
    boolean liesOn(LogHistory history) {
        return logId == 0 || history.covers(epochId, position) || isOlderThanEpochsOf(history);
    }

    /** A full history leaves out old epochs. A tip from before the last such gap is taken to be of one of those. */
    private boolean isOlderThanEpochsOf(LogHistory history) {
        return logId == history.logId()
                && history.epochs().size() == LogHistory.MAX_EPOCHS
                && position <= history.afterPossibleGaps().getLast().afterPosition();
    }

    boolean hasLaterEpochThan(AppliedLogEnd other) {
        return epochMillis != other.epochMillis ? epochMillis > other.epochMillis : epochId > other.epochId;
    }

    void write(ByteWriter out) {
        out.fixed(logId)
                .signed(createdMillis)
                .fixed(epochId)
                .signed(epochMillis)
                .varint(position);
    }

    static AppliedLogEnd read(ByteReader in) {
        return new AppliedLogEnd(in.fixed(), in.signed(), in.fixed(), in.signed(), in.varint());
    }
}
