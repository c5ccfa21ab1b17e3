package skycube.wire.codec;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.Series;
import skycube.cube.Shape;
import skycube.wire.Report;
import skycube.wire.codec.Fields.Field;

/** Codes which view a report is of, and its shape and series, which cross once. */
final class Views {
    /** What is remembered of a view. One that comes with another shape is another view. */
    static final class Known {
        final long id;
        final Shape shape;
        /** Never used again in the chain, unlike its place in the list. */
        final int number;

        List<Series> series = List.of();
        /** Equal for views with equal series, whose reports tend to name the same windows. */
        int calendar;

        final Regimes regimes = new Regimes();

        private int place;
        private int follower;

        private Known(long id, Shape shape, int number) {
            this.id = id;
            this.shape = shape;
            this.number = number;
        }
    }

    private record Signature(long id, Shape shape) {}

    /** A view weighs 32, and one more for each column, measure and series. At this weight, 4 MB, all are forgotten. */
    private static final int MAX_WEIGHT = 1 << 19;

    private static final int MAX_DISTRIBUTIONS = 1 << 16;
    private static final Series NO_SERIES = new Series(0, 0, 0);

    private final Fields fields;
    private final List<Known> known = new ArrayList<>();
    private final Map<Signature, Known> bySignature = new HashMap<>();
    private @Nullable Known previous;
    private long weight;
    private int numbers;
    private long lastFirst;

    Views(Fields fields) {
        this.fields = fields;
    }

    Known code(Report report) {
        if (weight > MAX_WEIGHT) {
            known.clear();
            bySignature.clear();
            previous = null;
            weight = 0;
        }
        Known wanted = bySignature.get(new Signature(report.view(), report.shape()));
        int place = place(wanted == null ? known.size() : wanted.place);
        Known view = place < known.size() ? known.get(place) : introduce(report);
        if (previous != null) {
            previous.follower = place;
        }
        previous = view;
        fields.enter(fields.coder(), view.number);
        if (!fields.flag(Field.SERIES_STAY, 0, view.series.equals(report.series()))) {
            changeSeries(view, report.series());
        }
        return view;
    }

    /** The view that followed the previous one last time, or else how many places further on it is. */
    private int place(int wanted) {
        int from = previous == null ? 0 : previous.place;
        if (previous != null && fields.flag(Field.VIEW_FOLLOWS, 0, wanted == previous.follower)) {
            return previous.follower;
        }
        int places = known.size() + 1;
        return (from + fields.below(Field.VIEW, 0, places, Math.floorMod(wanted - from, places))) % places;
    }

    private Known introduce(Report report) {
        Coder coder = fields.coder();
        fields.enter(coder, 0);
        var view = new Known(coder.bits(64, report.view()), shape(report.shape()), ++numbers);
        view.place = known.size();
        view.follower = view.place + 1;
        known.add(view);
        bySignature.put(new Signature(view.id, view.shape), view);
        weight += 32L + view.shape.keys().size() + view.shape.width();
        return view;
    }

    private Shape shape(Shape shape) {
        return new Shape(
                constants(0, shape.keys(), Column.Type.values()),
                constants(2, shape.folds(), Fold.values()),
                fields.below(Field.SHAPE, 4, MAX_DISTRIBUTIONS, shape.distributions()));
    }

    private <T extends Enum<T>> List<T> constants(int detail, List<T> items, T[] all) {
        return List.copyOf(fields.list(
                fields.number(Field.SHAPE, detail, items.size()),
                items,
                all[0],
                item -> all[fields.below(Field.SHAPE, detail + 1, all.length, item.ordinal())]));
    }

    private void changeSeries(Known view, List<Series> wanted) {
        weight -= 8L * view.series.size();
        view.calendar = 0;
        view.series =
                List.copyOf(fields.list(fields.number(Field.SERIES, 0, wanted.size()), wanted, NO_SERIES, series -> {
                    long length = fields.time(Field.SERIES, 0, series.length());
                    long slide = fields.time(Field.SERIES, length, series.slide());
                    lastFirst = fields.time(Field.SERIES, lastFirst, series.first());
                    view.calendar = Odds.of(Odds.of(view.calendar, length), slide);
                    return new Series(length, slide, lastFirst);
                }));
        weight += 8L * view.series.size();
    }
}
