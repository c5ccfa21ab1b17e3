package skycube.cube;

/** A batch at its place in a site's log. */
public record PositionedBatch(long position, long sealedBefore, Batch batch) {
    /** The time that decides a record's windows: its own, or for a late record the oldest time still open. */
    public long time(int record) {
        return Math.max(batch.times()[record], sealedBefore);
    }
}
