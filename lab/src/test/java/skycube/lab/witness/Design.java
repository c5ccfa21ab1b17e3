package skycube.lab.witness;

import skycube.lab.witness.SiteModel.Evidence;

/** A rule for giving receipts, with a rule by which two rebooted nodes go on without the third. */
enum Design {
    /** The two nodes never go on. This is what Skycube does. */
    ALWAYS_WAIT,
    /** The two nodes always go on, as in plain Raft. */
    TRUST_TWO_DISKS,
    /** The hubs know a recent position, and the two nodes go on if one of them has reached it. */
    POSITION,
    /** A receipt waits for all three nodes, unless the hubs have recorded which one is left out. */
    IN_SYNC_SET,
    /** The same, but a site that is cut off records the node that it leaves out only on its own disks. */
    IN_SYNC_SET_KEPT_LOCALLY,
    /** The same, but only once its lease from the hubs has ended. The hubs vouch for a site only during its lease. */
    LEASE;

    boolean waitsForAllInSync() {
        return this == IN_SYNC_SET || this == IN_SYNC_SET_KEPT_LOCALLY || this == LEASE;
    }

    boolean mayLeaveOutUnreported(boolean hasLease) {
        return this == IN_SYNC_SET_KEPT_LOCALLY || (this == LEASE && !hasLease);
    }

    boolean resumes(Evidence evidence) {
        return switch (this) {
            case ALWAYS_WAIT -> false;
            case TRUST_TWO_DISKS -> true;
            case POSITION -> evidence.entries() >= evidence.hubs().entries();
            case IN_SYNC_SET, IN_SYNC_SET_KEPT_LOCALLY -> evidence.showsBothInSync();
            case LEASE -> evidence.hasLease() && evidence.showsBothInSync();
        };
    }
}
