package skycube.lab.sim.year;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.lab.sim.judge.LoggedRequest;
import skycube.sql.Row;
import skycube.sql.Rows;

/**
 * A query for the count and the bytes of each domain, as SQL and as plain Java.
 *
 * @param exceptStatus records with this status are left out, so each value makes another view
 * @param limit how many of the largest domains it lists, or 0 for all
 * @param site the only site that it covers, if any
 */
record DomainTotalsQuery(int exceptStatus, int limit, Optional<String> site) {
    DomainTotalsQuery(int exceptStatus, int limit) {
        this(exceptStatus, limit, Optional.empty());
    }

    String sql() {
        return "SELECT domain, count(*) AS n, sum(bytes) AS total FROM requests WHERE status <> " + exceptStatus
                + site.map(" AND site = '%s'"::formatted).orElse("")
                + " GROUP BY domain"
                + (limit == 0 ? "" : " ORDER BY total DESC, domain LIMIT " + limit);
    }

    /** @throws CheckFailedException unless the rows are those of these records */
    void check(Rows rows, Stream<LoggedRequest> records, String where) {
        List<String> expected = records
                .filter(hit -> hit.status() != exceptStatus
                        && site.stream().allMatch(hit.place().site()::equals))
                .collect(Collectors.groupingBy(
                        LoggedRequest::domain, TreeMap::new, Collectors.summarizingLong(LoggedRequest::bytes)))
                .entrySet()
                .stream()
                .sorted(Comparator.comparingLong(group -> -group.getValue().getSum()))
                .limit(limit == 0 ? Long.MAX_VALUE : limit)
                .map(group -> group.getKey() + " " + group.getValue().getCount() + " "
                        + group.getValue().getSum())
                .sorted()
                .toList();
        List<String> found = rows.page(0, rows.count()).stream()
                .map(DomainTotalsQuery::format)
                .sorted()
                .toList();
        if (!found.equals(expected)) {
            throw new CheckFailedException("%s: %s gave %s instead of %s".formatted(where, sql(), found, expected));
        }
    }

    private static String format(Row row) {
        return row.values().stream()
                .map(value -> String.valueOf(value instanceof Row.Exact exact ? exact.value() : value))
                .collect(Collectors.joining(" "));
    }
}
