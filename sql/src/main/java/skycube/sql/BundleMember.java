package skycube.sql;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.ListedValues;
import skycube.cube.View;

/**
 * A view, taken apart into its constants and its <em>family</em>, which is all the rest. One view of the family, grouped by the
 * constants' column, holds the totals of many members: {@code WHERE domain = 'a'} is a row of {@code WHERE domain IN ('a', 'b') GROUP BY domain}.
 *
 * <p>A member has one row of it for each constant, whatever the records are. So no traffic of one member can make a bundle larger
 * for the others. A view with any other key could be flooded, and is no member.
 *
 * <p>Sites and hubs must take a view apart alike, so a change to this needs a new {@code Feature}.
 *
 * @param template the family's view, without the term that tests the constants
 * @param family the id of that
 * @param constants sorted
 */
public record BundleMember(View template, long family, List<String> constants) {
    private static final int MAX_CONSTANTS = 32;
    private static final int MAX_CHARACTERS = 1_000;

    /** It decides between several terms that could be the one in which a family's queries differ. */
    private static final Comparator<Column> LIKELIEST_CUSTOMER_FIRST =
            Comparator.comparing(Column::type).thenComparing(column -> column instanceof Column.Level);

    /** It goes by the normal form of the view, so the spelling of a query makes no difference. */
    public static Optional<BundleMember> of(View view) {
        return of(view, MAX_CONSTANTS)
                .filter(member ->
                        member.constants.stream().mapToInt(String::length).sum() <= MAX_CHARACTERS);
    }

    /** With enough constants allowed, it also takes a bundle's view apart. */
    public static Optional<BundleMember> of(View view, int mostConstants) {
        // Sites apply tests of the region and expressions in ways that depend on the view, and histograms are steered
        // one by one.
        if (view.listsRecords()
                || !view.distributions().isEmpty()
                || view.tests(Column.Location.region)
                || view.scalars().findAny().isPresent()) {
            return Optional.empty();
        }
        return FilterNormalizer.conjuncts(view.filter()).stream()
                .flatMap(term -> ListedValues.of(term, mostConstants).stream()
                        .filter(listed -> view.keys().isEmpty() || view.keys().equals(List.of(listed.column())))
                        .map(listed -> without(term, listed, view)))
                .min(Comparator.comparing(BundleMember::column, LIKELIEST_CUSTOMER_FIRST));
    }

    public Column column() {
        return template.keys().getFirst();
    }

    /** The family's view for those constants. */
    public View viewOf(List<String> all) {
        Filter filter = new Filter.And(List.of(template.filter(), new ListedValues(column(), all).toFilter()));
        return new View(FilterNormalizer.of(filter), template.keys(), template.measures(), List.of());
    }

    private static BundleMember without(Filter term, ListedValues listed, View view) {
        Filter rest = FilterNormalizer.join(
                true, FilterNormalizer.conjuncts(view.filter()).stream().filter(other -> !other.equals(term)));
        var template = new View(rest, List.of(listed.column()), view.measures(), List.of());
        return new BundleMember(template, template.id(), listed.values());
    }
}
