package skycube.outer.cut;

import static java.util.stream.Collectors.joining;

import java.util.List;
import skycube.cube.Column;
import skycube.outer.tree.UnsupportedQueryException;

/**
 * A condition on records in the sites' dialect, which is never null.
 *
 * @param passing the booked times that a record can have if it passes. Likewise {@code failing}
 */
record RecordPredicate(String sql, Times passing, Times failing) {
    /** From and before those milliseconds. */
    record Times(long from, long to) {
        static final Times ALL = new Times(Long.MIN_VALUE, Long.MAX_VALUE);
        static final Times NONE = new Times(Long.MAX_VALUE, Long.MIN_VALUE);

        Times and(Times other) {
            return new Times(Math.max(from, other.from), Math.min(to, other.to));
        }

        Times or(Times other) {
            return new Times(Math.min(from, other.from), Math.max(to, other.to));
        }
    }

    /** The dialect has no TRUE or FALSE, and no site's name is empty. */
    static final RecordPredicate FALSE = new RecordPredicate("site = ''", Times.NONE, Times.ALL);

    static final RecordPredicate TRUE = new RecordPredicate("site <> ''", Times.ALL, Times.NONE);

    /** Nested CASEs can double the text with each level. */
    private static final int MAX_LENGTH = 1 << 20;

    RecordPredicate {
        if (sql.length() > MAX_LENGTH) {
            throw new UnsupportedQueryException(
                    0, "the query's conditions are too large once they are spelled out; split it");
        }
    }

    static RecordPredicate of(String sql) {
        return new RecordPredicate(sql, Times.ALL, Times.ALL);
    }

    static RecordPredicate of(boolean holds) {
        return holds ? TRUE : FALSE;
    }

    /** @param column an integer or a time */
    static RecordPredicate atLeast(Column column, long value) {
        if (value <= 0 || value > RecordColumns.greatest(column)) {
            return of(value <= 0);
        }
        String sql = RecordColumns.spelled(column) + " >= " + RecordColumns.literal(column, value);
        return column.equals(Column.Time.BOOKED)
                ? new RecordPredicate(sql, new Times(value, Long.MAX_VALUE), new Times(Long.MIN_VALUE, value))
                : of(sql);
    }

    /** The records in which none of those columns is null. A test of such a column is never null together with this. */
    static RecordPredicate hasValues(List<Column> columns) {
        return allOf(columns.stream()
                .filter(Column::canBeNull)
                .map(column -> of(RecordColumns.spelled(column) + " IS NOT NULL"))
                .toList());
    }

    static RecordPredicate anyOf(List<RecordPredicate> tests) {
        return join(tests, false);
    }

    static RecordPredicate allOf(List<RecordPredicate> tests) {
        return join(tests, true);
    }

    RecordPredicate and(RecordPredicate other) {
        return allOf(List.of(this, other));
    }

    RecordPredicate or(RecordPredicate other) {
        return anyOf(List.of(this, other));
    }

    RecordPredicate not() {
        if (equals(TRUE) || equals(FALSE)) {
            return of(equals(FALSE));
        }
        return new RecordPredicate(
                sql.startsWith("NOT ") ? sql.substring("NOT ".length()) : "NOT " + sql, failing, passing);
    }

    boolean testsForNull() {
        return sql.contains(" IS NOT NULL");
    }

    /** The clause that limits an aggregate to these records, with the space before it. */
    String asFilter() {
        return equals(TRUE) ? "" : " FILTER (WHERE " + sql + ")";
    }

    private static RecordPredicate join(List<RecordPredicate> tests, boolean all) {
        List<RecordPredicate> terms =
                tests.stream().filter(test -> !test.equals(of(all))).distinct().toList();
        if (terms.contains(of(!all))
                || (terms.size() == 2 && terms.getFirst().not().equals(terms.getLast()))) {
            return of(!all);
        }
        if (terms.size() <= 1) {
            return terms.isEmpty() ? of(all) : terms.getFirst();
        }
        return new RecordPredicate(
                terms.stream().map(RecordPredicate::sql).collect(joining(all ? " AND " : " OR ", "(", ")")),
                terms.stream()
                        .map(RecordPredicate::passing)
                        .reduce(all ? Times::and : Times::or)
                        .orElseThrow(),
                terms.stream()
                        .map(RecordPredicate::failing)
                        .reduce(all ? Times::or : Times::and)
                        .orElseThrow());
    }
}
