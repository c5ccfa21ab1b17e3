package skycube.site.log.state;

/**
 * The upper half of a Raft term counts how often an operator has accepted a loss of data. Raft carries terms to every
 * later leader, so whichever node leads next knows of the loss. The jump also passes any term that a lost node can have
 * reached unseen.
 */
public final class RaftTermEncoding {
    private RaftTermEncoding() {}

    public static long afterAcceptedLoss(long term) {
        return (acceptedLosses(term) + 1) << Integer.SIZE;
    }

    public static boolean isLossAcceptedBetween(long earlierTerm, long laterTerm) {
        return acceptedLosses(laterTerm) > acceptedLosses(earlierTerm);
    }

    private static long acceptedLosses(long term) {
        return term >>> Integer.SIZE;
    }
}
