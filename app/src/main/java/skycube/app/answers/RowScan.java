package skycube.app.answers;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import skycube.sql.Row;
import skycube.sql.Rows;

/**
 * One pass over all rows of an answer. It finds the next run of a {@link RowSelection}: the rows that follow a bookmark in
 * the selection's order, as many as are wanted and as fit into the memory that it is given.
 */
final class RowScan {
    /** @param place where the pass met it */
    record Entry(Row row, int place) {}

    /**
     * Where a run begins.
     *
     * @param last the entry before it; null for the first run
     * @param copies how many rows that are equal to that one come before it
     */
    record Bookmark(@Nullable Entry last, int copies) {}

    /** @param matches how many rows the whole selection has */
    record Run(List<Row> rows, long bytes, Bookmark next, int matches) {}

    private final Comparator<Entry> order;
    private final Predicate<Row> filter;
    private final Bookmark from;
    private final int wanted;
    private final long maxBytes;
    private final PriorityQueue<Entry> lastOnTop;
    /** The first entry that had to be left out. No later one may enter, or the run would have a gap. */
    private @Nullable Entry ceiling;

    private int copiesToSkip;
    private long bytes;
    private int seen;
    private int matches;

    private RowScan(Comparator<Entry> order, Predicate<Row> filter, Bookmark from, int wanted, long maxBytes) {
        this.order = order;
        this.filter = filter;
        this.from = from;
        this.wanted = wanted;
        this.maxBytes = maxBytes;
        lastOnTop = new PriorityQueue<>(order.reversed());
        copiesToSkip = from.copies();
    }

    static Run of(Rows source, List<String> columns, RowSelection selection, Bookmark from, int wanted, long maxBytes) {
        Comparator<Entry> order = selection.isSorted()
                ? Comparator.comparing(
                        Entry::row, new RowOrder(columns.indexOf(selection.sort()), selection.descending()))
                : Comparator.comparingInt(Entry::place);
        var scan = new RowScan(order, selection.filter(), from, wanted, maxBytes);
        if (selection.isSorted()) {
            source.forEachInAnyOrder(scan::see);
        } else {
            while (scan.seen < source.count()) {
                source.portion(scan.seen, Rows.PORTION_ROWS).forEach(scan::see);
            }
        }
        return scan.finish();
    }

    private void see(Row row) {
        if (filter.test(row)) {
            offer(new Entry(row, seen));
            matches++;
        }
        seen++;
    }

    private void offer(Entry entry) {
        if ((ceiling != null && order.compare(entry, ceiling) >= 0) || isBeforeBookmark(entry)) {
            return;
        }
        lastOnTop.add(entry);
        bytes += bytesOf(entry.row());
        while (lastOnTop.size() > wanted || (bytes > maxBytes && lastOnTop.size() > 1)) {
            ceiling = lastOnTop.remove();
            bytes -= bytesOf(ceiling.row());
        }
    }

    private boolean isBeforeBookmark(Entry entry) {
        int side = from.last() instanceof Entry last ? order.compare(entry, last) : 1;
        return side < 0 || (side == 0 && copiesToSkip-- > 0);
    }

    private Run finish() {
        var entries = new ArrayList<>(lastOnTop);
        entries.sort(order);
        return new Run(entries.stream().map(Entry::row).toList(), bytes, bookmarkAfter(entries), matches);
    }

    private Bookmark bookmarkAfter(List<Entry> entries) {
        if (entries.isEmpty()) {
            return from;
        }
        Entry last = entries.getLast();
        int earlier = from.last() instanceof Entry before && order.compare(before, last) == 0 ? from.copies() : 0;
        long inRun = entries.reversed().stream()
                .takeWhile(entry -> order.compare(entry, last) == 0)
                .count();
        return new Bookmark(last, earlier + (int) inRun);
    }

    /** About what the row takes of the heap. */
    private static long bytesOf(Row row) {
        long bytes = 80;
        for (Row.Value value : row.values()) {
            bytes += value instanceof Row.Exact(String text) ? 64 + 2L * text.length() : 56;
        }
        return bytes;
    }
}
