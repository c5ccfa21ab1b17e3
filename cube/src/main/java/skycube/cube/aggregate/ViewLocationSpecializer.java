package skycube.cube.aggregate;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.Filter.And;
import skycube.cube.Filter.Before;
import skycube.cube.Filter.Between;
import skycube.cube.Filter.In;
import skycube.cube.Filter.Like;
import skycube.cube.Filter.Not;
import skycube.cube.Filter.Or;
import skycube.cube.RecordListingSpec;
import skycube.cube.SiteLocation;
import skycube.cube.View;

/**
 * Replaces a view's {@link Column.Location}s by their values, which are the same for all records of a site. Views that
 * differ only in those, such as a query and its copy for the site's own region, become equal and share their work.
 */
public final class ViewLocationSpecializer {
    private ViewLocationSpecializer() {}

    /** A view of the same shape, and with the same totals at that place, that names no location. */
    public static View bind(View view, SiteLocation place) {
        View bound = settle(
                view,
                view.keys(),
                test -> test instanceof Between
                        ? test
                        : settle(TextMatcher.of(test), place).orElse(test));
        return view.listing() instanceof RecordListingSpec listing
                ? new View(bound.filter(), bound.keys(), bound.measures(), bound.distributions(), listing.at(place))
                : bound;
    }

    /**
     * The view with those keys, and with simpler filters.
     *
     * @param verdicts turns each single test into {@link Filter#all()} or {@link Filter#none()}, or leaves it as it is
     */
    static View settle(View view, List<Column> keys, UnaryOperator<Filter> verdicts) {
        return new View(
                bind(view.filter(), verdicts),
                keys,
                view.measures().stream()
                        .map(measure ->
                                new View.Measure(measure.fold(), measure.column(), bind(measure.filter(), verdicts)))
                        .toList(),
                view.distributions().stream()
                        .map(values -> new View.Distribution(values.column(), bind(values.filter(), verdicts)))
                        .toList(),
                view.listing());
    }

    private static Filter bind(Filter filter, UnaryOperator<Filter> verdicts) {
        return switch (filter) {
            case And(var terms) -> join(terms, verdicts, Filter.all(), Filter.none(), And::new);
            case Or(var terms) -> join(terms, verdicts, Filter.none(), Filter.all(), Or::new);
            case Not(var term) -> negate(bind(term, verdicts));
            case Between _, In _, Before _, Like _ -> verdicts.apply(filter);
        };
    }

    private static Optional<Filter> settle(TextMatcher test, SiteLocation place) {
        if (!(test.column() instanceof Column.Location location)) {
            return Optional.empty();
        }
        byte[] text = location.of(place).getBytes(UTF_8);
        return Optional.of(test.passes(text, 0, text.length) ? Filter.all() : Filter.none());
    }

    private static Filter negate(Filter term) {
        return term.equals(Filter.all()) ? Filter.none() : term.equals(Filter.none()) ? Filter.all() : new Not(term);
    }

    private static Filter join(
            List<Filter> terms,
            UnaryOperator<Filter> verdicts,
            Filter neutral,
            Filter deciding,
            Function<List<Filter>, Filter> joiner) {
        List<Filter> left = terms.stream()
                .map(term -> bind(term, verdicts))
                .filter(term -> !term.equals(neutral))
                .toList();
        return left.contains(deciding) ? deciding : left.size() == 1 ? left.getFirst() : joiner.apply(left);
    }
}
