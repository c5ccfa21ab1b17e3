package skycube.site.views;

import java.util.Optional;
import skycube.cube.Place;
import skycube.cube.View;
import skycube.cube.aggregate.Binding;
import skycube.cube.aggregate.Projection;

/**
 * A view as this site totals it. Its id names it in panes, where all views that bind alike share one entry.
 *
 * @param projection if the view that was asked for has expressions, it makes that one's totals from these
 */
record BoundView(long id, View view, Optional<Projection> projection) {
    BoundView(long id, View view) {
        this(id, view, Optional.empty());
    }

    static BoundView of(View view, Place place) {
        View bound = Binding.bind(view, place);
        Optional<Projection> projection = Projection.of(bound, place);
        View totalled = projection.map(Projection::source).orElse(bound);
        return new BoundView(totalled.id(), totalled, projection);
    }

    /** The view whose totals a reader gets. */
    View result() {
        return projection.map(Projection::view).orElse(view);
    }
}
