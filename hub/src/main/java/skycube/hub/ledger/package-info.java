/**
 * Holds what the sites have reported. For each view and window a {@code WindowTotals} has the {@code SiteTotals} of each
 * site. {@code WindowStore} makes all changes, and {@code SyncedWindows} is the only way to read. Knowledge only grows,
 * and is on disk before anyone sees it, which is why answers never regress. Memory is a cache.
 *
 * <p>A worker syncs each commit while the turn goes on. Only the scheduler and the evaluator read ahead of that sync, and the evaluator awaits it
 * before it hands on a result. All other reads wait for it, as do the hub's other writes ({@code OrderedStore}) and the turn's end.
 */
package skycube.hub.ledger;
