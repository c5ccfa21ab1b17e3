package skycube.sql;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.View;

/**
 * A view, taken apart into its constants and its <em>family</em>, which is all the rest. One view of the family, grouped by the
 * constants' column, holds the totals of many members: {@code WHERE domain = 'a'} is a row of {@code WHERE domain IN ('a', 'b') GROUP BY domain}.
 *
 * <p>A member has one group for each constant, whatever the records are. So no traffic of one member can make a bundle larger
 * for the others. A view with any other key could be flooded, and is no member.
 *
 * @param template the family's view, without the term that tests the constants
 * @param family the id of that
 * @param constants sorted
 */
public record BundleMember(View template, long family, List<String> constants) {
    private static final int MAX_CONSTANTS = 32;
    private static final int MAX_CHARACTERS = 1_000;

    /** It goes by the normal form of the view, so the spelling of a query makes no difference. */
    public static Optional<BundleMember> of(View view) {
        return ofAnySize(view)
                .filter(member -> member.constants.size() <= MAX_CONSTANTS
                        && member.constants.stream().mapToInt(String::length).sum() <= MAX_CHARACTERS);
    }

    /** The same with no limit on the constants, so that it also takes a bundle's view apart. */
    public static Optional<BundleMember> ofAnySize(View view) {
        // Sites apply tests of the region and expressions in ways that depend on the view, and histograms are steered
        // one by one.
        if (view.listsRecords()
                || !view.distributions().isEmpty()
                || view.tests(Column.Location.region)
                || view.scalars().findAny().isPresent()) {
            return Optional.empty();
        }
        return FilterNormalizer.conjuncts(view.filter()).stream()
                .flatMap(term -> term instanceof Filter.In in && fixesGroups(in, view) ? Stream.of(in) : Stream.empty())
                .min(Comparator.comparing(term -> term.column() instanceof Column.Level))
                .map(term -> without(term, view));
    }

    /** The family's view for those constants. */
    public View viewOf(List<String> all) {
        Filter.In term = new Filter.In(template.keys().getFirst(), all);
        return new View(
                FilterNormalizer.join(true, Stream.of(template.filter(), term)),
                template.keys(),
                template.measures(),
                List.of());
    }

    private static boolean fixesGroups(Filter.In term, View view) {
        return !(term.column() instanceof Column.Location)
                && (view.keys().isEmpty()
                        ? term.values().size() == 1
                        : view.keys().equals(List.of(term.column())));
    }

    private static BundleMember without(Filter.In term, View view) {
        Filter rest = FilterNormalizer.join(
                true, FilterNormalizer.conjuncts(view.filter()).stream().filter(other -> other != term));
        var template = new View(rest, List.of(term.column()), view.measures(), List.of());
        return new BundleMember(
                template,
                template.id(),
                term.values().stream().distinct().sorted().toList());
    }
}
