package skycube.outer.cut;

import java.util.List;
import java.util.Objects;
import skycube.sql.ValueTrend;

/**
 * A column of {@code answers.NAME}. Standing queries over answers store it as JSON, so the names here are a stored format.
 *
 * @param valuePlace the place of the column that has its value in a final. That is its own place, unless it is an end of some bounds
 * @param trend it is known only for some of those with the role {@code VALUE}
 */
public record SourceColumn(String name, String type, Role role, int valuePlace, ValueTrend trend) {
    /** Each of these types can hold the values of those before it. */
    public static final List<String> NUMBERS = List.of("BIGINT", "HUGEINT", "DOUBLE");

    public enum Role {
        /** The start or the end of the window. */
        TIME,
        /** {@code final}, {@code missing_sites} or {@code maybe}. */
        STATE,
        KEY,
        /** A count or a sum of records. */
        TOTAL,
        /** Any other value that the query computes. */
        VALUE,
        LOW,
        HIGH
    }

    /** Release 0.4.0 stored no {@code trend}. */
    public SourceColumn {
        trend = Objects.requireNonNullElse(trend, ValueTrend.UNKNOWN);
    }

    /** What the SQL of a {@link DerivedCut} calls the column at that place. */
    public static String nameAt(int place) {
        return "c" + place;
    }

    /** Whether it has that column's name, and can hold its values. */
    public boolean canHold(SourceColumn other) {
        int own = NUMBERS.indexOf(type);
        return name.equalsIgnoreCase(other.name)
                && (type.equals(other.type)
                        || (own >= 0 && NUMBERS.subList(0, own).contains(other.type)));
    }

    /** Whether it is one of the columns of the query itself. */
    public boolean belongsToQuery() {
        return role == Role.KEY || role == Role.TOTAL || role == Role.VALUE;
    }
}
