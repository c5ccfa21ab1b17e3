package skycube.sql;

import java.util.List;

/** Rows in their order, a page at a time. Immutable, and safe for any thread. */
public interface Rows {
    int count();

    /** False if the rows are read from a disk for each page, so that holding on to them costs next to nothing. */
    default boolean isInMemory() {
        return true;
    }

    /** Fewer rows than the limit only at the end. */
    List<Row> page(int offset, int limit);
}
