package skycube.site.views;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import skycube.cube.Filter;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.aggregate.TimeBinding;

/**
 * Finds the totals of a view that groups by the booked time, or tests it, among those of the same view without time. That
 * works for each slice, minute and hour which the view's steps and limits do not divide. For one thread at a time.
 */
final class TimelessShelf implements Cover.Shelf {
    private static final ChunkSource NO_RECORDS = (_, _) -> {};

    private final View view;
    private final Function<BoundView, Cover.Shelf> shelves;
    private final Map<View, Cover.Shelf> byTimeless = new HashMap<>();

    private TimelessShelf(View view, Function<BoundView, Cover.Shelf> shelves) {
        this.view = view;
        this.shelves = shelves;
    }

    /** @param shelves gives the shelf of a view without time */
    static Cover.Shelf of(BoundView view, Function<BoundView, Cover.Shelf> shelves) {
        return TimeBinding.applies(view.view()) ? new TimelessShelf(view.view(), shelves) : _ -> Optional.empty();
    }

    @Override
    public Optional<ChunkSource> find(Span span) {
        return TimeBinding.of(view, span).flatMap(binding -> find(span, binding));
    }

    private Optional<ChunkSource> find(Span span, TimeBinding binding) {
        if (binding.timeless().filter().equals(Filter.NONE)) {
            return Optional.of(NO_RECORDS);
        }
        return byTimeless
                .computeIfAbsent(binding.timeless(), timeless -> shelves.apply(new BoundView(timeless.id(), timeless)))
                .find(span)
                .map(source -> (part, reader) -> source.read(part, chunk -> reader.accept(binding.addTimeKeys(chunk))));
    }
}
