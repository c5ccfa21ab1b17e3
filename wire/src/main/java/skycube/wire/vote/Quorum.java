package skycube.wire.vote;

/** How many voters decide. */
public final class Quorum {
    private static final int FEWEST_WITH_SLACK = 4;

    private Quorum() {}

    /**
     * Up to three voters, it is a majority. From four on any two quorums share two voters, so one voter may forget its
     * votes or lie. A fleet whose sites have all left needs no vote.
     */
    public static int of(int voters) {
        return hasSlack(voters) ? Math.ceilDiv(voters, 2) + 1 : Math.min(voters, voters / 2 + 1);
    }

    /** Whether any two quorums of so many voters share two. */
    public static boolean hasSlack(int voters) {
        return voters >= FEWEST_WITH_SLACK;
    }

    /** One of two voters suffices for a claim, because a change of the fleet hears both. */
    public static int forClaims(int voters) {
        return voters == 2 ? 1 : of(voters);
    }
}
