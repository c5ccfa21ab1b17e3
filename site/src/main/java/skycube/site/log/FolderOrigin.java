package skycube.site.log;

import java.util.Collections;
import java.util.List;
import skycube.wire.LogHistory.Folders;

/** What a node knows of where its folder came from, until it has caught up. */
enum FolderOrigin {
    OWN,
    /** Its machine has rebooted, so the disk may be a snapshot. */
    UNPROVED,
    /** It has never caught up. */
    EMPTY,
    COPY;

    /**
     * Every saved record is on two disks, so one old folder loses none. Nor does a new site lack anything.
     *
     * @param nodes the leader's first, and then those of the peers that it has heard
     */
    static Folders ofSite(List<FolderOrigin> nodes) {
        int copies = Collections.frequency(nodes, COPY);
        if (nodes.size() - Collections.frequency(nodes, OWN) < 2 || (nodes.getFirst() == EMPTY && copies == 0)) {
            return Folders.OWN;
        }
        return copies > 0 && copies + Collections.frequency(nodes, EMPTY) >= 2 ? Folders.COPIED : Folders.MAYBE_OLD;
    }
}
