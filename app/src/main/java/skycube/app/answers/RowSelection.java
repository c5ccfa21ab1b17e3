package skycube.app.answers;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import skycube.app.http.HttpCall;
import skycube.app.http.Problem;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.formats.LogTimeParser;
import skycube.sql.Row;

/**
 * Which rows of an answer a reader wants, and in what order: the URL's {@code sort}, {@code order} and {@code search}.
 *
 * @param sort a column; empty for the query's own order
 * @param search in lower case; empty for all rows
 */
public record RowSelection(String sort, boolean descending, String search) {
    public static final RowSelection ALL = new RowSelection("", false, "");

    private static final int MAX_SEARCH_LENGTH = 1_000;

    /** A number as tables show it, such as 43,478. */
    private static final Pattern WITH_COMMAS = Pattern.compile("-?\\d{1,3}(,\\d{3})+(\\.\\d+)?");

    public static RowSelection of(HttpCall call) {
        String sort = Objects.requireNonNullElse(call.parameter("sort"), "");
        String order = call.parameter("order");
        String search = Objects.requireNonNullElse(call.parameter("search"), "");
        if (order != null && !order.equals("asc") && !order.equals("desc")) {
            throw new Problem(400, "order: expected \"asc\" or \"desc\", found \"" + order + "\"");
        }
        if (order != null && sort.isEmpty()) {
            throw new Problem(400, "order: add sort=COLUMN, to say what is ordered");
        }
        if (search.length() > MAX_SEARCH_LENGTH) {
            throw new Problem(400, "search: it may have " + MAX_SEARCH_LENGTH + " characters at most");
        }
        return new RowSelection(sort, "desc".equals(order), search.toLowerCase(Locale.ROOT));
    }

    /** Reads what {@link #encoded} gave. */
    static RowSelection decode(String text) {
        try {
            var in = new ByteReader(Base64.getUrlDecoder().decode(text.getBytes(UTF_8)));
            return new RowSelection(in.text(), in.flag(), in.text());
        } catch (IllegalArgumentException | CorruptException _) {
            throw new Problem(400, "cursor: pass one from an earlier page, unchanged");
        }
    }

    /** It is safe in a URL, so that a cursor can carry it. */
    String encoded() {
        byte[] bytes = new ByteWriter().text(sort).flag(descending).text(search).toArray();
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }

    public boolean isSorted() {
        return !sort.isEmpty();
    }

    /** @throws Problem if it sorts by a column that is not among those */
    public void requireFits(List<String> columns) {
        if (isSorted() && !columns.contains(sort)) {
            throw new Problem(
                    400, "sort: the answer has no column \"" + sort + "\"; it has " + String.join(", ", columns));
        }
    }

    /**
     * A row is found if one of its texts contains what is sought, in any case, or one of its exact numbers equals it. A time
     * stands for its milliseconds, and a fraction is also found as the console rounds it.
     */
    Predicate<Row> filter() {
        Optional<BigDecimal> number = numberIn(WITH_COMMAS.matcher(search).matches() ? search.replace(",", "") : search)
                .or(this::millis);
        return row -> search.isEmpty() || row.values().stream().anyMatch(value -> isFoundIn(value, number));
    }

    private boolean isFoundIn(Row.Value value, Optional<BigDecimal> number) {
        if (!(value instanceof Row.Exact(Object exact))) {
            return false;
        }
        String text = String.valueOf(exact).toLowerCase(Locale.ROOT);
        if (exact instanceof Number && number.isPresent()) {
            return numberIn(text)
                    .filter(own -> own.compareTo(number.get()) == 0
                            || (exact instanceof Double && asShown(own).compareTo(number.get()) == 0))
                    .isPresent();
        }
        return exact == null || exact instanceof Number ? text.equals(search) : text.contains(search);
    }

    /** It is in UTC unless it names a zone. */
    private Optional<BigDecimal> millis() {
        String time = search.toUpperCase(Locale.ROOT);
        return Stream.of(time, time + " UTC")
                .flatMap(text -> LogTimeParser.millisOf(text).stream().mapToObj(BigDecimal::valueOf))
                .findFirst();
    }

    /** It has five significant digits, and at least two after the point. A fraction is never shown as a whole number. */
    private static BigDecimal asShown(BigDecimal number) {
        int wholeDigits = number.precision() - number.scale();
        BigDecimal rounded = number.setScale(Math.max(2, 5 - wholeDigits), RoundingMode.HALF_EVEN);
        return rounded.stripTrailingZeros().scale() > 0 ? rounded : number;
    }

    private static Optional<BigDecimal> numberIn(String text) {
        try {
            return Optional.of(new BigDecimal(text));
        } catch (NumberFormatException _) {
            return Optional.empty();
        }
    }
}
