package skycube.lab.sim;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import skycube.lab.sim.judge.LoggedRequest;

/** Each kind of rule that docs/alerts.md names, as SQL and as plain Java. A further column can be put at its {@code <more>}. */
enum RuleKind {
    COUNT("SELECT domain, countif(status >= 500) AS n <more> FROM requests GROUP BY 1 HAVING n >= 10"),
    RATIO("""
            SELECT domain, count(*) FILTER (WHERE status >= 500) / count(*) AS rate <more> FROM requests
            GROUP BY domain HAVING count(*) >= 10 AND rate > 0.1"""),
    LOW_RATIO("""
            SELECT domain, count(*) AS n <more> FROM requests
            GROUP BY 1 HAVING n >= 10 AND countif(status < 500) < 0.9 * n"""),
    UNGROUPED_RATIO("""
            SELECT countif(status < 500) / greatest(count(*), 1) AS rate <more> FROM requests
            WHERE domain = 'long.shop.example' HAVING rate < 0.9"""),
    /** Unlike the one above, it is true of no records, as at the start of each window. */
    RATIO_OF_NOTHING("""
            SELECT count(*) FILTER (WHERE status < 500) / greatest(count(*), 1) AS rate <more> FROM requests
            WHERE domain = 'long.shop.example' HAVING rate < 0.9"""),
    MEAN(
            "SELECT domain, avg(latency_us) AS mean <more> FROM requests GROUP BY 1 HAVING count(*) >= 10 AND mean > 5000"),
    PERCENTILE("""
            SELECT domain, quantile_disc(latency_us, 0.99) AS p99 <more> FROM requests
            GROUP BY 1 HAVING count(*) >= 10 AND p99 > 5000"""),
    TOP_LIST("""
            SELECT domain, countif(status >= 500) AS n <more> FROM requests
            GROUP BY 1 HAVING n >= 10 ORDER BY n DESC LIMIT 5"""),
    DISTINCT_COUNT("SELECT domain, count(DISTINCT path) AS n FROM requests GROUP BY 1 HAVING n >= 10"),
    LOOKUP("""
            SELECT domain, count(*) AS n FROM requests JOIN limits USING (domain)
            GROUP BY domain, share HAVING n >= 10 AND countif(status >= 500) > share * n"""),
    TWO_READS("""
            FROM (SELECT domain, count(*) AS errors FROM requests WHERE status >= 500 GROUP BY 1)
            JOIN (SELECT domain, count(*) AS n FROM requests GROUP BY 1 HAVING n >= 10) USING (domain)
            WHERE errors / n > 0.1"""),
    LOW_SUM("""
            SELECT domain, sum(bytes) AS volume <more> FROM requests WHERE parent_domain = 'shop.example'
            GROUP BY 1 HAVING round(coalesce(volume, 0) / 1e3) < 20"""),
    NO_TRAFFIC(
            "SELECT count(*) AS n <more> FROM requests WHERE domain = 'long.shop.example' AND status = 200 HAVING n < 1"),
    BOTTOM_LIST("""
            SELECT domain, count(*) AS n <more> FROM requests WHERE status >= 500 GROUP BY 1 ORDER BY n LIMIT 1"""),
    NOT_IN("""
            SELECT domain FROM limits
            WHERE domain NOT IN (SELECT domain FROM requests WHERE parent_domain = 'shop.example' AND status = 200)"""),
    OUTER_JOIN("""
            SELECT domain FROM limits
            LEFT JOIN (SELECT domain, count(*) AS n FROM requests
                       WHERE parent_domain = 'shop.example' AND status = 200 GROUP BY 1) USING (domain)
            WHERE n IS NULL"""),
    LOW_SHARE("""
            SELECT domain, sum(bytes) / sum(sum(bytes)) OVER () AS part FROM requests
            WHERE parent_domain = 'shop.example' GROUP BY 1 QUALIFY part < 0.01""");

    /** The one that the rules without groups are about. */
    static final String LONG = "long.shop.example";

    static final String SHORT = "short.shop.example";
    static final String HEALTHY = "healthy.shop.example";
    static final List<String> DOMAINS = List.of(LONG, SHORT, HEALTHY);
    static final String LIMITS = "domain,share\n" + String.join(",0.1\n", DOMAINS) + ",0.1\n";

    private final String sql;

    RuleKind(String sql) {
        this.sql = sql;
    }

    boolean canBePlain() {
        return sql.contains(" <more>");
    }

    String sql(boolean hasOuterSql) {
        return sql.replace(" <more>", hasOuterSql ? ", count(DISTINCT path) AS paths" : "");
    }

    boolean needsCompleteWindows() {
        return compareTo(LOW_SUM) >= 0;
    }

    /** @param byDomain the records of a window, or its first ones */
    boolean isTrue(String domain, Map<String, List<LoggedRequest>> byDomain) {
        List<LoggedRequest> own = byDomain.getOrDefault(domain, List.of());
        boolean isBusy = own.size() >= 10;
        return switch (this) {
            case COUNT, TOP_LIST -> errors(own) >= 10;
            case RATIO, LOW_RATIO, LOOKUP, TWO_READS -> isBusy && errors(own) > 0.1 * own.size();
            case UNGROUPED_RATIO -> !own.isEmpty() && RATIO_OF_NOTHING.isTrue(domain, byDomain);
            case RATIO_OF_NOTHING -> domain.equals(LONG) && own.size() - errors(own) < 0.9 * Math.max(own.size(), 1);
            case MEAN ->
                isBusy && own.stream().mapToLong(LoggedRequest::latency).sum() > 5_000L * own.size();
            case PERCENTILE -> isBusy && count(own, hit -> hit.latency() <= 5_000) < 0.99 * own.size();
            case DISTINCT_COUNT ->
                own.stream().map(LoggedRequest::path).distinct().count() >= 10;
            case LOW_SUM -> !own.isEmpty() && Math.round(bytes(own) / 1e3) < 20;
            case NO_TRAFFIC -> domain.equals(LONG) && errors(own) == own.size();
            case BOTTOM_LIST ->
                byDomain.values().stream()
                        .filter(hits -> errors(hits) > 0)
                        .min(Comparator.comparingLong(RuleKind::errors))
                        .filter(own::equals)
                        .isPresent();
            case NOT_IN, OUTER_JOIN -> errors(own) == own.size();
            case LOW_SHARE ->
                !own.isEmpty()
                        && bytes(own)
                                < 0.01
                                        * byDomain.values().stream()
                                                .mapToLong(RuleKind::bytes)
                                                .sum();
        };
    }

    private static long errors(List<LoggedRequest> hits) {
        return count(hits, hit -> hit.status() >= 500);
    }

    private static long bytes(List<LoggedRequest> hits) {
        return hits.stream().mapToLong(LoggedRequest::bytes).sum();
    }

    private static long count(List<LoggedRequest> hits, Predicate<LoggedRequest> test) {
        return hits.stream().filter(test).count();
    }
}
