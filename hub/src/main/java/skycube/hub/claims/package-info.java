/**
 * Has the sites record which windows a hub may make final, before it does.
 *
 * <h2>Windows that count as claimed although they had no final</h2>
 *
 * <ul>
 *   <li>A claim names no query. So it covers a query that was behind the others just then.
 *   <li>A claim names at most five sites that are behind, those out of reach first. It covers the windows of any
 *       further one.
 *   <li>A vote without a quorum cannot read the lost sites' claims. So all windows count as claimed that had ended at
 *       either hub's last reboot, lost disk or removal. With two sites, that spares the windows which also count the
 *       remaining one.
 *   <li>A restored site has forgotten its claims, so the same holds for a vote that needs it for a quorum. Where that
 *       would cost windows, {@code accept-loss} is therefore 503 until a quorum of the other sites is in reach, and a
 *       loss that was accepted at the site waits too. Neither waits if the others are too few, as once the absent ones
 *       are written off.
 * </ul>
 */
@NullMarked
package skycube.hub.claims;

import org.jspecify.annotations.NullMarked;
