package skycube.wire;

import skycube.cube.CorruptException;

/**
 * The versions of a format that a release can read. A release raises each number at most once,
 * however much it changes.
 */
public record FormatVersions(int oldest, int newest) {
    /** What crosses a link. Two nodes speak the newest version that both know. */
    public static final FormatVersions LINK = new FormatVersions(19, 19);

    /** A node's folder. Any change to what nodes store raises it, since an older release would take new files for damage. */
    public static final FormatVersions FOLDER = new FormatVersions(4, 11);

    /**
     * The formats that this release can write: its own, and those of the release to which its nodes can be rolled back. That one writes
     * format 9 until it is confirmed. What a format adds is a {@link Feature}.
     */
    public static final FormatVersions WRITTEN = new FormatVersions(9, FOLDER.newest());

    /** The checkpoint of a site's log. */
    public static final FormatVersions CHECKPOINT = new FormatVersions(4, 10);

    /** @throws TopologyRefusedException if the fleet has confirmed a later release than this */
    public static void requireKnown(int confirmed) {
        if (confirmed > FOLDER.newest()) {
            throw new TopologyRefusedException(
                    "the fleet has confirmed format %d, and this release reads only formats %s. Start this node with the release that the others run"
                            .formatted(confirmed, FOLDER));
        }
    }

    public boolean contains(int version) {
        return oldest <= version && version <= newest;
    }

    /** @throws CorruptException if the two ends of a link have no version in common */
    public int agreeWith(FormatVersions peer) {
        int version = Math.min(newest, peer.newest);
        if (!contains(version) || !peer.contains(version)) {
            throw new CorruptException("expected version " + this + " of the link protocol, found " + peer);
        }
        return version;
    }

    @Override
    public String toString() {
        return oldest == newest ? String.valueOf(newest) : oldest + " to " + newest;
    }
}
