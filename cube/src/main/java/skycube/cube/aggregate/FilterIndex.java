package skycube.cube.aggregate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.GroupKey;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.NumberedKeySet;

/**
 * For one column, the filters that name each of its values. One pass hands each record to the filters that want it, so
 * a thousand filters on a few values each cost what their own records cost, not a thousand tests of every record.
 */
final class FilterIndex {
    private static final SelectionVector[] NOBODY = {};

    private final DictionaryColumn column;
    private final NumberedKeySet values = new NumberedKeySet();
    private final List<SelectionVector[]> wantedBy = new ArrayList<>();
    private final GroupKeyBuilder key = new GroupKeyBuilder();
    private SelectionVector[][] wantedByEntry = {};

    /** A filter that holds just when one column has one of some values, each given as a {@link GroupKeyBuilder}. */
    record Equality(Column column, List<GroupKey> values) {
        static Optional<Equality> of(Filter filter) {
            return switch (filter) {
                case Filter.In(var column, var texts) ->
                    Optional.of(new Equality(
                            column,
                            texts.stream()
                                    .map(text -> name(new GroupKeyBuilder().text(text)))
                                    .toList()));
                case Filter.Between(var column, long low, long high)
                when low == high && low >= 0 && hasFewValues(column) ->
                    Optional.of(new Equality(column, List.of(name(new GroupKeyBuilder().integer(low)))));
                case Filter.Or(var terms) -> union(terms);
                default -> Optional.empty();
            };
        }

        private static boolean hasFewValues(Column column) {
            return !(column instanceof Column.Time)
                    && !BatchColumnCache.source(column).isMeasure();
        }

        private static Optional<Equality> union(List<Filter> terms) {
            List<Equality> parts =
                    terms.stream().flatMap(term -> of(term).stream()).toList();
            if (parts.size() < terms.size()
                    || parts.stream().map(Equality::column).distinct().count() != 1) {
                return Optional.empty();
            }
            return Optional.of(new Equality(
                    parts.getFirst().column,
                    parts.stream().flatMap(part -> part.values.stream()).toList()));
        }

        private static GroupKey name(GroupKeyBuilder key) {
            return new GroupKey(key.toArray());
        }
    }

    FilterIndex(DictionaryColumn column) {
        this.column = column;
    }

    /** From now on, adds the records with those values to the selection. */
    void subscribe(List<GroupKey> wanted, SelectionVector selection) {
        for (GroupKey value : new LinkedHashSet<>(wanted)) {
            int row = values.add(value.bytes());
            if (row == wantedBy.size()) {
                wantedBy.add(NOBODY);
            }
            SelectionVector[] more = Arrays.copyOf(wantedBy.get(row), wantedBy.get(row).length + 1);
            more[more.length - 1] = selection;
            wantedBy.set(row, more);
        }
    }

    /** Looks up the values of a new batch. */
    void prepare() {
        column.prepare();
        if (wantedByEntry.length < column.entries) {
            wantedByEntry = new SelectionVector[column.entries][];
        }
        for (int entry = 0; entry < column.entries; entry++) {
            column.appendTo(key.clear(), entry);
            int row = values.find(key.bytes(), 0, key.length());
            wantedByEntry[entry] = row == NumberedKeySet.ABSENT ? NOBODY : wantedBy.get(row);
        }
    }

    void handOut(SelectionVector offered) {
        for (int i = 0; i < offered.size; i++) {
            int record = offered.records[i];
            for (SelectionVector selection : wantedByEntry[column.codes[record]]) {
                selection.add(record);
            }
        }
    }
}
