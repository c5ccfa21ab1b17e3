package skycube.lab.sim.judge;

import java.util.function.Predicate;
import skycube.cube.SiteLocation;

/** A condition on records, as SQL and as Java. */
public record Where(String sql, Predicate<SiteLocation> covers, Predicate<LoggedRequest> test) {
    public static final Where ALL = records("", _ -> true);

    public static Where records(String sql, Predicate<LoggedRequest> test) {
        return new Where(sql, _ -> true, test);
    }

    public Where and(Where other) {
        return new Where(
                sql.isEmpty() ? other.sql : "(%s) AND (%s)".formatted(sql, other.sql),
                covers.and(other.covers),
                test.and(other.test));
    }

    public static Where places(String sql, Predicate<SiteLocation> covers) {
        return new Where(sql, covers, hit -> covers.test(hit.place()));
    }
}
