package skycube.cube.aggregate;

import java.util.List;
import java.util.Optional;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.KeyedTotals;
import skycube.cube.PartialTotals;
import skycube.cube.Span;
import skycube.cube.View;

/**
 * Settles what a view says about the booked time, for a span that lies within one step of each time key and on one side
 * of each limit. The view's totals for such a span are those of a view without time, with the step added to each key. So
 * a chart can be drawn from totals that were made without knowing of it.
 */
public final class ViewTimeSpecializer {
    private final View view;
    private final Span span;
    private final View timeless;

    private ViewTimeSpecializer(View view, Span span, View timeless) {
        this.view = view;
        this.span = span;
        this.timeless = timeless;
    }

    /** Whether the view groups by the booked time, or tests it. */
    public static boolean applies(View view) {
        return view.tests(Column.Time.BOOKED) || view.keys().stream().anyMatch(ViewTimeSpecializer::isBookedTime);
    }

    /** Empty if the view's records of the span can differ in a time key, or in a test of the time that still matters. */
    public static Optional<ViewTimeSpecializer> of(View view, Span span) {
        View timeless = ViewLocationSpecializer.settle(view, otherKeys(view), test -> settle(test, span));
        boolean isSettled = !timeless.tests(Column.Time.BOOKED)
                && view.keys().stream()
                        .filter(ViewTimeSpecializer::isBookedTime)
                        .allMatch(key -> isOneStep(key, span));
        return isSettled || timeless.filter().equals(Filter.none())
                ? Optional.of(new ViewTimeSpecializer(view, span, timeless))
                : Optional.empty();
    }

    /** The view with its time keys, but without the limits that the span lies wholly within or without. Its totals for the span are the same. */
    public static View withoutSettledLimits(View view, Span span) {
        return ViewLocationSpecializer.settle(view, view.keys(), test -> settle(test, span));
    }

    /** The view without time, for a span that passes all its tests of the time. */
    public static View withinAllLimits(View view) {
        return ViewLocationSpecializer.settle(
                view, otherKeys(view), test -> test.tests(Column.Time.BOOKED) ? Filter.all() : test);
    }

    /** It has the view's measures and distributions, in their order. */
    public View timeless() {
        return timeless;
    }

    /** Turns a chunk of the {@link #timeless} view into the view's own. A part that was not read stays empty. */
    public EncodedTotals addTimeKeys(EncodedTotals chunk) {
        if (timeless.keys().size() == view.keys().size()) {
            return chunk;
        }
        byte[] totals = chunk.totals().length == 0 ? chunk.totals() : totalsWithTimeKeys(chunk.totals());
        return new EncodedTotals(totals, EncodedTotals.withOtherKeys(chunk.values(), (_, key) -> withTimeKeys(key)));
    }

    private byte[] totalsWithTimeKeys(byte[] totals) {
        PartialTotals from = PartialTotals.empty(timeless.shape());
        EncodedTotals.addTotals(totals, from);
        PartialTotals to = PartialTotals.empty(view.shape());
        copy(from.groups(), to.groups());
        for (int distribution = 0; distribution < from.histograms().size(); distribution++) {
            copy(from.histograms().get(distribution), to.histograms().get(distribution));
        }
        return EncodedTotals.totalsOf(to);
    }

    private void copy(KeyedTotals from, KeyedTotals to) {
        for (int row = 0; row < from.size(); row++) {
            byte[] key = withTimeKeys(from.keys().get(row));
            int target = to.row(new GroupKeyBuilder().encoded(key, 0, key.length));
            for (int measure = 0; measure < to.width(); measure++) {
                to.merge(target, measure, from, row, measure);
            }
        }
    }

    /** What follows the group's columns, as a histogram's bucket does, stays at the end. */
    private byte[] withTimeKeys(byte[] key) {
        var result = new GroupKeyBuilder();
        int at = 0;
        for (Column column : view.keys()) {
            if (column instanceof Column.Time time && time.isBooked()) {
                result.integer(time.stepOf(span.start()));
            } else {
                int end = GroupKeyBuilder.skip(column.type(), key, at);
                result.encoded(key, at, end);
                at = end;
            }
        }
        return result.encoded(key, at, key.length).toArray();
    }

    private static Filter settle(Filter test, Span span) {
        if (!(test instanceof Filter.Between(var column, long low, long high) && isBookedTime(column))) {
            return test;
        }
        if (high < span.start() || low >= span.end()) {
            return Filter.none();
        }
        return low <= span.start() && high >= span.end() - 1 ? Filter.all() : test;
    }

    private static boolean isOneStep(Column key, Span span) {
        return key instanceof Column.Time time && time.stepOf(span.start()) == time.stepOf(span.end() - 1);
    }

    private static List<Column> otherKeys(View view) {
        return view.keys().stream().filter(key -> !isBookedTime(key)).toList();
    }

    private static boolean isBookedTime(Column column) {
        return column instanceof Column.Time time && time.isBooked();
    }
}
