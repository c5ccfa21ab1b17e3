package skycube.outer.cut;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Small helpers for lists. */
final class Lists {
    private Lists() {}

    /** What the function gives for each element. It is empty as soon as the function gives nothing for one. */
    static <T, R> Optional<List<R>> eachOrNone(List<T> elements, Function<T, Optional<R>> function) {
        var results = new ArrayList<R>();
        for (T element : elements) {
            Optional<R> result = function.apply(element);
            if (result.isEmpty()) {
                return Optional.empty();
            }
            results.add(result.get());
        }
        return Optional.of(results);
    }

    static <T> List<T> concat(List<? extends T> first, List<? extends T> second) {
        return Stream.<T>concat(first.stream(), second.stream()).toList();
    }

    /** The place of the first such element, or -1. */
    static <T> int placeWhere(List<T> list, Predicate<T> test) {
        return IntStream.range(0, list.size())
                .filter(place -> test.test(list.get(place)))
                .findFirst()
                .orElse(-1);
    }

    /** The element's place in the list, to which it is added if it is new. */
    static <T> int placeOf(T element, List<T> list) {
        if (!list.contains(element)) {
            list.add(element);
        }
        return list.indexOf(element);
    }
}
