/**
 * The tails of flooded windows: each site's groups as a run of sorted pages. {@link skycube.hub.tails.TailFetcher} fetches them from
 * the sites or the other hub, and stores them undecoded. Only a final answer reads them, so they share nothing with the
 * ledger's totals, and losing them costs only time.
 *
 * <h2>The way of a tail</h2>
 *
 * <ol>
 *   <li>{@code TailFetcher} asks for the tail from the first key that the hub lacks, so a restart at either end
 *       repeats nothing. One hub asks the site, and the other asks that hub.
 *   <li>The site's {@code TailSender} sends pages when no frame needs the link and the hub has room for them.
 *   <li>{@code TailStore} writes the pages to disk without decoding them.
 *   <li>{@code LargeFinalBuilder} merges the sites' pages, several ranges of keys at a time
 *       (journal/decisions/tail-pages.md).
 * </ol>
 */
package skycube.hub.tails;
