package skycube.cube.aggregate;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import skycube.cube.Column;
import skycube.cube.Filter;

/** Compiles filters to loops over a {@link SelectionVector}. Equal filters and equal parts of filters are compiled once. */
final class FilterCompiler {
    interface Condition {
        /** Removes the records that fail. */
        void narrow(SelectionVector selection);
    }

    private final BatchColumnCache columns;
    private final Map<Filter, Condition> compiled = new HashMap<>();
    /** Negations borrow these, so their memory follows the depth of a filter and not the number of its terms. */
    private final Deque<SelectionVector> spare = new ArrayDeque<>();

    FilterCompiler(BatchColumnCache columns) {
        this.columns = columns;
    }

    Condition of(Filter filter) {
        Condition condition = compiled.get(filter);
        if (condition == null) {
            condition = compile(filter);
            compiled.put(filter, condition);
        }
        return condition;
    }

    private Condition compile(Filter filter) {
        return switch (filter) {
            case Filter.And(var terms) -> all(terms.stream().map(this::of));
            case Filter.Or(var terms) -> not(all(failuresOf(terms).stream()));
            case Filter.Not(Filter.Not(var term)) -> of(term);
            case Filter.Not(var term) -> not(of(term));
            case Filter.Between(var column, long low, long high) -> between(columns.integer(column), low, high);
            case Filter.In _, Filter.Before _, Filter.Like _ -> new OnText(TextMatcher.of(filter), columns);
        };
    }

    private static Condition all(Stream<Condition> conditions) {
        Condition[] terms = conditions.toArray(Condition[]::new);
        return selection -> {
            for (int term = 0; term < terms.length && selection.size > 0; term++) {
                terms[term].narrow(selection);
            }
        };
    }

    /** A record fails all of the terms just when it meets all of these. The ranges of one column are tested together. */
    private List<Condition> failuresOf(List<Filter> terms) {
        var rangesByColumn = new LinkedHashMap<Column, List<Filter.Between>>();
        var failures = new ArrayList<Condition>();
        for (Filter term : terms) {
            if (term instanceof Filter.Between range) {
                rangesByColumn
                        .computeIfAbsent(range.column(), _ -> new ArrayList<>())
                        .add(range);
            } else {
                failures.add(of(new Filter.Not(term)));
            }
        }
        rangesByColumn.forEach(
                (column, ranges) -> failures.addFirst(not(new InRanges(columns.integer(column), ranges))));
        return failures;
    }

    private Condition not(Condition term) {
        return selection -> {
            SelectionVector passing = spare.isEmpty() ? new SelectionVector() : spare.pop();
            term.narrow(passing.copyOf(selection));
            selection.remove(passing);
            spare.push(passing);
        };
    }

    private static Condition between(IntegerColumn column, long low, long high) {
        // Just outside what a record can hold, the ends mean the same and their differences cannot overflow.
        long from = Math.clamp(low, Column.NULL - 1, Column.MAX_TIME + 1);
        long to = Math.clamp(high, Column.NULL - 1, Column.MAX_TIME + 1);
        return selection -> selection.keepBetween(column.values(), from, to);
    }

    /**
     * Tests each entry of the column's dictionary at most once for each batch. Of few selected records, it tests only theirs.
     */
    private static final class OnText implements Condition {
        private static final byte UNTESTED = -1;

        private final TextMatcher test;
        private final BatchColumnCache columns;
        private final TextColumn column;
        private byte[] verdicts = {};
        private long verdictsTurn;

        OnText(TextMatcher test, BatchColumnCache columns) {
            this.test = test;
            this.columns = columns;
            this.column = columns.text(test.column());
        }

        @Override
        public void narrow(SelectionVector selection) {
            prepare(selection.size);
            int[] records = selection.records;
            int kept = 0;
            for (int i = 0; i < selection.size; i++) {
                int entry = column.codes[records[i]];
                if (verdicts[entry] == UNTESTED) {
                    test(entry);
                }
                records[kept] = records[i];
                kept += verdicts[entry];
            }
            selection.size = kept;
        }

        private void test(int entry) {
            verdicts[entry] = (byte) (column.passes(test, entry) ? 1 : 0);
        }

        private void prepare(int records) {
            if (verdictsTurn != columns.turn()) {
                verdictsTurn = columns.turn();
                column.prepare();
                verdicts = verdicts.length >= column.entries ? verdicts : new byte[column.entries];
                Arrays.fill(verdicts, 0, column.entries, UNTESTED);
                for (int entry = 0; entry < column.entries && records >= column.entries; entry++) {
                    test(entry); // Most would be tested anyway, and in their order it is quicker.
                }
            }
        }
    }
}
