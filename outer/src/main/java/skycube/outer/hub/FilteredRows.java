package skycube.outer.hub;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import skycube.cube.columns.KeyFilter;
import skycube.sql.DetachedRows;
import skycube.sql.DiskBlockRows;
import skycube.sql.ListedGroups;
import skycube.sql.Row;
import skycube.sql.Rows;

/**
 * The rows of an answer that pass a filter. They are found at their first use, so that the hub's thread can hand them on. They name no
 * plan and no listing, since a cursor would get all rows back from those after a restart. Safe for any thread.
 */
final class FilteredRows implements DiskBlockRows {
    private final Rows source;
    private final KeyFilter filter;
    private final UnaryOperator<Row> shown;
    private final long fingerprint;
    private @Nullable Rows passing;

    FilteredRows(Rows source, KeyFilter filter, UnaryOperator<Row> shown, long fingerprint) {
        this.source = source;
        this.filter = filter;
        this.shown = shown;
        this.fingerprint = fingerprint;
    }

    Rows source() {
        return source;
    }

    @Override
    public int count() {
        return passing().count();
    }

    @Override
    public long memoryBytes() {
        return source.memoryBytes() + passing().memoryBytes();
    }

    @Override
    public OptionalLong fingerprint() {
        return OptionalLong.of(fingerprint);
    }

    @Override
    public List<Row> portion(int offset, int limit) {
        return passing().portion(offset, limit).stream().map(shown).toList();
    }

    /** Of a listing, only the keys are read, and only the rows that pass are sorted. */
    private synchronized Rows passing() {
        if (passing == null) {
            passing = source.listing().orElse(null) instanceof ListedGroups listing
                    ? detached(listing.where(filter))
                    : scan();
        }
        return passing;
    }

    private static Rows detached(ListedGroups listing) {
        return new DetachedRows(listing.part(0, listing.count()));
    }

    private Rows scan() {
        var places = new IntArrayList();
        var first = new ArrayList<Row>();
        long firstBytes = 0;
        var rows = source.iterator();
        for (int place = 0; rows.hasNext(); place++) {
            Row row = rows.next();
            if (filter.passes(column -> row.values().get(column).shown())) {
                places.add(place);
                if (firstBytes < PORTION_BYTES) {
                    first.add(row);
                    firstBytes += bytesOf(row);
                }
            }
        }
        return new AtPlaces(source, places.toIntArray(), first, firstBytes + (long) Integer.BYTES * places.size());
    }

    private static long bytesOf(Row row) {
        return row.values().stream()
                .mapToLong(value -> 48 + (AnswersLayout.shown(value) instanceof String text ? 2L * text.length() : 0))
                .sum();
    }

    /** @param first the rows at the first places. The others are read again when a page needs them */
    private record AtPlaces(Rows source, int[] places, List<Row> first, long memoryBytes) implements DiskBlockRows {
        @Override
        public int count() {
            return places.length;
        }

        @Override
        public List<Row> portion(int offset, int limit) {
            int end = (int) Math.min(places.length, (long) offset + limit);
            if (offset >= end || offset < first.size()) {
                return first.subList(Math.min(offset, first.size()), Math.min(end, first.size()));
            }
            int from = places[offset];
            List<Row> read = source.portion(from, Math.min(PORTION_ROWS, places[end - 1] + 1 - from));
            var rows = new ArrayList<Row>();
            for (int next = offset; next < end && places[next] - from < read.size(); next++) {
                rows.add(read.get(places[next] - from));
            }
            return rows;
        }
    }
}
