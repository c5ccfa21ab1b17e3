package skycube.lab.codecs;

import java.util.List;
import java.util.function.BiConsumer;
import skycube.cube.Buckets;
import skycube.cube.Cells;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.Key;
import skycube.cube.Partial;
import skycube.cube.Shape;
import skycube.lab.codecs.Script.Role;
import skycube.lab.traffic.Request;

/** One view of each sort that a codec meets. */
final class Roles {
    private static final List<Column.Type> TEXT = List.of(Column.Type.TEXT);
    private static final Shape ERRORS = new Shape(TEXT, List.of(Fold.COUNT, Fold.COUNT), 0);
    private static final Shape BYTES = new Shape(TEXT, List.of(Fold.COUNT, Fold.SUM), 0);
    private static final Shape LATENCY = new Shape(List.of(), List.of(Fold.COUNT), 1);

    private Roles() {}

    static List<Role> all() {
        var key = new Key();
        BiConsumer<Request, Partial> errors =
                (request, news) -> add(news.groups(), text(key, request.domain()), request.status() >= 500 ? 1 : 0);
        BiConsumer<Request, Partial> domains =
                (request, news) -> add(news.groups(), text(key, request.domain()), request.bytes());
        BiConsumer<Request, Partial> paths =
                (request, news) -> add(news.groups(), text(key, request.path()), request.bytes());
        return List.of(
                new Role("errors by domain", ERRORS, errors, 0, true),
                new Role("the same, bounded", ERRORS, errors, 1200, true),
                new Role("top domains by bytes", BYTES, domains, 230, false),
                new Role("top paths by bytes", BYTES, paths, 230, false),
                new Role("latency histogram", LATENCY, (request, news) -> latency(request, key, news), 0, true));
    }

    private static Key text(Key key, byte[] utf8) {
        return key.clear().text(utf8, 0, utf8.length);
    }

    private static void add(Cells cells, Key key, long second) {
        int row = cells.row(key);
        cells.merge(row, 0, 1);
        cells.merge(row, 1, second);
    }

    private static void latency(Request request, Key key, Partial news) {
        news.groups().merge(news.groups().row(key.clear()), 0, 1);
        Cells histogram = news.histograms().getFirst();
        histogram.merge(histogram.row(key.integer(Buckets.of(request.latencyMicros()))), 0, 1);
    }
}
