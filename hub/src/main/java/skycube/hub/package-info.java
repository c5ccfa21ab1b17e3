/**
 * One hub: the catalog of standing queries, the window store of the sites' totals, the asks that make answers exact, and the
 * relay to the other hub. It never sees a raw record. {@link skycube.hub.Hub} is the way in.
 */
package skycube.hub;
