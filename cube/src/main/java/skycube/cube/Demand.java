package skycube.cube;

/**
 * All that a site must know of one standing query.
 *
 * @param id names the view on the link. It is the view's own id, unless the query's filters test the site's region.
 * @param until the windows that start at this time or later are not demanded
 * @param whole whether every group is wanted while a window is open; if not, the hub says which are
 * @param depth about how many of the largest groups the query shows, as a first guess until the hub steers
 * @param listsAll whether every group is wanted once a window is sealed
 */
public record Demand(
        long id,
        View view,
        Series windows,
        long until,
        long refreshMillis,
        boolean whole,
        int depth,
        boolean listsAll) {
    /** A demand that has no end, under the view's own id. */
    public Demand(View view, Series windows, long refreshMillis, boolean whole, int depth, boolean listsAll) {
        this(view.id(), view, windows, Long.MAX_VALUE, refreshMillis, whole, depth, listsAll);
    }
}
