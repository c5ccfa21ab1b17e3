package skycube.app.topology;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import skycube.cube.CoarseningRule;
import skycube.cube.Column;
import skycube.cube.Schema;

/** Reads a topology's {@code schema}. Fields are numbered as they are declared: dimensions, then measures. */
public final class SchemaReader {
    private final Set<String> taken = new HashSet<>(List.of("ts", "site", "region", "position", "booked"));
    private final List<Column.Field> fields = new ArrayList<>();
    private final List<Column.Level> levels = new ArrayList<>();

    private SchemaReader() {}

    public static Schema read(ConfigValueReader schema) {
        schema.allowing("table", "dimensions", "measures");
        var reader = new SchemaReader();
        schema.get("dimensions").items().forEach(reader::dimension);
        schema.get("measures").items().forEach(reader::measure);
        schema.require(!reader.fields.isEmpty(), "expected at least one dimension or measure");
        return new Schema(schema.get("table").as(SchemaReader::identifier, "requests"), reader.fields, reader.levels);
    }

    /** Call it after {@link #read}, which checks the names. */
    public static RollUpDimensionFlags rollUpMarks(ConfigValueReader schema) {
        return new RollUpDimensionFlags(schema.get("dimensions").items().stream()
                .filter(dimension -> dimension.get("rollup").isPresent())
                .collect(Collectors.toMap(
                        dimension -> dimension.get("name").text(),
                        dimension -> dimension.get("rollup").flag(false))));
    }

    private void dimension(ConfigValueReader dimension) {
        dimension.allowing("name", "type", "levels", "rollup", "optional");
        var type = dimension.get("type").as(SchemaReader::type, Column.Type.TEXT);
        var field = field(
                dimension.get("name"), type, false, dimension.get("optional").flag(false));
        for (ConfigValueReader level : dimension.get("levels").items()) {
            var rule = type == Column.Type.TEXT ? textRule(level) : integerRule(level);
            levels.add(new Column.Level(newName(level.get("name")), field, rule));
        }
    }

    private void measure(ConfigValueReader measure) {
        if (measure.hasKeys()) {
            field(
                    measure.allowing("name", "optional").get("name"),
                    Column.Type.INTEGER,
                    true,
                    measure.get("optional").flag(false));
        } else {
            field(measure, Column.Type.INTEGER, true, false);
        }
    }

    private Column.Field field(ConfigValueReader name, Column.Type type, boolean isMeasure, boolean isOptional) {
        fields.add(new Column.Field(newName(name), type, fields.size(), isMeasure, isOptional));
        return fields.getLast();
    }

    private static CoarseningRule textRule(ConfigValueReader level) {
        ConfigValueReader afterFirst =
                level.allowing("name", "after_first", "before_second").get("after_first");
        ConfigValueReader beforeSecond = level.get("before_second");
        level.require(
                afterFirst.isPresent() != beforeSecond.isPresent(), "expected either after_first or before_second");
        return afterFirst.isPresent()
                ? new CoarseningRule.AfterFirst(separator(afterFirst))
                : new CoarseningRule.BeforeSecond(separator(beforeSecond));
    }

    private static CoarseningRule integerRule(ConfigValueReader level) {
        ConfigValueReader divisor = level.allowing("name", "divide_by").get("divide_by");
        divisor.require(divisor.text().matches("[1-9]\\d{0,12}"), "expected a whole number above 0");
        return new CoarseningRule.DivideBy(Long.parseLong(divisor.text()));
    }

    private static char separator(ConfigValueReader setting) {
        setting.require(setting.text().matches("[ -~]"), "expected one ASCII character");
        return setting.text().charAt(0);
    }

    private String newName(ConfigValueReader setting) {
        String name = setting.as(SchemaReader::identifier);
        setting.require(taken.add(name), "\"" + name + "\" is reserved or already declared");
        return name;
    }

    private static String identifier(String text) {
        if (!text.matches("[a-z][a-z0-9_]{0,62}")) {
            throw new IllegalArgumentException("expected lower-case letters, digits and '_', found \"" + text + "\"");
        }
        return text;
    }

    private static Column.Type type(String text) {
        return switch (text) {
            case "text" -> Column.Type.TEXT;
            case "integer" -> Column.Type.INTEGER;
            default -> throw new IllegalArgumentException("expected text or integer, found \"" + text + "\"");
        };
    }
}
