package skycube.cube.aggregate;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import skycube.cube.Batch;
import skycube.cube.BatchJoiner;
import skycube.cube.Column;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.PartialTotals;
import skycube.cube.PositionedBatch;
import skycube.cube.RecordListingSpec;
import skycube.cube.RecordListingSpec.ByColumn;
import skycube.cube.RecordListingSpec.ByScalar;
import skycube.cube.ScalarExpression;
import skycube.cube.Span;
import skycube.cube.View;

/** Keeps a view's {@link RecordListingSpec} among the batches that it is shown, in any order. Only one thread at a time may use it. */
public final class RecordPicker {
    private static final long PICK_OVERHEAD_BYTES = 80;

    private record Pick(byte[] sortKey, byte[] key, long position) {
        long bytes() {
            return PICK_OVERHEAD_BYTES + sortKey.length + key.length;
        }
    }

    /** Appends one column of a key, for the record at that place in the selection. */
    private interface KeyPart {
        void appendTo(GroupKeyBuilder key, int place);
    }

    private final BatchColumnCache columns = new BatchColumnCache();
    private final BatchJoiner joiner = new BatchJoiner();
    private final SelectionVector selection = new SelectionVector();
    /** The last in the order is at its head. */
    private final PriorityQueue<Pick> picks =
            new PriorityQueue<>((a, b) -> Arrays.compareUnsigned(b.sortKey, a.sortKey));

    private final View view;
    private final RecordListingSpec listing;
    private final FilterCompiler.Condition filter;
    private final List<RecordListingSpec.Sort> order;
    private final ScalarExpression.Evaluator evaluator;
    private final BooleanSupplier isAbandoned;
    private long memoryBytes;

    /** @param view bound by {@link ViewLocationSpecializer} */
    public RecordPicker(View view, ScalarExpression.Evaluator evaluator, BooleanSupplier isAbandoned) {
        this.view = view;
        this.listing = requireNonNull(view.listing());
        this.filter = new FilterCompiler(columns).of(view.filter());
        this.order = Stream.concat(
                        listing.order().stream(),
                        RecordListingSpec.TIES.stream().map(tie -> new ByColumn(tie, false)))
                .toList();
        this.evaluator = evaluator;
        this.isAbandoned = isAbandoned;
    }

    /** The term that decides most. Without an order of its own, that is the booked time. */
    public RecordListingSpec.Sort leadingSort() {
        return order.stream()
                .filter(sort -> !(sort instanceof ByColumn(var column, var _) && isConstant(column)))
                .findFirst()
                .orElseThrow();
    }

    /** Takes a batch for the next {@link #pick}, and says whether that is due. */
    public boolean gather(PositionedBatch booked) {
        joiner.add(booked);
        return joiner.memoryBytes() >= Aggregator.MAX_GATHERED_BYTES;
    }

    /** Looks at those of the gathered records that are booked in the span. */
    public void pick(Span span) {
        if (joiner.size() == 0) {
            return;
        }
        List<PositionedBatch> parts = joiner.batches();
        Batch batch = joiner.take();
        columns.turnTo(batch, parts);
        selection.selectAll(batch.size());
        selection.keepBetween(batch.times(), span.start(), span.end() - 1);
        filter.narrow(selection);
        listing.conditions().forEach(this::narrow);
        if (selection.size > 0 && listing.limit() > 0) {
            offerSelection();
        }
    }

    public boolean isFull() {
        return picks.size() == listing.limit();
    }

    public long memoryBytes() {
        return memoryBytes;
    }

    /** Each record that was picked is a group. */
    public PartialTotals toPartial() {
        PartialTotals partial = PartialTotals.empty(view.shape());
        for (Pick pick : picks) {
            partial.groups().set(partial.groups().row(pick.key, 0, pick.key.length), 0, pick.position);
        }
        return partial;
    }

    private void narrow(ScalarExpression condition) {
        if (selection.size == 0) {
            return;
        }
        var arguments = ScalarArguments.of(condition, columns, selection);
        List<byte[]> holds =
                evaluator.evaluate(condition, ScalarExpression.Use.CONDITION, arguments.rows(), isAbandoned);
        int kept = 0;
        for (int place = 0; place < selection.size; place++) {
            selection.records[kept] = selection.records[place];
            kept += holds.get(arguments.rowOfPlace()[place]).length > 0 ? 1 : 0;
        }
        selection.size = kept;
    }

    private void offerSelection() {
        List<KeyPart> terms = order.stream().map(this::partOf).toList();
        List<KeyPart> keys = view.keys().stream()
                .map(column -> column instanceof Column.SortKey(int term) ? terms.get(term) : partOf(column, false))
                .toList();
        long[] positions = columns.integer(Column.Arrival.POSITION).values();
        var sortKey = new GroupKeyBuilder();
        var key = new GroupKeyBuilder();
        for (int place = 0; place < selection.size; place++) {
            build(sortKey, terms, place);
            if (!isFull() || precedesLast(sortKey)) {
                build(key, keys, place);
                keep(new Pick(sortKey.toArray(), key.toArray(), positions[selection.records[place]]));
            }
        }
    }

    private static boolean isConstant(Column column) {
        return column instanceof Column.Location || column == Column.Arrival.SITE;
    }

    private static void build(GroupKeyBuilder key, List<KeyPart> parts, int place) {
        key.clear();
        for (KeyPart part : parts) {
            part.appendTo(key, place);
        }
    }

    private boolean precedesLast(GroupKeyBuilder sortKey) {
        byte[] last = picks.element().sortKey;
        return Arrays.compareUnsigned(sortKey.bytes(), 0, sortKey.length(), last, 0, last.length) < 0;
    }

    private void keep(Pick pick) {
        memoryBytes += pick.bytes() - (isFull() ? picks.remove().bytes() : 0);
        picks.add(pick);
    }

    private KeyPart partOf(RecordListingSpec.Sort sort) {
        return switch (sort) {
            case ByColumn(var column, boolean descending) -> partOf(column, descending);
            case ByScalar(var value, boolean descending) -> {
                var arguments = ScalarArguments.of(value, columns, selection);
                var use = descending ? ScalarExpression.Use.DESCENDING : ScalarExpression.Use.ASCENDING;
                List<byte[]> sortKeys = evaluator.evaluate(value, use, arguments.rows(), isAbandoned);
                yield (sortKey, place) -> {
                    byte[] bytes = sortKeys.get(arguments.rowOfPlace()[place]);
                    sortKey.text(bytes, 0, bytes.length);
                };
            }
        };
    }

    private KeyPart partOf(Column named, boolean descending) {
        if (isConstant(named)) {
            // As a term of the order, any constant does.
            byte[] site = new GroupKeyBuilder().text(listing.site()).toArray();
            return (key, _) -> key.encoded(site, 0, site.length);
        }
        DictionaryColumn column = columns.coded(named);
        return (sortKey, place) -> {
            int from = sortKey.length();
            column.appendRecordTo(sortKey, selection.records[place]);
            if (descending) {
                sortKey.reverse(named.type(), from);
            }
        };
    }
}
