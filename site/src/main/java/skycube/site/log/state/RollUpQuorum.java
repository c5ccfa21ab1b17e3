package skycube.site.log.state;

import java.util.List;

/** Tells how far records may expire, given how far each reachable node holds the roll-up on its disk. */
public final class RollUpQuorum {
    /** The third node may hold expiry back this long, so that it seldom lacks a file whose records are gone. */
    static final long GRACE_MILLIS = 600_000;

    private RollUpQuorum() {}

    /** Returns a time before which two nodes hold all of the roll-up, or 0 if fewer have answered. */
    public static long heldBefore(List<Long> byNode) {
        List<Long> rising = byNode.stream().sorted().toList();
        return rising.size() < 2 ? 0 : Math.max(rising.getFirst(), rising.get(rising.size() - 2) - GRACE_MILLIS);
    }
}
