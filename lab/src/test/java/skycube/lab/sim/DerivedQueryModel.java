package skycube.lab.sim;

import java.util.List;
import java.util.Locale;
import skycube.lab.sim.judge.LoggedRequest;

/** A standing query over the answers of {@link #SOURCE}, and the same in plain Java. Each value counts the records of some of that query's windows. */
enum DerivedQueryModel {
    /** Its windows are merged beforehand. */
    MERGED(20_000, """
            SELECT domain, sum(hits) AS n, sum(errors) FILTER (recent) AS e
            FROM (SELECT *, window_start >= now() - INTERVAL 20 SECOND AS recent FROM answers.source WHERE window_end > now() - INTERVAL 90 SECOND)
            GROUP BY domain"""),
    /** Its windows are shorter than the source's, and are read one by one. */
    UNMERGED(
            5_000,
            "SELECT domain, sum(hits + errors) AS n FROM answers.source WHERE window_end > now() - INTERVAL 30 SECOND GROUP BY 1"),
    /** A group of it has any number of the source's unlisted rows. */
    TOTAL(10_000, "SELECT 'all' AS what, sum(hits) AS n FROM answers.source HAVING n > 0"),
    CHAINED(
            20_000,
            "SELECT domain, sum(n) AS n FROM answers.merged WHERE window_end > now() - INTERVAL 40 SECOND GROUP BY 1");

    static final String SOURCE =
            "SELECT domain, count(*) AS hits, countif(status >= 400) AS errors FROM requests GROUP BY domain";
    static final long SOURCE_WINDOW_MILLIS = 10_000;

    final long windowMillis;
    final String sql;

    DerivedQueryModel(long windowMillis, String sql) {
        this.windowMillis = windowMillis;
        this.sql = sql;
    }

    String queryName() {
        return name().toLowerCase(Locale.ROOT);
    }

    String keyOf(LoggedRequest hit) {
        return this == TOTAL ? "all" : hit.domain();
    }

    /** What a record adds to each value, if its source's window ends that long before the query's. */
    List<Long> weightsOf(boolean isError, long age) {
        long error = isError ? 1 : 0;
        return switch (this) {
            case MERGED -> List.of(age < 90_000 ? 1L : 0L, age < 20_000 ? error : 0);
            case UNMERGED -> List.of(age < 30_000 ? 1 + error : 0);
            case TOTAL -> List.of(1L);
            case CHAINED -> List.of((age < 90_000 ? 1L : 0) + (age >= 20_000 && age < 110_000 ? 1 : 0));
        };
    }
}
