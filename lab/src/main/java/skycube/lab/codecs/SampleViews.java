package skycube.lab.codecs;

import java.util.List;
import java.util.function.BiConsumer;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.HistogramBuckets;
import skycube.cube.KeyedTotals;
import skycube.cube.PartialTotals;
import skycube.cube.ViewShape;
import skycube.lab.codecs.FrameGenerator.Role;
import skycube.lab.traffic.Request;

/** One view of each sort that a codec meets. */
final class SampleViews {
    private static final List<Column.Type> TEXT = List.of(Column.Type.TEXT);
    private static final ViewShape ERRORS = new ViewShape(TEXT, List.of(Fold.COUNT, Fold.COUNT), 0);
    private static final ViewShape BYTES = new ViewShape(TEXT, List.of(Fold.COUNT, Fold.SUM), 0);
    private static final ViewShape LATENCY = new ViewShape(List.of(), List.of(Fold.COUNT), 1);

    private SampleViews() {}

    static List<Role> all() {
        var key = new GroupKeyBuilder();
        BiConsumer<Request, PartialTotals> errors =
                (request, news) -> add(news.groups(), text(key, request.domain()), request.status() >= 500 ? 1 : 0);
        BiConsumer<Request, PartialTotals> domains =
                (request, news) -> add(news.groups(), text(key, request.domain()), request.bytes());
        BiConsumer<Request, PartialTotals> paths =
                (request, news) -> add(news.groups(), text(key, request.path()), request.bytes());
        return List.of(
                new Role("errors by domain", ERRORS, errors, 0, true),
                new Role("the same, bounded", ERRORS, errors, 1200, true),
                new Role("top domains by bytes", BYTES, domains, 230, false),
                new Role("top paths by bytes", BYTES, paths, 230, false),
                new Role("latency histogram", LATENCY, (request, news) -> latency(request, key, news), 0, true));
    }

    private static GroupKeyBuilder text(GroupKeyBuilder key, byte[] utf8) {
        return key.clear().text(utf8, 0, utf8.length);
    }

    private static void add(KeyedTotals cells, GroupKeyBuilder key, long second) {
        int row = cells.row(key);
        cells.merge(row, 0, 1);
        cells.merge(row, 1, second);
    }

    private static void latency(Request request, GroupKeyBuilder key, PartialTotals news) {
        news.groups().merge(news.groups().row(key.clear()), 0, 1);
        KeyedTotals histogram = news.histograms().getFirst();
        histogram.merge(histogram.row(key.integer(HistogramBuckets.of(request.latencyMicros()))), 0, 1);
    }
}
