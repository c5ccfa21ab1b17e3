package skycube.cube;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import skycube.cube.Column.Field;
import skycube.cube.Column.Level;
import skycube.cube.Column.Type;

/** The table's name and columns. Besides its fields, every record has its two {@link Column.Time}s. */
public record Schema(String table, List<Field> fields, List<Level> levels) {
    /** The default: a CDN's request log. */
    public static final Schema CDN = cdn();

    public Schema {
        fields = List.copyOf(fields);
        levels = List.copyOf(levels);
    }

    /** All columns but the times. */
    public List<Column> columns() {
        return Stream.of(fields, levels, List.of(Column.Location.values()))
                .<Column>flatMap(List::stream)
                .toList();
    }

    /** The times and then the other {@link #columns}. A declared column hides the time that has its name. */
    public List<Column> columnsWithTimes() {
        Stream<Column> times = Stream.of(Column.Time.BOOKED, Column.Time.EVENT);
        return Stream.concat(times.filter(time -> column(time.name()).isEmpty()), columns().stream())
                .toList();
    }

    public Optional<Column> column(String name) {
        return columns().stream().filter(column -> column.name().equals(name)).findFirst();
    }

    /** The first level declared above that column, or the column itself if it has none. */
    public Column coarser(Column column) {
        return levels.stream()
                .filter(level -> level.source().equals(column))
                .<Column>map(level -> level)
                .findFirst()
                .orElse(column);
    }

    private static Schema cdn() {
        var domain = new Field("domain", Type.TEXT, 0, false);
        var path = new Field("path", Type.TEXT, 1, false);
        var status = new Field("status", Type.INTEGER, 2, false);
        var bytes = new Field("bytes", Type.INTEGER, 3, true);
        var latency = new Field("latency_us", Type.INTEGER, 4, true);
        return new Schema(
                "requests",
                List.of(domain, path, status, bytes, latency),
                List.of(
                        new Level("parent_domain", domain, new Coarsening.AfterFirst('.')),
                        new Level("section", path, new Coarsening.BeforeSecond('/')),
                        new Level("status_class", status, new Coarsening.DivideBy(100))));
    }
}
