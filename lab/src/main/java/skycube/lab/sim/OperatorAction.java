package skycube.lab.sim;

import skycube.lab.sim.world.VirtualTimeScheduler;

/**
 * Something that an operator sets out to do, by the documents or by mistake. Details are drawn when it is done.
 *
 * @param site the number of the site that it is about, if it is about one
 * @param hub the number of the hub at which it is asked, or which it is about
 * @param at a wall time
 */
public record OperatorAction(Kind kind, int site, int hub, long at) {
    public enum Kind {
        /** The sites n0, n1 and so on are added. Now and then one's nodes first have a wrong file. */
        ADD_SITE,
        /** Its {@code since} has passed, is about to, or is left out. */
        ADD_SITE_TOO_LATE,
        /** The site is stopped as soon as one hub calls it retired. */
        RETIRE_SITE,
        RETIRE_SITE_TOO_LATE,
        /** One edit retires the site and adds it under a new name. */
        RENAME_SITE,
        /** The file has a new name in the place of the old one, and nothing else is edited. */
        RENAME_SITE_IN_PLACE,
        /** The site is given a new {@code since}, as if it were a new one of the same name. */
        REUSE_NAME,
        /** The site is lost, and written off. */
        WRITE_OFF,
        /** Both hubs are asked at the same moment, with different times, while the site still runs. */
        WRITE_OFF_AT_BOTH_HUBS,
        /** A hub dies, loses its disk or is cut off just as the next proposal crosses. */
        WRITE_OFF_AND_INTERRUPT,
        EDIT_REGION_AT_HUB,
        EDIT_REGION_AT_SITE,
        EDIT_RULE_AT_HUB,
        EDIT_RULE_AT_SITE,
        EDIT_RULE_EVERYWHERE,
        RESTART_WITH_STALE_FILE,
        /** The hub is stopped and removed. Later it is started on its old disk, and added again. */
        REMOVE_AND_ADD_HUB,
        /** The hub is stopped, and one of another name takes its place. */
        REPLACE_HUB,
        /** The whole site is started on an old copy of its folders, and the loss is accepted at a hub. */
        RESTORE_SITE,
        /** The same, but the loss is accepted at the site. */
        RESTORE_SITE_AND_DECLARE,
        /** The whole site is started on empty folders, and the loss is accepted at a hub. */
        REBUILD_SITE,
        /** The whole site is started on old or empty folders by mistake, and then on the right ones again. */
        START_ON_WRONG_FOLDERS,
        /** For a while the site's leader has the certificate of another site, which is often a quiet one. */
        WRONG_CERTIFICATE,
        /** All nodes are stopped. The sites are started on empty folders, and the hubs on their old ones. */
        REBUILD_ALL_SITES,
        /** Most sites but the first are lost together, and written off. That mostly takes a refounding. */
        LOSE_SEVERAL_SITES,
        LOSE_ALL_SITES,
        /** A partition hides the hub and the site. While both run, the hub is removed and the site written off. */
        HIDE_HUB_AND_SITE,
        /** The site goes back to a copy that the hub has heard nothing beyond, and the other hub is then stopped. */
        RESTORE_SITE_UNNOTICED,
        /** The site is drained, perhaps twice, and mostly switched off. It is started again before or after the drain's end. */
        DRAIN_SITE,
        /** The hub is stopped, and the site's machines reboot meanwhile. */
        REBOOT_SITE_WITHOUT_HUB,
        /** As {@link #RESTORE_SITE_UNNOTICED}, but only the disks go back, so the nodes take it for a reboot. */
        RESTORE_SITE_AS_IF_REBOOTED,
        /** For a while all three of the site's clocks are behind. */
        SET_SITE_CLOCKS_BACK
    }

    @Override
    public String toString() {
        return kind + " (site " + site + ", hub " + hub + ") at " + VirtualTimeScheduler.format(at);
    }
}
