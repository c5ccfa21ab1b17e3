package skycube.cube;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.cube.Column.Field;
import skycube.cube.Column.Level;
import skycube.cube.Column.Type;

/**
 * The table's name and columns. Besides its fields, every record has its two {@link Column.Time}s.
 *
 * @param added by their names, the columns that the cluster was not founded with. See {@link SchemaGrowth}.
 */
public record Schema(String table, List<Field> fields, List<Level> levels, Map<String, Added> added) {
    /** The default: a CDN's request log. */
    public static final Schema CDN = cdn();

    /**
     * @param step it counts the changes that added columns, from 1
     * @param isRolledUp whether the column is a dimension that the long-term roll-up keeps
     */
    public record Added(int step, boolean isRolledUp) {}

    public Schema {
        fields = List.copyOf(fields);
        levels = List.copyOf(levels);
        added = Map.copyOf(added);
    }

    /** One that has not grown. */
    public Schema(String table, List<Field> fields, List<Level> levels) {
        this(table, fields, levels, Map.of());
    }

    public boolean isAdded(Column column) {
        return added.containsKey(column.name());
    }

    /** Whether that is an added dimension which the roll-up keeps. For the others, each site's {@link RollUpDimensions} decide. */
    public boolean isAddedToRollUp(Column column) {
        return added.get(column.name()) instanceof Added one && one.isRolledUp();
    }

    /** The schema that the cluster was founded with. It is the same at every node, whatever additions that has heard of. */
    public Schema founding() {
        return atStep(0);
    }

    /** Each schema that the cluster has had, from the founding one to this. */
    public Stream<Schema> steps() {
        int last = added.values().stream().mapToInt(Added::step).max().orElse(0);
        return Stream.concat(IntStream.range(0, last).mapToObj(this::atStep), Stream.of(this));
    }

    private Schema atStep(int step) {
        var addedByThen = new HashMap<>(added);
        addedByThen.values().removeIf(column -> column.step() > step);
        return numbered(
                table,
                fields.stream().filter(field -> stepOf(field) <= step).toList(),
                levels.stream().filter(level -> stepOf(level) <= step).toList(),
                addedByThen);
    }

    /** Gives the fields their indexes in that order, and each level the field of its source's name. */
    static Schema numbered(String table, List<Field> fields, List<Level> levels, Map<String, Added> added) {
        var byName = new LinkedHashMap<String, Field>();
        for (Field one : fields) {
            byName.put(
                    one.name(),
                    new Field(
                            one.name(),
                            one.type(),
                            byName.size(),
                            one.isMeasure(),
                            one.isOptional() || added.containsKey(one.name())));
        }
        List<Level> moved = levels.stream()
                .map(level -> new Level(
                        level.name(), requireNonNull(byName.get(level.source().name())), level.rule()))
                .toList();
        return new Schema(table, List.copyOf(byName.values()), moved, added);
    }

    /** All columns but the times. */
    public List<Column> columns() {
        var all = new ArrayList<Column>(fields);
        all.addAll(levels);
        Collections.addAll(all, Column.Location.values());
        return Collections.unmodifiableList(all);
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

    /**
     * The first level that was declared together with that column, or the column itself if it has none. A level that was added
     * later does not count, since totals on disk and on their way already go by this choice.
     */
    public Column coarser(Column column) {
        return levels.stream()
                .filter(level -> level.source().equals(column) && stepOf(level) == stepOf(column))
                .<Column>map(level -> level)
                .findFirst()
                .orElse(column);
    }

    private int stepOf(Column column) {
        return added.get(column.name()) instanceof Added one ? one.step() : 0;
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
                        new Level("parent_domain", domain, new CoarseningRule.AfterFirst('.')),
                        new Level("section", path, new CoarseningRule.BeforeSecond('/')),
                        new Level("status_class", status, new CoarseningRule.DivideBy(100))));
    }
}
