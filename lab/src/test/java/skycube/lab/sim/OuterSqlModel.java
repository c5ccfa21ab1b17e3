package skycube.lab.sim;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import skycube.lab.sim.judge.LoggedRequest;

/** A query with outer SQL, and the same in plain Java. Its first column is its key, and the others are counts. */
enum OuterSqlModel {
    JOINED("""
            FROM (SELECT site, count(*) AS errors FROM requests WHERE status >= 400 GROUP BY 1)
            JOIN (SELECT site, count(*) AS hits FROM requests GROUP BY 1) USING (site)"""),
    /** Its first part can be final while s0 is away. */
    UNITED("""
            SELECT 'others' AS what, count(*) AS n FROM requests WHERE site <> 's0'
            UNION ALL SELECT 'domains', count(DISTINCT domain) FROM requests"""),
    /** Its first part takes the HAVING, and its second has all groups. */
    PRUNED("SELECT domain, count(*) AS n, count(DISTINCT path) FROM requests GROUP BY 1 HAVING n > 3"),
    LOOKED_UP("""
            SELECT kind, count(*) AS n, (SELECT count(*) FROM requests) AS total
            FROM requests JOIN kinds USING (status) GROUP BY 1 HAVING n > 3""");

    private final String sql;

    OuterSqlModel(String sql) {
        this.sql = sql;
    }

    /** That version of the lookup {@code kinds}. */
    static String lookup(int version) {
        return "status,kind\n200,fine %d\n404,unknown %1$d\n".formatted(version);
    }

    String sql() {
        return sql;
    }

    Map<String, List<Long>> rowsOf(List<LoggedRequest> hits, int lookupVersion) {
        var rows = new TreeMap<String, List<Long>>();
        switch (this) {
            case JOINED ->
                hits.stream()
                        .collect(Collectors.groupingBy(hit -> hit.place().site()))
                        .forEach((site, own) -> {
                            if (count(own, hit -> hit.status() >= 400) > 0) {
                                rows.put(site, List.of(count(own, hit -> hit.status() >= 400), (long) own.size()));
                            }
                        });
            case UNITED -> {
                rows.put(
                        "others", List.of(count(hits, hit -> !hit.place().site().equals("s0"))));
                rows.put(
                        "domains",
                        List.of(hits.stream()
                                .map(LoggedRequest::domain)
                                .distinct()
                                .count()));
            }
            case PRUNED ->
                hits.stream()
                        .collect(Collectors.groupingBy(LoggedRequest::domain))
                        .forEach((domain, own) -> {
                            if (own.size() > 3) {
                                rows.put(
                                        domain,
                                        List.of(
                                                (long) own.size(),
                                                own.stream()
                                                        .map(LoggedRequest::path)
                                                        .distinct()
                                                        .count()));
                            }
                        });
            case LOOKED_UP ->
                Map.of(200, "fine ", 404, "unknown ").forEach((status, kind) -> {
                    long own = count(hits, hit -> hit.status() == status);
                    if (own > 3) {
                        rows.put(kind + lookupVersion, List.of(own, (long) hits.size()));
                    }
                });
        }
        return rows;
    }

    private static long count(List<LoggedRequest> hits, Predicate<LoggedRequest> test) {
        return hits.stream().filter(test).count();
    }
}
