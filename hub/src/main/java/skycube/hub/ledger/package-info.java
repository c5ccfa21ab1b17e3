/**
 * Holds what the sites have reported. For each view and window a {@code WindowTotals} has the {@code SiteTotals} of each
 * site. {@code WindowStore} makes all changes, and {@code SyncedWindows} is the only way to read. Knowledge only grows,
 * and is on disk before anyone sees it, which is why answers never regress. Memory is a cache.
 */
package skycube.hub.ledger;
