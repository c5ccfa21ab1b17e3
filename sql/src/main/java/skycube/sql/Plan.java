package skycube.sql;

import java.util.List;
import java.util.OptionalInt;
import skycube.cube.Column;
import skycube.cube.Place;
import skycube.cube.Schema;
import skycube.cube.View;

/** A compiled query. Immutable. */
public interface Plan {
    /** @param counter the view's measure that counts the distribution's values */
    record Percentile(int distribution, int counter, double fraction) {
        /** Which of {@code count} ascending values it is, from 1. It never falls as the count grows by one, nor rises by more. */
        public long rank(long count) {
            return Math.clamp((long) Math.ceil(fraction * count), 1, Math.max(1, count));
        }
    }

    /** @throws SqlException for anything outside the dialect, with the place in the text */
    static Plan compile(Schema schema, String sql) {
        throw new UnsupportedOperationException();
    }

    /** Equal for plans that give the same rows, however their text was spelled. Aliases count. */
    long fingerprint();

    /** What sites must total. Terms of WHERE that only pick sites are left to {@link #covers}, so that views are shared. */
    View view();

    /** False if WHERE rules out every record of that site by its name or region. */
    boolean covers(Place place);

    /** The view's keys, with any {@link Column.Location}s among them, in the order of GROUP BY. */
    List<Column> groupBy();

    List<Percentile> percentiles();

    OptionalInt limit();

    boolean hasHaving();

    /** The names of a row's values, in the order of SELECT. */
    List<String> outputs();

    /** Whether every group is a row. */
    default boolean listsAll() {
        return limit().isEmpty() && !hasHaving();
    }

    /**
     * The plan for rollups: each group column replaced by its {@link Schema#coarser} level, without HAVING, the
     * {@code limit} groups with the most records first. It has the same measures and percentiles in the same order.
     */
    Plan rolledUp(Schema schema, int limit);

    /** Takes time in proportion to the groups, and sorts no more than pages ask for. Any thread may call it. */
    Result evaluate(Groups groups);
}
