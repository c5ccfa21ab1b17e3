package skycube.cube.aggregate;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.PartialTotals;
import skycube.cube.RecordListingSpec;
import skycube.cube.RecordListingSpec.ByColumn;
import skycube.cube.Span;
import skycube.cube.View;

/**
 * The first lines of a view's {@link RecordListingSpec} among those that its {@link RecordPicker}s have found so far. No two lines tie
 * in the whole order, so it does not matter who finds which, or when. Safe for any thread.
 */
public final class PickedRecords {
    private static final long LINE_OVERHEAD_BYTES = 100;

    /** @param lead its value in the {@link #leadingSort} as a column of a key, if that goes by a column */
    record Line(byte[] sortKey, byte[] lead, byte[] key, long position) {
        long bytes() {
            return LINE_OVERHEAD_BYTES + sortKey.length + lead.length + key.length;
        }
    }

    /** The last in the order is at its head. */
    private final PriorityQueue<Line> lines =
            new PriorityQueue<>((a, b) -> Arrays.compareUnsigned(b.sortKey, a.sortKey));

    private final View view;
    private final RecordListingSpec listing;
    private final List<RecordListingSpec.Sort> order;
    private final RecordListingSpec.Sort leadingSort;
    /** Null until the list is full. */
    private volatile @Nullable Line last;

    private long memoryBytes;

    /** @param view bound by {@link ViewLocationSpecializer} */
    public PickedRecords(View view) {
        this.view = view;
        listing = requireNonNull(view.listing());
        order = Stream.concat(
                        listing.order().stream(),
                        RecordListingSpec.TIES.stream().map(tie -> new ByColumn(tie, false)))
                .toList();
        leadingSort = order.stream()
                .filter(sort -> !(sort instanceof ByColumn(var column, var _) && isConstant(column)))
                .findFirst()
                .orElseThrow();
    }

    public View view() {
        return view;
    }

    /** The term that decides most. Without an order of its own, that is the booked time. */
    public RecordListingSpec.Sort leadingSort() {
        return leadingSort;
    }

    public boolean goesByTime() {
        return leadingSort instanceof ByColumn(var column, var _) && column.equals(Column.Time.BOOKED);
    }

    /** The view's filter, and a test of the leading column that every record passes which could still enter the list. */
    public Filter narrowedFilter() {
        return new Filter.And(List.of(cutoff(), view.filter()));
    }

    /** The slices of that span whose records could still enter the list. It has no length if there are none. */
    public Span narrowed(Span span) {
        if (goesByTime() && cutoff() instanceof Filter.Between(var _, long low, long high)) {
            long start = Math.clamp(Span.sliceOf(low), span.start(), span.end());
            return new Span(start, Math.clamp(Span.sliceOf(high) + Span.SLICE_MILLIS, start, span.end()));
        }
        return listing.limit() == 0 ? new Span(span.start(), span.start()) : span;
    }

    public synchronized long memoryBytes() {
        return memoryBytes;
    }

    /** Each line is a group. */
    public synchronized PartialTotals toPartial() {
        PartialTotals partial = PartialTotals.empty(view.shape());
        for (Line line : lines) {
            partial.groups().set(partial.groups().row(line.key, 0, line.key.length), 0, line.position);
        }
        return partial;
    }

    /** Writes a list of each line's members in their order. */
    public synchronized void write(ByteWriter out) {
        out.list(
                lines,
                line -> out.bytes(line.sortKey).bytes(line.lead).bytes(line.key).varint(line.position));
    }

    /** Takes what another has {@linkplain #write written}, which had the same order and other records. */
    public void addAll(ByteReader in) {
        in.list(() -> new Line(in.bytes(), in.bytes(), in.bytes(), in.varint())).forEach(this::add);
    }

    static boolean isConstant(Column column) {
        return column instanceof Column.Location || column == Column.Arrival.SITE;
    }

    List<RecordListingSpec.Sort> order() {
        return order;
    }

    /** Nulls come last in either direction, so a null rules out nothing. */
    Filter cutoff() {
        if (!(last instanceof Line line && leadingSort instanceof ByColumn(var column, boolean descending))) {
            return Filter.all();
        }
        return switch (GroupKeyBuilder.valueAt(column.type(), line.lead, 0)) {
            case Long value ->
                new Filter.Between(column, descending ? value : 0, descending ? column.greatest() : value);
            case String text ->
                descending
                        ? new Filter.Not(new Filter.Before(column, text, false))
                        : new Filter.Before(column, text, true);
            case null, default -> Filter.all();
        };
    }

    /** Whether a line would enter whose sort key is the first so many of those bytes. */
    boolean admits(byte[] sortKey, int length) {
        return last instanceof Line line
                ? Arrays.compareUnsigned(sortKey, 0, length, line.sortKey, 0, line.sortKey.length) < 0
                : listing.limit() > 0;
    }

    synchronized void add(Line line) {
        if (admits(line.sortKey, line.sortKey.length)) {
            memoryBytes += line.bytes() - (last != null ? lines.remove().bytes() : 0);
            lines.add(line);
            last = lines.size() == listing.limit() ? lines.element() : null;
        }
    }
}
