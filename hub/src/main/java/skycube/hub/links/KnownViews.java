package skycube.hub.links;

import java.util.Optional;
import skycube.cube.ViewShape;

/** What the hub's catalog says of the views that sites report. Any thread may ask while the catalog does not change. */
public interface KnownViews {
    /** Empty if no query has that view. A site may know a query sooner than the hub does, or for longer. */
    Optional<ViewShape> shapeOf(long view);

    int queriesOf(long view);

    /** Whether a site may have slowed its reports of that view for want of a reader. */
    default boolean mayBeUnwatched(long view) {
        return false;
    }
}
