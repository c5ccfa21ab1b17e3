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
 * works for each slice, minute and hour which the view's steps and limits do not divide. If only steps do,
 * it looks among those of the view without its limits. For one thread at a time.
 */
final class TimeViewTotalsFinder implements SpanReadPlan.Shelf {
    private static final ChunkSource NO_RECORDS = (_, _) -> {};

    private final View view;
    private final Function<SiteSpecializedView, SpanReadPlan.Shelf> shelves;
    private final Map<View, SpanReadPlan.Shelf> byView = new HashMap<>();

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

    /**
     * The view under which a span's totals are best stored. It says as little about time as it can, so that the same chart over a
     * later span finds them again. It is empty if no record of the span can count.
     */
    static Optional<SiteSpecializedView> storedAs(SiteSpecializedView asked, Span span) {
        View view = asked.view();
        if (!ViewTimeSpecializer.applies(view)) {
            return Optional.of(asked);
        }
        View plain = ViewTimeSpecializer.of(view, span)
                .map(ViewTimeSpecializer::timeless)
                .orElseGet(() -> ViewTimeSpecializer.withoutSettledLimits(view, span));
        return plain.filter().equals(Filter.none())
                ? Optional.empty()
                : Optional.of(new SiteSpecializedView(plain.id(), plain));
    }

    @Override
    public Optional<ChunkSource> find(Span span) {
        Optional<ViewTimeSpecializer> binding = ViewTimeSpecializer.of(view, span);
        return binding.isPresent()
                ? find(span, binding.get())
                : shelfOf(ViewTimeSpecializer.withoutSettledLimits(view, span)).find(span);
    }

    private SpanReadPlan.Shelf shelfOf(View plain) {
        return byView.computeIfAbsent(plain, _ -> shelves.apply(new SiteSpecializedView(plain.id(), plain)));
    }

    private Optional<ChunkSource> find(Span span, ViewTimeSpecializer binding) {
        if (binding.timeless().filter().equals(Filter.none())) {
            return Optional.of(NO_RECORDS);
        }
        return shelfOf(binding.timeless())
                .find(span)
                .map(source -> (part, reader) -> source.read(part, chunk -> reader.accept(binding.addTimeKeys(chunk))));
    }
}
