package skycube.cube;

/** A column that SQL can name. */
public sealed interface Column {
    /** Every integer in a record lies in 0 to this, so that a sum can only grow. */
    long MAX_INTEGER = 1L << 40;

    /** It stands for null in an integer column, in a {@link Batch}, a {@link GroupKeyBuilder} and a {@link Filter} alike. */
    long NULL = -1;

    /** Every time lies in 0 to this many milliseconds since the epoch, which is in the year 10889. */
    long MAX_TIME = 1L << 48;

    enum Type {
        TEXT,
        INTEGER
    }

    String name();

    Type type();

    /** Text that is equal only for columns that mean the same, in every version. */
    default String canonical() {
        return name();
    }

    /** Its type in DuckDB's SQL. */
    default String sqlType() {
        return this instanceof Time ? "TIMESTAMP" : type() == Type.TEXT ? "VARCHAR" : "BIGINT";
    }

    /** Whether it is an integer that is no time. */
    default boolean isNumber() {
        return type() == Type.INTEGER && !(this instanceof Time);
    }

    /** The greatest value that an integer column can have. */
    default long greatest() {
        return MAX_INTEGER;
    }

    default boolean canBeNull() {
        return false;
    }

    /**
     * A field of the record, at {@code index} in a {@link Batch}.
     *
     * @param isMeasure whether it is an integer with very many values. Any measure may be given as null
     * @param isOptional whether a record may lack it, which makes it null
     */
    record Field(String name, Type type, int index, boolean isMeasure, boolean isOptional) implements Column {
        public Field(String name, Type type, int index, boolean isMeasure) {
            this(name, type, index, isMeasure, false);
        }

        @Override
        public boolean canBeNull() {
            return isMeasure || isOptional;
        }
    }

    /** A coarser level of a dimension, computed from it. */
    record Level(String name, Field source, CoarseningRule rule) implements Column {
        @Override
        public Type type() {
            return source.type();
        }

        @Override
        public boolean canBeNull() {
            return source.canBeNull();
        }

        /** It holds the rule, so that totals made under one rule are never taken for another's. */
        @Override
        public String canonical() {
            String applied = switch (rule) {
                case CoarseningRule.AfterFirst(char separator) -> "after_first '" + separator + "'";
                case CoarseningRule.BeforeSecond(char separator) -> "before_second '" + separator + "'";
                case CoarseningRule.DivideBy(long divisor) -> "divide_by " + divisor;
            };
            return name + "(" + source.name() + " " + applied + ")";
        }
    }

    /**
     * One of a record's two times in milliseconds since the epoch, rounded down to a step.
     *
     * @param isBooked whether it is the time at which the record is booked, rather than the one that the record gave
     * @param offset how long after a multiple of the step each step begins
     */
    record Time(boolean isBooked, long step, long offset) implements Column {
        public static final Time BOOKED = new Time(true, 1, 0);
        public static final Time EVENT = new Time(false, 1, 0);

        /** The same time in steps, of which one begins at the origin. */
        public Time inSteps(long millis, long origin) {
            return new Time(isBooked, millis, Math.floorMod(origin, millis));
        }

        /** Whether all records that are booked in one slice have the same value. */
        public boolean isSameThroughoutSlice() {
            return isBooked && step % Span.SLICE_MILLIS == 0 && offset % Span.SLICE_MILLIS == 0;
        }

        /** The start of the step that holds a time. The first step begins at the epoch. */
        public long stepOf(long millis) {
            return Math.max(0, millis - Math.floorMod(millis - offset, step));
        }

        @Override
        public String name() {
            return (isBooked ? "ts" : "event_ts")
                    + (step == 1 ? "" : "_per_" + step + "ms")
                    + (offset == 0 ? "" : "_from_" + offset);
        }

        /** No field can have this text, although a schema may have a field of this name. */
        @Override
        public String canonical() {
            return "time(" + name() + ")";
        }

        @Override
        public Type type() {
            return Type.INTEGER;
        }

        @Override
        public long greatest() {
            return MAX_TIME;
        }
    }

    /** An expression's value, as text that is never null. Sites work it out for groups, and not for each record. */
    record Computed(ScalarExpression scalar) implements Column {
        @Override
        public String name() {
            return scalar.sql();
        }

        @Override
        public String canonical() {
            return scalar.canonical();
        }

        @Override
        public Type type() {
            return Type.TEXT;
        }
    }

    /** An integer that sites compute from a record's own, to total it. It is never a key, and no filter tests it. */
    record Derived(FormulaEncoding encoding) implements Column {
        @Override
        public String name() {
            return encoding.canonical();
        }

        @Override
        public Type type() {
            return Type.INTEGER;
        }

        @Override
        public boolean canBeNull() {
            return encoding.canBeNull();
        }
    }

    /** Where a record stands among those of all sites. These are keys of log lines, and order the lines that tie. */
    enum Arrival implements Column {
        /**
         * The same as {@link Location#site}, but a key of the view. A hub would otherwise give each site a table with the lines
         * of all sites, which grows with the square of their number.
         */
        SITE,
        /** Its batch's position. */
        POSITION,
        /** Its place among the saved lines of that batch, from 0. */
        LINE;

        @Override
        public Type type() {
            return this == SITE ? Type.TEXT : Type.INTEGER;
        }
    }

    /** Bytes that sort as one {@link RecordListingSpec.ByScalar} of a view's order does, so that a hub need not work it out. */
    record SortKey(int term) implements Column {
        @Override
        public String name() {
            return "sort key " + term;
        }

        @Override
        public Type type() {
            return Type.TEXT;
        }
    }

    /** Where a record was saved. It is the same for all records of a site, so no site groups by it. */
    enum Location implements Column {
        site,
        region;

        @Override
        public Type type() {
            return Type.TEXT;
        }

        public String of(SiteLocation place) {
            return this == site ? place.site() : place.region();
        }
    }
}
