package skycube.sql;

import java.util.List;
import java.util.Optional;

/** Rows in their order, a page at a time. Immutable, and safe for any thread. */
public interface Rows {
    int count();

    /** About what holding on to them costs. Rows that are read from a disk for each page cost nothing. */
    long memoryBytes();

    /** Fewer rows than the limit only at the end. */
    List<Row> page(int offset, int limit);

    /** What the rows are made from, which costs nothing to hand out. Empty if they are not made from memory. */
    default Optional<Listing> listing() {
        return Optional.empty();
    }

    /** The plan under which both hubs keep these rows. Empty unless they are a stored final answer's. */
    default Optional<Plan> storedUnder() {
        return Optional.empty();
    }
}
