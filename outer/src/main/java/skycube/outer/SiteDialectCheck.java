package skycube.outer;

import java.util.Optional;
import skycube.cube.Schema;
import skycube.sql.Plan;
import skycube.sql.SqlException;

/** What standing queries and one-time questions have in common before they are cut. */
public final class SiteDialectCheck {
    /** How long cutting may take. Most cuts take some 20 ms, but DuckDB computes constants while it binds. */
    public static final long CUT_MILLIS = 20_000;

    private static final long LEAST_OUTER_MILLIS = 10_000;
    private static final long MOST_OUTER_MILLIS = 60_000;

    private SiteDialectCheck() {}

    /**
     * The plan of a text that the sites' dialect has whole. Such a text is never cut, so it keeps the view, the fingerprint and
     * the columns' names that it had in every release, and needs no child.
     */
    public static Optional<Plan> planOf(Schema schema, String sql) {
        try {
            // Only the cutter may write expressions for the sites' own DuckDB, since it has checked them.
            // Only it knows whether the sites can take formulas.
            return Optional.of(Plan.compile(schema, sql))
                    .filter(plan -> plan.view().scalars().findAny().isEmpty()
                            && !plan.view().hasFormulas());
        } catch (SqlException e) {
            if (e.isOverLimit()) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** How long the outer SQL of a question with that timeout may run. */
    static long outerMillis(long timeoutMillis) {
        return Math.clamp(timeoutMillis, LEAST_OUTER_MILLIS, MOST_OUTER_MILLIS);
    }
}
