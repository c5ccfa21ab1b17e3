package skycube.hub.answers;

/** Windows that end after {@code from} do without a site, as an operator said at {@code madeAt}. */
public record WriteOff(long from, long madeAt) {
    public WriteOff and(WriteOff other) {
        return from < other.from || (from == other.from && madeAt <= other.madeAt) ? this : other;
    }
}
