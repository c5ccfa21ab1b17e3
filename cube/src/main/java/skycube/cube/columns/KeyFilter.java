package skycube.cube.columns;

import java.math.BigInteger;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A test of group columns that every row passes which a question needs. It may pass others too, since the question's WHERE still tests each.
 * Columns are named by their places, and a constant is a String or a Long.
 */
public sealed interface KeyFilter {
    KeyFilter ALL = new And(List.of());

    /** The least and the greatest of a column's values in some rows, both null if all are, and how many different ones there are. */
    record Range(@Nullable Object least, @Nullable Object greatest, int distinct) {
        /** For rows that nobody has looked at. It takes them to have a hundred values. */
        public static final Range UNKNOWN = new Range(null, null, 100);
    }

    /** The test that all those make together, in as few steps as it can. */
    static KeyFilter allOf(List<KeyFilter> terms) {
        List<KeyFilter> needed =
                terms.stream().filter(term -> !term.equals(ALL)).toList();
        return needed.size() == 1 ? needed.getFirst() : new And(needed);
    }

    static KeyFilter anyOf(List<KeyFilter> terms) {
        return terms.contains(ALL) ? ALL : terms.size() == 1 ? terms.getFirst() : new Or(terms);
    }

    /** The same test for rows whose columns have those places. It leaves out what tests a column without one, which is -1. */
    static KeyFilter moved(KeyFilter filter, IntUnaryOperator places) {
        return switch (filter) {
            case And(var terms) ->
                allOf(terms.stream().map(term -> moved(term, places)).toList());
            case Or(var terms) ->
                anyOf(terms.stream().map(term -> moved(term, places)).toList());
            case Not _, Text _ -> ALL;
            case In(int column, var values) ->
                places.applyAsInt(column) < 0 ? ALL : new In(places.applyAsInt(column), values);
            case Between(int column, var low, var high) ->
                places.applyAsInt(column) < 0 ? ALL : new Between(places.applyAsInt(column), low, high);
        };
    }

    boolean passes(IntFunction<@Nullable Object> row);

    /** About what share of the rows with those ranges passes. It is 0 only if none can. */
    double shareOf(IntFunction<Range> ranges);

    /** Orders nulls first, texts by their code points as DuckDB does, and numbers by their size. */
    static int compare(@Nullable Object one, @Nullable Object other) {
        if (one == null || other == null) {
            return Boolean.compare(one != null, other != null);
        }
        if (one instanceof String text && other instanceof String otherText) {
            return compareTexts(text, otherText);
        }
        if (one instanceof Long number && other instanceof Long otherNumber) {
            return Long.compare(number, otherNumber);
        }
        return one instanceof Long || one instanceof BigInteger || other instanceof Long || other instanceof BigInteger
                ? new BigInteger(one.toString()).compareTo(new BigInteger(other.toString()))
                : compareTexts(one.toString(), other.toString());
    }

    private static int compareTexts(String one, String other) {
        for (int at = 0; at < Math.min(one.length(), other.length()); at++) {
            if (one.charAt(at) != other.charAt(at)) {
                return Integer.compare(one.codePointAt(at), other.codePointAt(at));
            }
        }
        return one.length() - other.length();
    }

    record And(List<KeyFilter> terms) implements KeyFilter {
        @Override
        public boolean passes(IntFunction<@Nullable Object> row) {
            for (KeyFilter term : terms) {
                if (!term.passes(row)) {
                    return false;
                }
            }
            return true;
        }

        @Override
        public double shareOf(IntFunction<Range> ranges) {
            return terms.stream()
                    .mapToDouble(term -> term.shareOf(ranges))
                    .min()
                    .orElse(1);
        }
    }

    record Or(List<KeyFilter> terms) implements KeyFilter {
        @Override
        public boolean passes(IntFunction<@Nullable Object> row) {
            for (KeyFilter term : terms) {
                if (term.passes(row)) {
                    return true;
                }
            }
            return false;
        }

        @Override
        public double shareOf(IntFunction<Range> ranges) {
            return Math.min(
                    1, terms.stream().mapToDouble(term -> term.shareOf(ranges)).sum());
        }
    }

    record Not(KeyFilter term) implements KeyFilter {
        @Override
        public boolean passes(IntFunction<@Nullable Object> row) {
            return !term.passes(row);
        }

        @Override
        public double shareOf(IntFunction<Range> ranges) {
            return 1;
        }
    }

    /** Null fails it. */
    record Text(int column, Predicate<String> test) implements KeyFilter {
        @Override
        public boolean passes(IntFunction<@Nullable Object> row) {
            return row.apply(column) instanceof String text && test.test(text);
        }

        @Override
        public double shareOf(IntFunction<Range> ranges) {
            return 1;
        }
    }

    record In(int column, NavigableSet<Object> values) implements KeyFilter {
        public static In of(int column, Collection<Object> values) {
            var sorted = new TreeSet<>(KeyFilter::compare);
            sorted.addAll(values);
            return new In(column, sorted);
        }

        @Override
        public boolean passes(IntFunction<@Nullable Object> row) {
            return row.apply(column) instanceof Object value && values.contains(value);
        }

        @Override
        public double shareOf(IntFunction<Range> ranges) {
            Range range = ranges.apply(column);
            if (range.equals(Range.UNKNOWN)) {
                return Math.min(1, values.size() / (double) range.distinct);
            }
            return range.least == null || range.greatest == null
                    ? 0
                    : Math.min(
                            1,
                            values.subSet(range.least, true, range.greatest, true)
                                            .size()
                                    / (double) range.distinct);
        }
    }

    /** Both ends are included, and null is no limit. */
    record Between(
            int column, @Nullable Object low, @Nullable Object high) implements KeyFilter {
        @Override
        public boolean passes(IntFunction<@Nullable Object> row) {
            Object value = row.apply(column);
            return overlaps(value, value);
        }

        @Override
        public double shareOf(IntFunction<Range> ranges) {
            Range range = ranges.apply(column);
            return range.equals(Range.UNKNOWN) || overlaps(range.least, range.greatest) ? 1 : 0;
        }

        private boolean overlaps(@Nullable Object least, @Nullable Object greatest) {
            return least != null
                    && (low == null || compare(low, greatest) <= 0)
                    && (high == null || compare(least, high) <= 0);
        }
    }
}
