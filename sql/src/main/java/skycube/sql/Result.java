package skycube.sql;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A plan's rows over what is known, and what more it would take to make them exact. */
public interface Result extends Rows {
    /** Whether the rows are the truth: all of them, in order, with exact values. */
    boolean exact();

    /** By output name, bounds on every row of the truth that is not listed; null if there is no such row. */
    @Nullable
    Map<String, Row.Bounded> unlisted();

    /** The rows of {@link BoundedGroups} that may belong to the truth. No further group would add one. */
    int[] contenders();

    /** The rows of {@link BoundedGroups} that may belong to the truth and have a slot that is not exact. */
    int[] undecided();

    /**
     * Up to that many rows of {@link BoundedGroups} that HAVING may let pass, best first by their estimates, whatever the
     * LIMIT.
     */
    int[] leaders(int count);

    /**
     * Whether a group within those bounds, whatever its key, is surely kept out by HAVING, or by LIMIT and the known
     * rows.
     */
    boolean excludes(BoundedGroups.Bounds group);

    /** Whether a group within those bounds, whatever its key, surely passes HAVING. */
    boolean admits(BoundedGroups.Bounds group);
}
