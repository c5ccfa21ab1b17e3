package skycube.hub.links;

import skycube.cube.Now;

/**
 * A wait until a site has stored some of this hub's entries, until this hub has stored the site's, or both. {@link CatalogSyncs} begins
 * one. Its methods also send the requests that it needs, so call them in every turn.
 */
public interface CatalogSync {
    /** Whether the site has stored the entries. */
    boolean hasSiteStored(Now now);

    /** Whether the site has stored the entries, and this hub has stored all that it asked the site for. */
    boolean isDone(Now now);
}
