package skycube.outer.cut;

import java.util.List;
import java.util.Objects;
import skycube.cube.WindowSeries;
import skycube.duckdb.DuckDbException;
import skycube.duckdb.DuckDbSession;

/**
 * The tests of a window's time that a question makes, anywhere in its SQL. A question with no lower limit reads the windows that are kept.
 * These tell whether it has such a limit after all, among the expired ones.
 *
 * @param conditions SQL over {@code window_start} and {@code window_end}
 * @param hasOthers whether it also compares such a time with something that is not constant
 */
public record WindowTimeTests(List<String> conditions, boolean hasOthers) {
    public static final WindowTimeTests NONE = new WindowTimeTests(List.of(), false);

    /** That is three years of the shortest windows, and a second or two of work. */
    private static final long MAX_WINDOWS = 20_000_000;

    /** A midnight in 1901. */
    private static final long LONG_AGO = -25_000 * 86_400_000L;

    /** So many windows in a row, and as many a day apart, stand for those of long ago. */
    private static final int SAMPLES = 1_000;

    /**
     * Whether the question may treat one of those windows, which start before that time, otherwise than all windows of long ago. A test that
     * comes out both ways long ago, as one of the weekday does, is no limit.
     */
    public boolean maySingleOut(WindowSeries windows, long until, DuckDbSession session) {
        if (hasOthers || (!conditions.isEmpty() && (until - windows.first()) / windows.slide() > MAX_WINDOWS)) {
            return true;
        }
        long first = Math.floorDiv(LONG_AGO, windows.slide()) * windows.slide();
        long day = (86_400_000 / windows.slide() + 1) * windows.slide();
        String starts =
                "SELECT %d + i * step AS t, true AS is_old FROM range(%d) r(i), unnest([%d, %d]) s(step) UNION ALL SELECT t, false FROM range(%d, %d, %d) r(t)"
                        .formatted(first, SAMPLES, windows.slide(), day, windows.first(), until, windows.slide());
        String table = "(SELECT epoch_ms(t) AS window_start, epoch_ms(t + " + windows.length()
                + ") AS window_end, is_old FROM (" + starts + "))";
        try {
            return conditions.stream()
                    .map(condition -> "SELECT min(v) FILTER (is_old) = max(v) FILTER (is_old) AND min(v) < max(v)"
                            + " FROM (SELECT is_old, coalesce(CAST(try(" + condition + ") AS INTEGER), 2) AS v FROM "
                            + table + ")")
                    .anyMatch(
                            sql -> Objects.equals(session.query(sql).getFirst().getFirst(), true));
        } catch (DuckDbException e) {
            if (e.kind() != DuckDbException.Kind.INVALID) {
                throw e;
            }
            return true;
        }
    }
}
