package skycube.site.log.state;

/**
 * How far at least two nodes hold the totals that must outlive the records. {@link RollUpQuorum} gives each of the two
 * times.
 */
public record RollUpProgress(long rolledUpBefore, long retainedBefore) {
    /** Records must stay until they are rolled up, and those that a hub needs until their totals are retained too. */
    public long keepFrom(long neededFrom) {
        return Math.max(0, Math.min(rolledUpBefore, Math.max(neededFrom, retainedBefore)));
    }
}
