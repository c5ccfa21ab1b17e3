package skycube.site.views;

import skycube.cube.Place;
import skycube.cube.View;
import skycube.cube.aggregate.Binding;

/** A view as this site computes it. Its id names it in panes, where all views that bind alike share one entry. */
record BoundView(long id, View view) {
    static BoundView of(View view, Place place) {
        View bound = Binding.bind(view, place);
        return new BoundView(bound.id(), bound);
    }
}
