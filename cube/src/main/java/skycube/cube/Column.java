package skycube.cube;

/** A column that SQL can name. */
public sealed interface Column {
    /** Every integer in a record lies in 0 to this, so that a sum can only grow. */
    long MAX_INTEGER = 1L << 40;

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

    /** A field of the record, at {@code index} in a {@link Batch}. Measures cannot be grouped by. */
    record Field(String name, Type type, int index, boolean isMeasure) implements Column {}

    /** A coarser level of a dimension, computed from it. */
    record Level(String name, Field source, Coarsening rule) implements Column {
        @Override
        public Type type() {
            return source.type();
        }

        /** It holds the rule, so that totals made under one rule are never taken for another's. */
        @Override
        public String canonical() {
            String applied = switch (rule) {
                case Coarsening.AfterFirst(char separator) -> "after_first '" + separator + "'";
                case Coarsening.BeforeSecond(char separator) -> "before_second '" + separator + "'";
                case Coarsening.DivideBy(long divisor) -> "divide_by " + divisor;
            };
            return name + "(" + source.name() + " " + applied + ")";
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

        public String of(Place place) {
            return this == site ? place.site() : place.region();
        }
    }
}
