package skycube.cube;

/**
 * All that a site must know of one standing query.
 *
 * @param whole whether every group is wanted while a window is open; if not, the hub says which are
 * @param depth about how many of the largest groups the query shows, as a first guess until the hub steers
 * @param listsAll whether every group is wanted once a window is sealed
 */
public record Demand(View view, Series windows, long refreshMillis, boolean whole, int depth, boolean listsAll) {}
