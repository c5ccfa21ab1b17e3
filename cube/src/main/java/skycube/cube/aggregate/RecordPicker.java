package skycube.cube.aggregate;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.cube.Batch;
import skycube.cube.BatchJoiner;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.PositionedBatch;
import skycube.cube.RecordListingSpec;
import skycube.cube.RecordListingSpec.ByColumn;
import skycube.cube.RecordListingSpec.ByScalar;
import skycube.cube.RecordOrigins;
import skycube.cube.ScalarExpression;
import skycube.cube.Span;

/**
 * Finds the lines for some {@link PickedRecords} in the batches that it is shown, in any order. It first tests the columns that rule
 * records out, so the other columns, and the times of a sorted block, are decoded only if a record is left. Only one thread at a time may use it.
 */
public final class RecordPicker {
    /** Joining batches costs a lookup of each of their texts, which only tiny ones repay. */
    private static final long SMALL_BATCH_BYTES = 16 << 10;

    /** Appends one column of a key, for the record at that place in the selection. */
    private interface KeyPart {
        void appendTo(GroupKeyBuilder key, int place);
    }

    private final BatchColumnCache columns = new BatchColumnCache();
    private final BatchJoiner joiner = new BatchJoiner();
    private final SelectionVector selection = new SelectionVector();
    private final PickedRecords picked;
    private final RecordListingSpec listing;
    private final ScalarExpression.Evaluator evaluator;
    private final BooleanSupplier isAbandoned;
    private final long gatheredBytes;
    private final TimeSplit filter;
    private Span gatheredSpan = Aggregator.ALL_TIME;

    /** A filter in two parts, of which the first tests no time. */
    private record TimeSplit(FilterCompiler.Condition timeless, FilterCompiler.Condition timed) {}

    public RecordPicker(PickedRecords picked, ScalarExpression.Evaluator evaluator, BooleanSupplier isAbandoned) {
        this.picked = picked;
        this.listing = requireNonNull(picked.view().listing());
        this.evaluator = evaluator;
        this.isAbandoned = isAbandoned;
        this.filter = compile(picked.view().filter());
        // Each evaluation of an expression is a call to another process.
        gatheredBytes = listing.scalars().findAny().isPresent() ? Aggregator.MAX_GATHERED_BYTES : SMALL_BATCH_BYTES;
    }

    /** Looks at those of the batch's records that are booked in the span, now or by {@link #finish}. */
    public void add(PositionedBatch booked, Span span) {
        if (!span.equals(gatheredSpan) || booked.origins() != null) {
            finish();
            gatheredSpan = span;
        }
        if (booked.origins() instanceof Supplier<RecordOrigins> origins) {
            pickFromBlock(booked, origins);
            return;
        }
        joiner.add(booked);
        if (joiner.memoryBytes() >= gatheredBytes) {
            finish();
        }
    }

    /** Looks at the batches that still wait. */
    public void finish() {
        if (joiner.size() == 0) {
            return;
        }
        List<PositionedBatch> parts = joiner.batches();
        Batch batch = joiner.take();
        columns.turnTo(batch, parts);
        selection.selectAll(batch.size());
        selection.keepBetween(batch.times(), gatheredSpan.start(), gatheredSpan.end() - 1);
        TimeSplit cutoff = compile(picked.cutoff());
        narrow(List.of(cutoff.timed, filter.timed, cutoff.timeless, filter.timeless));
        offerSelection(new RecordOrigins(
                record -> batch.times()[record],
                record -> record,
                parts.stream().mapToLong(PositionedBatch::position).toArray(),
                RecordOrigins.endsOf(
                        parts.stream().mapToInt(part -> part.batch().size()))));
    }

    /** All records of a sorted block are booked in the slice that begins at its {@code sealedBefore}. */
    private void pickFromBlock(PositionedBatch block, Supplier<RecordOrigins> findOrigins) {
        if (!picked.narrowed(gatheredSpan).contains(block.sealedBefore())) {
            return;
        }
        Batch batch = block.batch();
        columns.turnTo(batch, List.of(block));
        selection.selectAll(batch.size());
        TimeSplit cutoff = compile(picked.cutoff());
        narrow(List.of(cutoff.timeless, filter.timeless));
        if (selection.size > 0) {
            RecordOrigins origins = findOrigins.get();
            long[] times = new long[batch.size()];
            for (int place = 0; place < selection.size; place++) {
                times[selection.records[place]] = origins.time(selection.records[place]);
            }
            var timed = new PositionedBatch(0, block.sealedBefore(), new Batch(batch.size(), times, batch.columns()));
            joiner.add(timed);
            columns.turnTo(joiner.take(), List.of(timed));
            narrow(List.of(cutoff.timed, filter.timed));
            offerSelection(origins);
        }
    }

    private TimeSplit compile(Filter whole) {
        var compiler = new FilterCompiler(columns);
        var byTime = (whole instanceof Filter.And(var terms) ? terms.stream() : Stream.of(whole))
                .collect(Collectors.partitioningBy(term -> term.columns().anyMatch(Column.Time.class::isInstance)));
        return new TimeSplit(
                compiler.of(new Filter.And(requireNonNull(byTime.get(false)))),
                compiler.of(new Filter.And(requireNonNull(byTime.get(true)))));
    }

    private void narrow(List<FilterCompiler.Condition> conditions) {
        conditions.forEach(condition -> condition.narrow(selection));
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

    private void offerSelection(RecordOrigins origins) {
        listing.conditions().forEach(this::narrow);
        if (selection.size == 0) {
            return;
        }
        List<KeyPart> terms =
                picked.order().stream().map(sort -> partOf(sort, origins)).toList();
        List<KeyPart> keys = picked.view().keys().stream()
                .map(column ->
                        column instanceof Column.SortKey(int term) ? terms.get(term) : partOf(column, false, origins))
                .toList();
        List<KeyPart> lead =
                picked.leadingSort() instanceof ByColumn by ? List.of(partOf(by.column(), false, origins)) : List.of();
        var sortKey = new GroupKeyBuilder();
        var key = new GroupKeyBuilder();
        // Times mostly rise within a batch, so in that direction the newest lines would each push out the one before.
        boolean isBackwards = picked.leadingSort().descending();
        for (int step = 0; step < selection.size; step++) {
            int place = isBackwards ? selection.size - 1 - step : step;
            build(sortKey, terms, place);
            if (picked.admits(sortKey.bytes(), sortKey.length())) {
                byte[] leadBytes = build(key, lead, place).toArray();
                picked.add(new PickedRecords.Line(
                        sortKey.toArray(),
                        leadBytes,
                        build(key, keys, place).toArray(),
                        origins.position(selection.records[place])));
            }
        }
    }

    private static GroupKeyBuilder build(GroupKeyBuilder key, List<KeyPart> parts, int place) {
        key.clear();
        for (KeyPart part : parts) {
            part.appendTo(key, place);
        }
        return key;
    }

    private KeyPart partOf(RecordListingSpec.Sort sort, RecordOrigins origins) {
        return switch (sort) {
            case ByColumn(var column, boolean descending) -> partOf(column, descending, origins);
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

    private KeyPart partOf(Column named, boolean descending, RecordOrigins origins) {
        if (PickedRecords.isConstant(named)) {
            // As a term of the order, any constant does.
            byte[] site = new GroupKeyBuilder().text(listing.site()).toArray();
            return (key, _) -> key.encoded(site, 0, site.length);
        }
        if (named instanceof Column.Arrival) {
            IntToLongFunction value = named == Column.Arrival.LINE ? origins::line : origins::position;
            return (key, place) -> key.integer(value.applyAsLong(selection.records[place]));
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
