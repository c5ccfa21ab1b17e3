package skycube.postgres.text;

import static java.util.stream.Collectors.joining;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import skycube.postgres.protocol.SqlState;

/**
 * Compares rows that hold a quoted value column by column, as PostgreSQL does. Within a row, DuckDB takes such a value for a text. It then
 * refuses {@code (ts, bytes) > ($1, $2)}, and under IN it compares a time with that text as a text.
 */
final class RowComparisons implements TokenRewriteRule {
    private static final Set<String> OPERATORS = Set.of("=", "<>", "!=", "<", "<=", ">", ">=", "in", "notin");

    /** The left row is repeated for each row of a list, and a nested comparison is read once for each level. */
    private static final int MAX_CHARACTERS = 1 << 20;

    /** Spelled out, a longer list may have more tests than a query may. It is left as it is if its quoted values are plainly texts. */
    private static final int LONG_LIST_TOKENS = 600;

    private static final Pattern QUOTED_NUMBER_OR_TIME = Pattern.compile("'(\\d{4}-\\d|[-+. \\deE]++')");

    /** By the place of an opening parenthesis, the place after its closing one, or 0. */
    private final int[] ends;

    private long characters;

    private RowComparisons(Statement statement) {
        ends = new int[statement.tokens().size()];
        var open = new ArrayDeque<Integer>();
        for (int place = 0; place < ends.length; place++) {
            if (statement.has(place, "(")) {
                open.push(place);
            } else if (statement.has(place, ")") && !open.isEmpty()) {
                ends[open.pop()] = place + 1;
            }
        }
    }

    static Statement spelledOut(Statement statement) {
        return new RowComparisons(statement).apply(statement);
    }

    @Override
    public Optional<Replacement> at(Statement statement, int place) {
        int left = openingAt(statement, place);
        if ((left == place && !statement.opensGroup(place)) || ends[left] == 0) {
            return Optional.empty();
        }
        int afterOperator = ends[left] + (statement.has(openingAt(statement, ends[left] + 1), "(") ? 1 : 2);
        String operator = IntStream.range(ends[left], afterOperator)
                .mapToObj(at -> statement.at(at).text().toLowerCase(Locale.ROOT))
                .collect(joining());
        int right = openingAt(statement, afterOperator);
        if (!OPERATORS.contains(operator)
                || !statement.has(right, "(")
                || ends[right] == 0
                || statement.at(ends[right]).text().matches("::|[.\\[]")) {
            return Optional.empty();
        }
        count(ends[right] - left);
        String text = statement.part(left, ends[right]).text();
        if (!text.contains("'")
                || (ends[right] - right > LONG_LIST_TOKENS
                        && !QUOTED_NUMBER_OR_TIME.matcher(text).find())) {
            return Optional.empty();
        }
        Statement other = statement.part(right, ends[right]);
        return comparison(
                        statement.part(left, ends[left]),
                        operator,
                        operator.endsWith("in") ? valuesOf(other) : List.of(other))
                .map(sql -> new Replacement(ends[right], " (" + sql + ") "));
    }

    private Optional<String> comparison(Statement row, String operator, List<Statement> others) {
        List<Statement> own = valuesOf(row);
        List<List<Statement>> rows =
                others.stream().map(RowComparisons::valuesOf).toList();
        if (own.size() < 2 || rows.isEmpty() || rows.stream().anyMatch(values -> values.size() != own.size())) {
            return Optional.empty();
        }
        count((long) row.text().length() * rows.size());
        if (operator.matches("[<>]=?")) {
            return Optional.of(ordered(own, operator, rows.getFirst()));
        }
        String anyEqual = rows.stream()
                .map(values -> IntStream.range(0, own.size())
                        .mapToObj(column -> test(own.get(column), "=", values.get(column)))
                        .collect(joining(" AND ")))
                .collect(joining(" OR "));
        return Optional.of(operator.matches("=|in") ? anyEqual : "NOT (" + anyEqual + ")");
    }

    private void count(long more) {
        characters += more;
        if (characters > MAX_CHARACTERS) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.error("the statement compares too many rows; split it");
        }
    }

    /** The first column's test stands by itself, so that it can be the limit on a question's time. */
    private static String ordered(List<Statement> left, String operator, List<Statement> right) {
        String strict = operator.substring(0, 1);
        return IntStream.range(0, left.size() - 1)
                        .mapToObj(column -> test(left.get(column), strict + "=", right.get(column)) + " AND ("
                                + test(left.get(column), strict, right.get(column)) + " OR ")
                        .collect(joining())
                + test(left.getLast(), operator, right.getLast())
                + ")".repeat(left.size() - 1);
    }

    private static String test(Statement left, String operator, Statement right) {
        return "(" + left.text().strip() + ")" + operator + "(" + right.text().strip() + ")";
    }

    /** It is empty unless those tokens are a row, or another list in parentheses. */
    private static List<Statement> valuesOf(Statement row) {
        int start = openingAt(row, 0);
        int last = row.tokens().size() - 1;
        if (!row.has(start, "(")
                || row.closing(start) != last
                || row.tokens().stream().anyMatch(token -> token.text().matches("(?i)select|values|pivot|unpivot"))
                || row.has(start + 1, "from")) {
            return List.of();
        }
        var values = new ArrayList<Statement>();
        for (int comma : row.commasWithin(start)) {
            values.add(row.part(start + 1, comma));
            start = comma;
        }
        values.add(row.part(start + 1, last));
        return values;
    }

    /** The word ROW before a parenthesis changes nothing. */
    private static int openingAt(Statement statement, int place) {
        return statement.has(place, "row", "(") ? place + 1 : place;
    }
}
