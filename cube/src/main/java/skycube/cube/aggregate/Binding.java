package skycube.cube.aggregate;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.Filter.And;
import skycube.cube.Filter.Before;
import skycube.cube.Filter.Between;
import skycube.cube.Filter.In;
import skycube.cube.Filter.Like;
import skycube.cube.Filter.Not;
import skycube.cube.Filter.Or;
import skycube.cube.Place;
import skycube.cube.View;

/**
 * Settles what a view says about {@link Column.Location}, which is the same for all records of a site. Views that
 * differ only in that, such as a query and its copy for the site's own region, become equal and share their work.
 */
public final class Binding {
    private Binding() {}

    /** A view of the same shape, and with the same totals at that place, that names no location. */
    public static View bind(View view, Place place) {
        return new View(
                bind(view.filter(), place),
                view.keys(),
                view.measures().stream()
                        .map(measure ->
                                new View.Measure(measure.fold(), measure.column(), bind(measure.filter(), place)))
                        .toList(),
                view.distributions().stream()
                        .map(values -> new View.Distribution(values.column(), bind(values.filter(), place)))
                        .toList());
    }

    private static Filter bind(Filter filter, Place place) {
        return switch (filter) {
            case And(var terms) -> join(terms, place, Filter.ALL, Filter.NONE, And::new);
            case Or(var terms) -> join(terms, place, Filter.NONE, Filter.ALL, Or::new);
            case Not(var term) -> negate(bind(term, place));
            case Between between -> between;
            case In _, Before _, Like _ -> settle(TextMatcher.of(filter), place).orElse(filter);
        };
    }

    private static Optional<Filter> settle(TextMatcher test, Place place) {
        if (!(test.column() instanceof Column.Location location)) {
            return Optional.empty();
        }
        byte[] text = location.of(place).getBytes(UTF_8);
        return Optional.of(test.passes(text, 0, text.length) ? Filter.ALL : Filter.NONE);
    }

    private static Filter negate(Filter term) {
        return term.equals(Filter.ALL) ? Filter.NONE : term.equals(Filter.NONE) ? Filter.ALL : new Not(term);
    }

    private static Filter join(
            List<Filter> terms, Place place, Filter neutral, Filter deciding, Function<List<Filter>, Filter> joiner) {
        List<Filter> left = terms.stream()
                .map(term -> bind(term, place))
                .filter(term -> !term.equals(neutral))
                .toList();
        return left.contains(deciding) ? deciding : left.size() == 1 ? left.getFirst() : joiner.apply(left);
    }
}
