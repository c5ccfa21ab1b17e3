package skycube.sql;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import skycube.cube.Column;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.View;

/** A compiled query. Immutable. */
public interface Plan {
    /** A row has a TIMESTAMP as a Long of milliseconds, a DECIMAL as a Double, and a large INTEGER as a BigInteger. */
    enum OutputType {
        TEXT,
        INTEGER,
        DECIMAL,
        DOUBLE,
        TIMESTAMP
    }

    /** Which value a percentile is. A continuous one lies between the value before its place and the one after it. */
    enum Pick {
        DISCRETE,
        BEFORE,
        AFTER
    }

    /**
     * @param fraction stands for its shortest decimal; negative to count from the greatest value down
     */
    record Percentile(int distribution, NonNullCount values, double fraction, Pick pick) {
        /** The measure that counts its records, with or without a value. */
        public int counter() {
            return values.records();
        }

        /**
         * Which of {@code count} ascending values it is, from 1. It never falls as the count grows by one, nor rises by
         * more.
         */
        public long rank(long count) {
            long rank = switch (pick) {
                case DISCRETE -> Math.max(1, share(count));
                case BEFORE -> 1 + (long) Math.floor(place(fraction, count));
                case AFTER -> 1 + (long) Math.ceil(place(fraction, count));
            };
            return fraction < 0 ? Math.max(1, count - rank + 1) : rank;
        }

        /** About what share of the values lie below it. */
        public double fractionFromLeast() {
            return fraction < 0 ? 1 + fraction : Math.abs(fraction);
        }

        /** Where a continuous percentile lies among that many values, from 0. It is rounded as in DuckDB. */
        static double place(double fraction, long count) {
            return Math.min(Math.abs(fraction) * Math.max(0, count - 1), Math.nextDown((double) Long.MAX_VALUE));
        }

        String canonical() {
            return distribution + "@" + fraction + (pick == Pick.DISCRETE ? "" : " " + pick);
        }

        /** The fraction of the count, rounded up. In doubles 0.55 of 100 would be 56, so close calls are redone. */
        private long share(long count) {
            double share = Math.abs(fraction) * count;
            if (Math.abs(share - Math.rint(share)) > 4 * Math.ulp(share)) {
                return (long) Math.ceil(share);
            }
            return BigDecimal.valueOf(Math.abs(fraction))
                    .multiply(BigDecimal.valueOf(count))
                    .setScale(0, RoundingMode.CEILING)
                    .longValue();
        }
    }

    /** @throws SqlException for anything outside the dialect, with the place in the text */
    static Plan compile(Schema schema, String sql) {
        return Compiler.compile(schema, sql, NormalizedFilterCache.MAX_NESTED_LITERALS);
    }

    /** As {@link #compile}, for a query that is to be answered in every window. */
    static Plan compileStanding(Schema schema, String sql) {
        Plan plan = compile(schema, sql);
        if (plan.listsRecords()) {
            throw new SqlException(
                    "a standing query needs an aggregate or GROUP BY; ask for log lines once, by POST /v1/sql", 1, 1);
        }
        return plan;
    }

    /** For a query that was accepted earlier, perhaps by a version without the limit on nested literals. */
    static Plan compileStored(Schema schema, String sql) {
        return Compiler.compile(schema, sql);
    }

    /** The plan as it was before measures could be null. Its fingerprint names the answers that were stored then. */
    static Plan compileWithoutNulls(Schema schema, String sql) {
        List<Column.Field> neverNull = schema.fields().stream()
                .map(field ->
                        field.isMeasure() ? new Column.Field(field.name(), field.type(), field.index(), false) : field)
                .toList();
        return compileStored(new Schema(schema.table(), neverNull, schema.levels()), sql);
    }

    /** The text that it was compiled from. */
    String sql();

    /** Equal for plans that give the same rows, however their text was spelled. Aliases count. */
    long fingerprint();

    /** The same plan, with a fingerprint that only those with the same mark share. A compiled plan has the mark 0. */
    Plan withMark(long mark);

    /**
     * What sites must total. Terms of WHERE that only pick sites are left to {@link #covers}, so that views are shared.
     */
    View view();

    /** False if WHERE rules out every record of that site by its name or region. */
    boolean covers(SiteLocation place);

    /** Whether an answer can depend on which region a site is in. */
    boolean usesRegion();

    /** The view's keys, with any {@link Column.Location}s among them, in the order of GROUP BY. */
    List<Column> groupBy();

    List<Percentile> percentiles();

    OptionalInt limit();

    boolean hasHaving();

    boolean hasOrderBy();

    /** Whether a row can be there only for want of records, as under {@code HAVING count(*) < 100}. */
    boolean hasUpperLimit();

    /** Whether no further record can take a row away: it has no LIMIT, and HAVING only sets floors on counts and sums. */
    boolean keepsItsRows();

    /** The names of a row's values, in the order of SELECT. */
    List<String> outputs();

    List<OutputType> outputTypes();

    /** Whether that output is an integer which never leaves a long's range, as a sum may. */
    boolean fitsLong(int output);

    /** Whether that output is a count or a sum, which is never negative and never falls. */
    boolean isTotal(int output);

    ValueTrend trendOf(int output);

    /** Those of the {@link #outputs} that are group columns, and so say which group a row is. */
    List<String> keyOutputs();

    /** By each of the {@link #keyOutputs}, the column that it shows. */
    Map<String, Column> keyColumns();

    /** Whether its rows are log lines rather than totals. Each is then a group of its own. */
    default boolean listsRecords() {
        return view().listsRecords();
    }

    /** Whether every group is a row. */
    default boolean listsAll() {
        return limit().isEmpty() && !hasHaving();
    }

    /**
     * The plan for rollups: each group column replaced by its {@link Schema#coarser} level, without HAVING, the
     * {@code limit} groups with the most records first. It has the same measures and percentiles in the same order.
     */
    Plan rolledUp(Schema schema, int limit);

    /** Takes time in proportion to the groups, and sorts no more than pages ask for. Any thread may call it. The result
     * goes on reading the groups, so they must not change afterwards. */
    Result evaluate(BoundedGroups groups);
}
