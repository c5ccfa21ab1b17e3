package skycube.lab.sim.judge;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A query in parts, from which both its SQL and its truth follow. HAVING and ORDER BY are about its first value.
 *
 * @param atLeast what HAVING asks of the first value
 */
public record QueryModel(
        List<String> keys,
        List<SelectedValue> values,
        Where where,
        Optional<Double> atLeast,
        Order order,
        OptionalInt limit) {
    public enum Order {
        BY_KEY,
        ASC,
        DESC
    }

    /** @param keys separated by spaces */
    public static QueryModel by(String keys, SelectedValue... values) {
        return new QueryModel(
                keys.isEmpty() ? List.of() : List.of(keys.split(" ")),
                List.of(values),
                Where.ALL,
                Optional.empty(),
                Order.BY_KEY,
                OptionalInt.empty());
    }

    public QueryModel where(Where condition) {
        return new QueryModel(keys, values, condition, atLeast, order, limit);
    }

    public QueryModel havingAtLeast(double least) {
        return new QueryModel(keys, values, where, Optional.of(least), order, limit);
    }

    public QueryModel first(int count, Order by) {
        return new QueryModel(keys, values, where, atLeast, by, OptionalInt.of(count));
    }

    public String sql() {
        String first = values.getFirst().alias();
        return Stream.concat(keys.stream(), values.stream().map(value -> value.sql() + " AS " + value.alias()))
                        .collect(Collectors.joining(", ", "SELECT ", " FROM requests"))
                + (where.sql().isEmpty() ? "" : " WHERE " + where.sql())
                + (keys.isEmpty() ? "" : " GROUP BY " + String.join(", ", keys))
                + atLeast.map(least -> " HAVING " + first + " >= " + least).orElse("")
                + (order == Order.BY_KEY ? "" : " ORDER BY " + first + " " + order)
                + (limit.isEmpty() ? "" : " LIMIT " + limit.getAsInt());
    }

    public boolean usesRegion() {
        return sql().contains("region");
    }

    /** Whether what the sites total depends on their regions, and not only which of them are asked. */
    public boolean testsRegionAtSites() {
        return where.sql().contains("region") && where.sql().contains(" OR ");
    }

    boolean listsAll() {
        return atLeast.isEmpty() && limit.isEmpty();
    }

    /** Whether it must be exact in open windows, unless it is "bounded". */
    public boolean isPlainListing() {
        return listsAll() && values.stream().noneMatch(SelectedValue::isPercentile);
    }

    /** The groups of those columns, before HAVING and LIMIT. */
    Map<List<Object>, BoundedRow> groups(List<String> columns, List<LoggedRequest> hits) {
        var members = new HashMap<List<Object>, List<LoggedRequest>>();
        if (columns.isEmpty()) {
            members.put(List.of(), new ArrayList<>());
        }
        for (LoggedRequest hit : hits) {
            if (where.test().test(hit)) {
                Object[] key = new Object[columns.size()];
                Arrays.setAll(key, column -> hit.get(columns.get(column)));
                members.computeIfAbsent(List.of(key), _ -> new ArrayList<>()).add(hit);
            }
        }
        var groups = new HashMap<List<Object>, BoundedRow>();
        members.forEach((key, group) -> groups.put(
                key,
                BoundedRow.exact(
                        key,
                        values.stream().mapToDouble(value -> value.of(group)).toArray())));
        return groups;
    }

    List<BoundedRow> rows(Collection<BoundedRow> groups) {
        return groups.stream()
                .filter(group -> atLeast.isEmpty() || group.estimate()[0] >= atLeast.get())
                .sorted(ordering())
                .limit(limit.orElse(Integer.MAX_VALUE))
                .toList();
    }

    /** NaN compares above all numbers, so nulls come last in either direction. */
    Comparator<BoundedRow> ordering() {
        int sign = order == Order.DESC ? -1 : 1;
        return Comparator.<BoundedRow>comparingDouble(
                        line -> order == Order.BY_KEY ? 0 : sign * line.estimate()[0] + 0.0)
                .thenComparing(BoundedRow::key, QueryModel::compareKeys);
    }

    /** Simulated text is ASCII, so Java's order is that of its bytes. */
    private static int compareKeys(List<Object> key, List<Object> other) {
        int order = 0;
        for (int i = 0; i < key.size() && order == 0; i++) {
            order = key.get(i) instanceof Long number
                    ? number.compareTo((Long) other.get(i))
                    : ((String) key.get(i)).compareTo((String) other.get(i));
        }
        return order;
    }
}
