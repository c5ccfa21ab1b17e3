package skycube.sql;

import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** Rows in their order, a page at a time. Immutable, and safe for any thread. */
public interface Rows {
    int PORTION_BYTES = 512 << 10;

    int PORTION_ROWS = 2_048;

    int count();

    /** About what holding on to them costs. Rows that are read from a disk for each page cost nothing. */
    long memoryBytes();

    /** Fewer rows than the limit only at the end. */
    List<Row> page(int offset, int limit);

    /**
     * The beginning of that {@link #page}: at least one row of it, and no more than have about {@link #PORTION_BYTES}
     * of keys. Keys come from records and can be long, so a limit on rows alone does not bound memory.
     */
    default List<Row> portion(int offset, int limit) {
        return page(offset, limit);
    }

    /** All of them, read a portion at a time. */
    default Iterator<Row> iterator() {
        return new Iterator<>() {
            private Iterator<Row> portion = Collections.emptyIterator();
            private int offset;

            @Override
            public boolean hasNext() {
                return offset < count();
            }

            @Override
            public Row next() {
                portion = portion.hasNext()
                        ? portion
                        : portion(offset, Math.min(4_096, count() - offset)).iterator();
                offset++;
                return portion.next();
            }
        };
    }

    /** Visits every row, a portion at a time. Rows that are still unsorted stay so. */
    default void forEachInAnyOrder(Consumer<Row> visitor) {
        ListedGroups unsorted = listing().orElse(null);
        for (int next = 0; next < count(); ) {
            List<Row> portion = unsorted == null
                    ? portion(next, PORTION_ROWS)
                    : unsorted.page(next, unsorted.portionSize(next, PORTION_ROWS));
            portion.forEach(visitor);
            next += portion.size();
        }
    }

    /** What the rows are made from, which costs nothing to hand out. Empty if they are not made from memory. */
    default Optional<ListedGroups> listing() {
        return Optional.empty();
    }

    /** The plan that gave these rows, if they know it. */
    default Optional<Plan> plan() {
        return storedUnder().or(() -> listing().map(ListedGroups::plan));
    }

    /** Rows with equal fingerprints over the same records are the same. It is empty if they do not know their query. */
    default OptionalLong fingerprint() {
        return plan().stream().mapToLong(Plan::fingerprint).findFirst();
    }

    /** The plan under which both hubs keep these rows. Empty unless they are a stored final answer's. */
    default Optional<Plan> storedUnder() {
        return Optional.empty();
    }
}
