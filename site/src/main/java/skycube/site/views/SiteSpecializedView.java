package skycube.site.views;

import java.util.Optional;
import skycube.cube.SiteLocation;
import skycube.cube.View;
import skycube.cube.aggregate.ComputedColumnProjection;
import skycube.cube.aggregate.ViewLocationSpecializer;

/**
 * A view as this site totals it. Its id names it in panes, where all views that bind alike share one entry.
 *
 * @param projection if the view that was asked for has expressions, it makes that one's totals from these
 */
record SiteSpecializedView(long id, View view, Optional<ComputedColumnProjection> projection) {
    SiteSpecializedView(long id, View view) {
        this(id, view, Optional.empty());
    }

    static SiteSpecializedView of(View view, SiteLocation place) {
        View bound = ViewLocationSpecializer.bind(view, place);
        Optional<ComputedColumnProjection> projection = ComputedColumnProjection.of(bound, place);
        View totalled = projection.map(ComputedColumnProjection::source).orElse(bound);
        return new SiteSpecializedView(totalled.id(), totalled, projection);
    }

    /** The view whose totals a reader gets. */
    View result() {
        return projection.map(ComputedColumnProjection::view).orElse(view);
    }
}
