package skycube.shipper.files;

import static skycube.shipper.files.NumberOrder.shapeOf;

import java.math.BigInteger;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The paths that differ from a link's last known target and its present one only in numbers, and lie between the two. */
public final class NumberedSeries {
    private record Range(NumberOrder order, Path first, Path end) {
        boolean contains(Path path) {
            List<BigInteger> from = order.numbersOf(first);
            List<BigInteger> to = order.numbersOf(end);
            List<BigInteger> numbers = order.numbersOf(path);
            List<String> days = DateWords.weekdaysIn(end.toString());
            // What both ends share may tell their log from another, as a port does, or the name sun.example.
            return order.compare(first, path) <= 0
                    && order.compare(path, end) < 0
                    && (!days.equals(DateWords.weekdaysIn(first.toString()))
                            || days.equals(DateWords.weekdaysIn(path.toString())))
                    && IntStream.range(0, to.size())
                            .filter(index -> from.get(index).equals(to.get(index)))
                            .allMatch(index -> numbers.get(index).equals(to.get(index)));
        }
    }

    private final String shape;
    private final List<Range> ranges;

    /** The series is empty unless the present target has higher numbers than all known ones of its shape. */
    public NumberedSeries(Collection<Path> known, Path present) {
        shape = shapeOf(present);
        List<Path> alike = known.stream().filter(this::hasShape).toList();
        ranges = Stream.of(NumberOrder.values())
                .flatMap(order -> alike.stream().max(order).map(last -> new Range(order, last, present)).stream())
                .toList();
    }

    /** What the files of one log usually have in common: the letters of their paths, apart from English dates. */
    public static String wordsOf(Path path) {
        return shapeOf(path).replaceAll("\\P{L}", "");
    }

    /** It includes the last known target, and not the present one. */
    public boolean contains(Path path) {
        return hasShape(path) && ranges.stream().anyMatch(range -> range.contains(path));
    }

    private boolean hasShape(Path path) {
        return shapeOf(path).equals(shape);
    }
}
