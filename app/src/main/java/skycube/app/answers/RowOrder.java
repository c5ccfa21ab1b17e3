package skycube.app.answers;

import java.math.BigDecimal;
import java.util.Comparator;
import skycube.sql.Row;

/**
 * The order of rows by one column, as ORDER BY has it: text by its UTF-8 bytes, a bounded value by its estimate, and nulls
 * last in either direction. Ties go by all columns from left to right, ascending, so the order does not depend on the one
 * in which the rows come.
 */
record RowOrder(int column, boolean descending) implements Comparator<Row> {
    @Override
    public int compare(Row left, Row right) {
        int order = compareAt(column, descending, left, right);
        for (int tie = 0; order == 0 && tie < left.values().size(); tie++) {
            order = compareAt(tie, false, left, right);
        }
        // Rows that differ only in their bounds are too rare to need a quicker rule.
        return order != 0 || left.equals(right) ? order : left.toString().compareTo(right.toString());
    }

    private static int compareAt(int column, boolean descending, Row leftRow, Row rightRow) {
        Object left = leftRow.values().get(column).shown();
        Object right = rightRow.values().get(column).shown();
        if (left == null || right == null) {
            return Boolean.compare(left == null, right == null);
        }
        return descending ? compareValues(right, left) : compareValues(left, right);
    }

    private static int compareValues(Object left, Object right) {
        if (left instanceof Long a && right instanceof Long b) {
            return Long.compare(a, b);
        }
        if (left instanceof Number a && right instanceof Number b) {
            int order = Double.compare(a.doubleValue(), b.doubleValue());
            // Sums can be too large for a double to tell them apart.
            return order != 0 || a.equals(b)
                    ? order
                    : new BigDecimal(a.toString()).compareTo(new BigDecimal(b.toString()));
        }
        return compareText(left.toString(), right.toString());
    }

    /** Code points sort as their UTF-8 bytes do, which a string's own units do not. */
    private static int compareText(String left, String right) {
        int shared = Math.min(left.length(), right.length());
        for (int i = 0; i < shared; i++) {
            if (left.charAt(i) != right.charAt(i)) {
                return Integer.compare(left.codePointAt(i), right.codePointAt(i));
            }
        }
        return Integer.compare(left.length(), right.length());
    }
}
