package skycube.shipper.files;

import java.math.BigInteger;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;

/** The orders in which the numbers of a log's paths may rise. They differ only for a date that ends with its year. */
enum NumberOrder implements Comparator<Path> {
    AS_WRITTEN("$0"),
    DAY_FIRST("$3-$2-$1"),
    MONTH_FIRST("$3-$1-$2");

    private static final Pattern NUMBER = Pattern.compile("\\d+");
    private static final Pattern YEAR_LAST =
            Pattern.compile("(?<!\\d)(\\d\\d?)\\D{1,2}(\\d\\d?)\\D{1,2}(20\\d\\d)(?!\\d)");

    private final String yearFirst;

    NumberOrder(String yearFirst) {
        this.yearFirst = yearFirst;
    }

    /** What the paths of one log have in common. */
    static String shapeOf(Path path) {
        return NUMBER.matcher(textOf(path)).replaceAll("#");
    }

    /** The most significant comes first. */
    List<BigInteger> numbersOf(Path path) {
        return NUMBER.matcher(YEAR_LAST.matcher(textOf(path)).replaceAll(yearFirst))
                .results()
                .map(number -> new BigInteger(number.group()))
                .toList();
    }

    private static String textOf(Path path) {
        return DateWords.asNumbers(RotatedNames.withoutCompression(path.toString()));
    }

    @Override
    public int compare(Path one, Path other) {
        return Arrays.compare(
                numbersOf(one).toArray(BigInteger[]::new), numbersOf(other).toArray(BigInteger[]::new));
    }
}
