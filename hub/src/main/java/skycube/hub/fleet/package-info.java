/**
 * Founds and changes the {@link skycube.wire.Fleet}. It promises that no version changes a window that either hub has
 * made final, and that a topology file changes only what was edited in it.
 *
 * <h2>Who is in an answer</h2>
 *
 * <p>Answers go by the {@code Fleet}, and not by any node's topology file. {@code FleetManager} turns an edit into a
 * change, the other hub agrees to it, and {@code FleetProposer} has the sites decide it by Paxos (the rules). A
 * refounding is such a vote too: the new {@code ca.pem} names what was given up, and {@code Electorate} then asks all
 * other voters in place of a quorum.
 *
 * <p>A chain's first frame names the site's founding schema and the newest epochs of its log. The hub follows the
 * chain only if that schema fits the fleet, and that log continues what the hub has counted. The schema only grows,
 * and a batch that lacks a field has nulls there, so adding a column rewrites nothing.
 *
 * <h2>Removing a hub</h2>
 *
 * <p>A hub is not removed while the other has yet to copy its finals, unless it is declared lost. Nor is it while it
 * runs: the other listens for 8 s for a call from it, and for a site that is connected to it. A partition can hide it
 * from all of those, so stop a hub before you remove it. If you did not:
 *
 * <ul>
 *   <li>It makes no more finals, since the sites' vote has fenced its version. A site that has the new version sends
 *       it nothing.
 *   <li>It learns of its removal from any site that has it. It also asks the other hub every 5 s. It then reports 503,
 *       ends its streams, and stays so across restarts.
 *   <li>Until then it serves its stored answers, with the sites that it lacks as missing. It cannot tell that from
 *       being cut off.
 *   <li>If the sites have changed without it, its {@code /health}, its status and its log name the windows whose
 *       answers clients should read again at the other hub.
 *   <li>It keeps the finals that it had claimed before its removal, and discards its other finals of those windows.
 *   <li>Once it is added again, its open answers for the windows that had ended by then are 503 until it hears the
 *       other hub, which may have their finals.
 *   <li>It brings back no query or deletion that no quorum has.
 * </ul>
 *
 * <h2>A hub's start</h2>
 *
 * <p>A hub on an empty or old disk reports 503 until it has heard the other hub or a site. From then on it waits up to
 * 8 s for the rest, and takes the newest version that any of them has. While it hears the other hub, its {@code
 * /health} also waits until it has copied that one's finals. It founds a new fleet only if it has heard a site, and
 * nobody whom it heard has one. The two hubs of a new cluster serve once they hear each other.
 *
 * <p>A hub cannot tell an old disk from its contents. So it keeps a <i>hint</i> of its last write in {@code
 * /dev/shm/skycube-USER/hubs}. If its folder has that write, it serves after 8 s even though it hears nobody. After a
 * reboot, or on a moved folder, it needs one other node. A hub has one hint on a machine, so a start on another folder
 * makes its earlier folder count as old.
 *
 * <p>Without the hint, the hub may have missed a change of the fleet. It makes no final until it has heard the other
 * hub, if that one is sure of the fleet, or enough sites, which docs/fleet.md counts.
 *
 * <p>Until it has heard the other hub or those sites, and has served once since, its open answers that use {@code
 * region} are 503 too. If both hubs have rebooted or lost their disks, hearing each other is not enough for those:
 * they also wait for a quorum of the sites, since a new region may have been decided. Its other open answers go on.
 * Meanwhile no final expires there, since it may have missed a longer {@code retention.finals}. A window that is past
 * its retention, and of which it has no final, is 503. So is a final that a query has inherited from a deleted one, if
 * the query is new to this folder, until the other hub is heard.
 *
 * <p>Until then the hub changes the fleet only with a quorum that has every site that stays.
 *
 * <h2>A site learns where it stands</h2>
 *
 * <p>A site gives no receipt for a record that it knows no answer will count. So it must know of the changes that
 * concern it.
 *
 * <ul>
 *   <li><b>A site takes part in its own retirement.</b> It notes an earlier {@code until} before any site is asked to
 *       accept that. If it is cut off before it hears how the vote ended, batches with records from that time on are
 *       503 until it has.
 *   <li><b>A hub shows the fleet to every site with a certificate of the cluster,</b> also to one that is written off
 *       or was never added. A site that is out of service and that the hub's file does not list gets no queries or
 *       lookups.
 *   <li><b>A site that the fleet does not list</b> answers batches with 503 until it is added. So does an added one,
 *       until a hub has followed its log. It knows that it is one by its {@code since}, or because its nodes' certificate
 *       files do not show that it is a founding site.
 * </ul>
 */
package skycube.hub.fleet;
