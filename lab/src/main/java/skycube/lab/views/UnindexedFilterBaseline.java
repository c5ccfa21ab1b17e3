package skycube.lab.views;

import skycube.cube.Filter;
import skycube.cube.View;

/** The design that lost to the filter index: each distinct filter looks at every record. */
final class UnindexedFilterBaseline {
    private UnindexedFilterBaseline() {}

    /**
     * The index does not see through a double negation, and the compiler of conditions drops it, so it costs nothing.
     */
    static View hideFromIndex(View view) {
        return new View(
                new Filter.Not(new Filter.Not(view.filter())), view.keys(), view.measures(), view.distributions());
    }
}
