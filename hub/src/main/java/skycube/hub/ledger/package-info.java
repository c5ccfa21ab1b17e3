/**
 * What the hub knows. For each view and window a {@code WindowTotals} holds one {@code SiteTotals} of facts from each site.
 * Knowledge only grows, and is on disk before anyone sees it, which is why answers never regress. Memory is a cache.
 */
package skycube.hub.ledger;
