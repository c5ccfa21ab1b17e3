package skycube.cube;

import java.util.List;
import java.util.stream.Stream;
import skycube.cube.RecordListingSpec.ByColumn;

/**
 * A view without expressions or formulas as bytes, for another node of the same site. A column goes by its name. The view's id comes first, so a
 * node whose schema gives a name another meaning refuses the view.
 *
 * <pre>
 * view     id:8 filter column* (fold hasColumn column? filter)* (column filter)* isListing (limit site (column isDescending)*)?
 * column   0 name | 1 isBooked step offset | 2 arrival
 * filter   0 filter* | 1 filter* | 2 filter | 3 column low high | 4 column text* | 5 column text orEqual | 6 column pattern
 * </pre>
 */
public final class ViewCodec {
    private ViewCodec() {}

    public static boolean canWrite(View view) {
        return view.scalars().findAny().isEmpty() && !view.hasFormulas();
    }

    public static void write(View view, ByteWriter out) {
        write(view.filter(), out.fixed(view.id()));
        out.list(view.keys(), key -> write(key, out));
        out.list(view.measures(), measure -> {
            out.oneByte(measure.fold().ordinal()).flag(measure.column() != null);
            Stream.ofNullable(measure.column()).forEach(column -> write(column, out));
            write(measure.filter(), out);
        });
        out.list(view.distributions(), values -> write(values.filter(), write(values.column(), out)));
        out.flag(view.listsRecords());
        if (view.listing() instanceof RecordListingSpec listing) {
            out.varint(listing.limit())
                    .text(listing.site())
                    .list(
                            listing.order(),
                            sort -> write(((ByColumn) sort).column(), out).flag(sort.descending()));
        }
    }

    /** @throws CorruptException also if the schema lacks one of its columns */
    public static View read(Schema schema, ByteReader in) {
        long id = in.fixed();
        var view = new View(
                filter(schema, in),
                in.list(() -> column(schema, in)),
                in.list(() -> new View.Measure(
                        Fold.values()[in.below(Fold.values().length)],
                        in.flag() ? column(schema, in) : null,
                        filter(schema, in))),
                in.list(() -> new View.Distribution(column(schema, in), filter(schema, in))),
                in.flag() ? listing(schema, in) : null);
        if (view.id() != id) {
            throw new CorruptException("a view means something else under this node's schema");
        }
        return view;
    }

    private static RecordListingSpec listing(Schema schema, ByteReader in) {
        int limit = in.below(RecordListingSpec.MAX_LIMIT + 1);
        String site = in.text();
        return new RecordListingSpec(
                limit, List.of(), in.list(() -> new ByColumn(column(schema, in), in.flag())), site);
    }

    private static ByteWriter write(Column column, ByteWriter out) {
        return switch (column) {
            case Column.Field _, Column.Level _, Column.Location _ ->
                out.oneByte(0).text(column.name());
            case Column.Time(boolean isBooked, long step, long offset) ->
                out.oneByte(1).flag(isBooked).varint(step).varint(offset);
            case Column.Arrival arrival -> out.oneByte(2).oneByte(arrival.ordinal());
            case Column.Computed _, Column.SortKey _, Column.Derived _ ->
                throw new IllegalArgumentException(column.name() + " is an expression");
        };
    }

    private static Column column(Schema schema, ByteReader in) {
        return switch (in.below(3)) {
            case 0 ->
                schema.column(in.text())
                        .orElseThrow(() -> new CorruptException("this node's schema lacks a view's column"));
            case 1 -> new Column.Time(in.flag(), in.varint(), in.varint());
            default -> Column.Arrival.values()[in.below(Column.Arrival.values().length)];
        };
    }

    private static ByteWriter write(Filter filter, ByteWriter out) {
        return switch (filter) {
            case Filter.And(var terms) -> out.oneByte(0).list(terms, term -> write(term, out));
            case Filter.Or(var terms) -> out.oneByte(1).list(terms, term -> write(term, out));
            case Filter.Not(var term) -> write(term, out.oneByte(2));
            case Filter.Between(var column, long low, long high) ->
                write(column, out.oneByte(3)).fixed(low).fixed(high);
            case Filter.In(var column, var values) ->
                write(column, out.oneByte(4)).list(values, out::text);
            case Filter.Before(var column, var limit, boolean orEqual) ->
                write(column, out.oneByte(5)).text(limit).flag(orEqual);
            case Filter.Like(var column, var pattern) ->
                write(column, out.oneByte(6)).text(pattern);
        };
    }

    private static Filter filter(Schema schema, ByteReader in) {
        return switch (in.below(7)) {
            case 0 -> new Filter.And(in.list(() -> filter(schema, in)));
            case 1 -> new Filter.Or(in.list(() -> filter(schema, in)));
            case 2 -> new Filter.Not(filter(schema, in));
            case 3 -> new Filter.Between(column(schema, in), in.fixed(), in.fixed());
            case 4 -> new Filter.In(column(schema, in), in.list(in::text));
            case 5 -> new Filter.Before(column(schema, in), in.text(), in.flag());
            default -> new Filter.Like(column(schema, in), in.text());
        };
    }
}
