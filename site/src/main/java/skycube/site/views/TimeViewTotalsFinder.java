package skycube.site.views;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import skycube.cube.Filter;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.aggregate.ViewTimeSpecializer;

/**
 * Finds the totals of a view that groups by the booked time, or tests it, among those of the same view without time. That
 * works for each slice, minute and hour which the view's steps and limits do not divide. For one thread at a time.
 */
final class TimeViewTotalsFinder implements SpanReadPlan.Shelf {
    private static final ChunkSource NO_RECORDS = (_, _) -> {};

    private final View view;
    private final Function<SiteSpecializedView, SpanReadPlan.Shelf> shelves;
    private final Map<View, SpanReadPlan.Shelf> byTimeless = new HashMap<>();

    private TimeViewTotalsFinder(View view, Function<SiteSpecializedView, SpanReadPlan.Shelf> shelves) {
        this.view = view;
        this.shelves = shelves;
    }

    /** @param shelves gives the shelf of a view without time */
    static SpanReadPlan.Shelf of(SiteSpecializedView view, Function<SiteSpecializedView, SpanReadPlan.Shelf> shelves) {
        return ViewTimeSpecializer.applies(view.view())
                ? new TimeViewTotalsFinder(view.view(), shelves)
                : _ -> Optional.empty();
    }

    @Override
    public Optional<ChunkSource> find(Span span) {
        return ViewTimeSpecializer.of(view, span).flatMap(binding -> find(span, binding));
    }

    private Optional<ChunkSource> find(Span span, ViewTimeSpecializer binding) {
        if (binding.timeless().filter().equals(Filter.NONE)) {
            return Optional.of(NO_RECORDS);
        }
        return byTimeless
                .computeIfAbsent(
                        binding.timeless(), timeless -> shelves.apply(new SiteSpecializedView(timeless.id(), timeless)))
                .find(span)
                .map(source -> (part, reader) -> source.read(part, chunk -> reader.accept(binding.addTimeKeys(chunk))));
    }
}
