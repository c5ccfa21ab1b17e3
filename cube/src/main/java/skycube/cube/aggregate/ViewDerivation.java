package skycube.cube.aggregate;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.cube.Batch;
import skycube.cube.BatchBuilder;
import skycube.cube.Column;
import skycube.cube.Column.Field;
import skycube.cube.Filter;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.KeyedTotals;
import skycube.cube.PartialTotals;
import skycube.cube.PositionedBatch;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.View.Measure;
import skycube.cube.ViewShape;

/**
 * Computes a view from the totals of a finer one. The finer view's cells are taken for records, with its keys and its
 * measures as their fields, and go through the same {@link Aggregator} as any others.
 */
public final class ViewDerivation {
    private static final int LOW_BITS = 62;
    /** A field with this index is null in every record. */
    private static final int IN_NO_BATCH = Integer.MAX_VALUE;

    private final View source;
    private final ViewShape shape;
    private final Schema cellSchema;
    private final View overCells;

    /**
     * @param source a view of all records
     * @param wanted bound by {@link ViewLocationSpecializer}
     */
    public static Optional<ViewDerivation> of(View source, View wanted) {
        return of(source, wanted, List.of());
    }

    /** @param nullFields those that are null in all of the source's records, so that it need not hold them */
    public static Optional<ViewDerivation> of(View source, View wanted, List<Field> nullFields) {
        List<Column> known = Stream.<Column>concat(source.keys().stream(), nullFields.stream())
                .toList();
        boolean possible = wanted.distributions().isEmpty()
                && wanted.measures().stream()
                        .allMatch(measure -> source.measures().contains(unfiltered(measure))
                                || (measure.column() instanceof Field field && nullFields.contains(field)))
                && Stream.of(
                                wanted.keys().stream(),
                                wanted.filter().columns(),
                                wanted.measures().stream()
                                        .map(measure -> NullTestCount.of(measure, source)
                                                .map(NullTestCount::otherTests)
                                                .orElse(measure.filter()))
                                        .flatMap(Filter::columns))
                        .flatMap(columns -> columns)
                        .allMatch(column -> known.contains(column)
                                || (column instanceof Column.Level level && known.contains(level.source())));
        return possible ? Optional.of(new ViewDerivation(source, wanted)) : Optional.empty();
    }

    private ViewDerivation(View source, View wanted) {
        this.source = source;
        this.shape = wanted.shape();
        this.cellSchema =
                new Schema("cells", source.keys().stream().map(this::keyField).toList(), List.of());
        this.overCells = new View(
                translate(wanted.filter()),
                wanted.keys().stream().map(this::translate).toList(),
                Stream.concat(
                                Stream.of(Measure.RECORDS),
                                wanted.measures().stream().map(this::translate))
                        .toList(),
                List.of());
    }

    /** The wanted view's chunk for the records that a chunk of the source is about. */
    public EncodedTotals apply(EncodedTotals chunk) {
        PartialTotals cells = PartialTotals.empty(source.shape());
        EncodedTotals.addTotals(chunk.totals(), cells);
        PartialTotals derived = PartialTotals.empty(shape);
        copyWithoutCountOfCells(total(cells.groups(), false), derived.groups());
        if (cells.groups().hasLargeSums()) {
            addHighParts(total(cells.groups(), true), derived.groups());
        }
        return EncodedTotals.of(derived, List.of());
    }

    /** A record's field is a long, so the high parts of large sums are totalled in a pass of their own. */
    private KeyedTotals total(KeyedTotals cells, boolean highParts) {
        var aggregator = new Aggregator(List.of(overCells), Span.SLICE_MILLIS);
        aggregator.add(new PositionedBatch(0, 0, asRecords(cells, highParts)), Aggregator.ALL_TIME);
        for (Aggregator.Tallies tallies : aggregator.drain()) {
            if (tallies.byView()[0] instanceof SliceAccumulator accumulator) {
                return accumulator.partial().groups();
            }
        }
        return new KeyedTotals(overCells.shape().folds());
    }

    private static long partOf(KeyedTotals cells, int row, int measure, boolean high) {
        if (!cells.hasLargeSums() || !cells.isLargeSum(row, measure)) {
            return high ? 0 : cells.get(row, measure);
        }
        BigInteger sum = cells.sum(row, measure);
        return high ? sum.shiftRight(LOW_BITS).longValueExact() : sum.longValue() & ((1L << LOW_BITS) - 1);
    }

    private static void copyWithoutCountOfCells(KeyedTotals from, KeyedTotals to) {
        for (int row = 0; row < from.size(); row++) {
            int target = to.row(from.keys(), row);
            for (int measure = 0; measure < to.width(); measure++) {
                to.merge(target, measure, from, row, measure + 1);
            }
        }
    }

    private void addHighParts(KeyedTotals from, KeyedTotals to) {
        for (int row = 0; row < from.size(); row++) {
            int target = to.row(from.keys(), row);
            for (int measure = 0; measure < to.width(); measure++) {
                if (shape.folds().get(measure) == Fold.SUM) {
                    to.addToSum(target, measure, from.sum(row, measure + 1).shiftLeft(LOW_BITS));
                }
            }
        }
    }

    private Batch asRecords(KeyedTotals cells, boolean highParts) {
        var builder = new BatchBuilder(cellSchema);
        for (int row = 0; row < cells.size(); row++) {
            byte[] key = cells.keys().get(row);
            int at = 0;
            for (Field field : cellSchema.fields()) {
                builder.value(field, GroupKeyBuilder.valueAt(field.type(), key, at));
                at = GroupKeyBuilder.skip(field.type(), key, at);
            }
            builder.end(0);
        }
        // Totals may exceed what a builder admits for a record.
        Batch keys = builder.build();
        var columns = new ArrayList<>(keys.columns());
        IntStream.range(0, cells.width())
                .mapToObj(measure ->
                        IntStream.range(0, cells.size()).mapToLong(row -> partOf(cells, row, measure, highParts)))
                .forEach(totals -> columns.add(new Batch.Integers(totals.toArray())));
        // After the totals, each measure has a column for the records that it does not count as null.
        for (int measure = 0; measure < cells.width(); measure++) {
            long[] values = new long[cells.size()];
            if (source.measures().get(measure).fold() == Fold.NULLS && !highParts) {
                int nulls = measure;
                Arrays.setAll(values, row -> cells.get(row, 0) - cells.get(row, nulls));
            }
            columns.add(new Batch.Integers(values));
        }
        return new Batch(keys.size(), keys.times(), columns);
    }

    private Field keyField(Column key) {
        int index = source.keys().indexOf(key);
        return new Field(key.name(), key.type(), index < 0 ? IN_NO_BATCH : index, false, key.canBeNull());
    }

    private Column translate(Column column) {
        return column instanceof Column.Level level && !source.keys().contains(level)
                ? new Column.Level(level.name(), keyField(level.source()), level.rule())
                : keyField(column);
    }

    private Measure translate(Measure measure) {
        if (NullTestCount.of(measure, source).orElse(null) instanceof NullTestCount count) {
            int total =
                    count.nulls() + (count.countsNulls() ? 0 : source.measures().size());
            return overTotal(total, Fold.SUM, count.otherTests());
        }
        int held = source.measures().indexOf(unfiltered(measure));
        if (held < 0 && measure.fold() != Fold.NULLS) {
            return new Measure(measure.fold(), keyField(requireNonNull(measure.column())), translate(measure.filter()));
        }
        // A field that is always null has as many nulls as the first measure counts records.
        return overTotal(Math.max(held, 0), measure.fold().isAdditive() ? Fold.SUM : measure.fold(), measure.filter());
    }

    private Measure overTotal(int total, Fold fold, Filter filter) {
        return new Measure(
                fold, new Field("total", Column.Type.INTEGER, source.keys().size() + total, true), translate(filter));
    }

    private Filter translate(Filter filter) {
        return switch (filter) {
            case Filter.And(var terms) ->
                new Filter.And(terms.stream().map(this::translate).toList());
            case Filter.Or(var terms) ->
                new Filter.Or(terms.stream().map(this::translate).toList());
            case Filter.Not(var term) -> new Filter.Not(translate(term));
            case Filter.Between(var column, long low, long high) -> new Filter.Between(translate(column), low, high);
            case Filter.In(var column, var values) -> new Filter.In(translate(column), values);
            case Filter.Before(var column, var limit, boolean orEqual) ->
                new Filter.Before(translate(column), limit, orEqual);
            case Filter.Like(var column, var pattern) -> new Filter.Like(translate(column), pattern);
        };
    }

    private static Measure unfiltered(Measure measure) {
        return new Measure(measure.fold(), measure.column(), Filter.all());
    }
}
