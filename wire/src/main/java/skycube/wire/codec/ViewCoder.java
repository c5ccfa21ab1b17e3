package skycube.wire.codec;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.cube.WindowSeries;
import skycube.wire.Report;
import skycube.wire.codec.FieldCoder.Field;

/** Codes which view a report is of, and its shape and series, which cross once. */
final class ViewCoder {
    /** What is remembered of a view. One that comes with another shape is another view. */
    static final class Known {
        final long id;
        final ViewShape shape;
        /** Never used again in the chain, unlike its place in the list. */
        final int number;

        List<WindowSeries> series = List.of();
        /** Equal for views with equal series, whose reports tend to name the same windows. */
        int calendar;

        /** Only an encoder comes to have them. */
        private @Nullable BlockKindChooser regimes;

        private int place;
        final boolean hasIntegerKey;
        boolean hadSteps;
        /** What its last {@link ReportOutline} was like. */
        int lastTraits;
        /** The position of its latest report. */
        long position;

        @Nullable
        TableCodingModel lastLane;

        long lastLaneSweeps;

        /** The position of the refresh before its latest. */
        private long earlierPosition;
        /** The places of the views that last came after a top-up of this one, and after a refresh. */
        private int afterTopUp;

        private int afterRefresh;

        private Known(long id, ViewShape shape, int number) {
            this.id = id;
            this.shape = shape;
            this.number = number;
            hasIntegerKey = shape.keys().contains(Column.Type.INTEGER);
        }

        BlockKindChooser regimes() {
            regimes = regimes == null ? new BlockKindChooser() : regimes;
            return regimes;
        }
    }

    private record Signature(long id, ViewShape shape) {}

    /** A view weighs 32, and one more for each column, measure and series. At this weight, 4 MB, all are forgotten. */
    private static final int MAX_WEIGHT = 1 << 19;

    private static final int MAX_DISTRIBUTIONS = 1 << 16;
    private static final int MAX_SHARED = 256;
    private static final WindowSeries NO_SERIES = new WindowSeries(0, 0, 0);

    /** A longer shape or list of series is not shared, which bounds the memory of those that are. */
    private static final int MAX_SHARED_ITEMS = 32;

    /** All sites' views have a few shapes and lists of series between them, which then stay in the processor's cache and compare at once. */
    private static final Map<ViewShape, ViewShape> SHAPES = new ConcurrentHashMap<>();

    private static final Map<List<WindowSeries>, List<WindowSeries>> SERIES_LISTS = new ConcurrentHashMap<>();

    private final FieldCoder fields;
    private final List<Known> known = new ArrayList<>();
    private final Map<Signature, Known> bySignature = new HashMap<>();
    private @Nullable Known previous;
    private boolean wasRefresh;
    /** Those of the latest position. */
    private final Int2ObjectOpenHashMap<SharedTrafficVolume> peers = new Int2ObjectOpenHashMap<>();

    private long position;
    private long weight;
    private int numbers;
    private long lastFirst;

    ViewCoder(FieldCoder fields) {
        this.fields = fields;
    }

    /** Codes the report's view, series and position. */
    Known code(Report report, boolean isFirstOfFrame) {
        if (weight > MAX_WEIGHT) {
            known.clear();
            bySignature.clear();
            previous = null;
            weight = 0;
        }
        Known wanted = fields.coder() instanceof RangeEncoder
                ? bySignature.get(new Signature(report.view(), report.shape()))
                : null;
        int place = place(wanted == null ? known.size() : wanted.place);
        Known view = place < known.size() ? known.get(place) : introduce(report);
        previous = view;
        if (!fields.flag(Field.SERIES_STAY, view.series.isEmpty() ? 1 : 0, view.series.equals(report.series()))) {
            changeSeries(view, report.series());
        }
        moveTo(view, position + fields.signed(Field.POSITION, isFirstOfFrame ? 0 : 1, report.position() - position));
        return view;
    }

    /** Blocks of one window cover the same records if their views were refreshed at the same two positions. */
    SharedTrafficVolume peersOf(Known view, Span window, long period) {
        if (peers.size() > MAX_SHARED) {
            peers.clear();
        }
        return peers.computeIfAbsent(
                HashedBitModel.of(
                        HashedBitModel.of(HashedBitModel.of(0, view.earlierPosition), window.length()), period),
                _ -> new SharedTrafficVolume());
    }

    private void moveTo(Known view, long next) {
        if (next != position) {
            peers.clear();
        }
        position = next;
        wasRefresh = next != view.position;
        view.earlierPosition = wasRefresh ? view.position : view.earlierPosition;
        view.position = next;
    }

    /** The view that followed the previous one last time, or else how many places further on it is. */
    private int place(int wanted) {
        if (previous == null) {
            return 0;
        }
        int usual = wasRefresh ? previous.afterRefresh : previous.afterTopUp;
        if (fields.flag(Field.VIEW_FOLLOWS, wasRefresh ? 1 : 0, wanted == usual)) {
            return usual;
        }
        int places = known.size() + 1;
        int place = (previous.place
                        + fields.below(
                                Field.VIEW, wasRefresh ? 1 : 0, places, Math.floorMod(wanted - previous.place, places)))
                % places;
        previous.afterRefresh = wasRefresh ? place : previous.afterRefresh;
        previous.afterTopUp = wasRefresh ? previous.afterTopUp : place;
        return place;
    }

    private static <T> T shared(Map<T, T> known, T value, int items) {
        if (known.size() > MAX_SHARED) {
            known.clear();
        }
        return items > MAX_SHARED_ITEMS ? value : known.computeIfAbsent(value, _ -> value);
    }

    private Known introduce(Report report) {
        RangeCoder coder = fields.coder();
        long id = coder.bits(64, report.view());
        ViewShape shape = shape(report.shape());
        var view = new Known(id, shared(SHAPES, shape, shape.keys().size() + shape.width()), ++numbers);
        view.place = known.size();
        view.afterRefresh = view.place + 1;
        view.afterTopUp = view.place + 1;
        known.add(view);
        if (coder instanceof RangeEncoder) {
            bySignature.put(new Signature(view.id, view.shape), view);
        }
        weight += 32L + view.shape.keys().size() + view.shape.width();
        return view;
    }

    private ViewShape shape(ViewShape shape) {
        return new ViewShape(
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

    private void changeSeries(Known view, List<WindowSeries> wanted) {
        weight -= 8L * view.series.size();
        view.calendar = 0;
        view.series =
                List.copyOf(fields.list(fields.number(Field.SERIES, 0, wanted.size()), wanted, NO_SERIES, series -> {
                    long length = fields.time(Field.SERIES, 0, series.length());
                    long slide = fields.time(Field.SERIES, length, series.slide());
                    lastFirst = fields.time(Field.SERIES, lastFirst, series.first());
                    view.calendar = HashedBitModel.of(HashedBitModel.of(view.calendar, length), slide);
                    return new WindowSeries(length, slide, lastFirst);
                }));
        view.series = shared(SERIES_LISTS, view.series, view.series.size());
        weight += 8L * view.series.size();
    }
}
