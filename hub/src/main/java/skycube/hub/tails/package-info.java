/**
 * The tails of flooded windows: each site's groups as a run of sorted pages. {@link skycube.hub.tails.TailFetcher} fetches them from
 * the sites or the other hub, and stores them undecoded. Only a final answer reads them, so they share nothing with the
 * ledger's totals, and losing them costs only time.
 */
package skycube.hub.tails;
