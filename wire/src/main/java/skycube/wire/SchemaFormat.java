package skycube.wire;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CoarseningRule;
import skycube.cube.Column;
import skycube.cube.Column.Field;
import skycube.cube.Column.Level;
import skycube.cube.Digest;
import skycube.cube.Schema;

/**
 * A schema as bytes, and as words for an operator.
 *
 * <pre>
 * table fields(name type flags)* levels(name field rule argument)*
 * </pre>
 */
public final class SchemaFormat {
    private static final int MEASURE = 1;
    private static final int OPTIONAL = 2;

    private SchemaFormat() {}

    public static byte[] encode(Schema schema) {
        var out = new ByteWriter();
        write(schema, out);
        return out.toArray();
    }

    public static Schema decode(byte[] bytes) {
        return read(new ByteReader(bytes));
    }

    /** Equal for two nodes if every column means the same to both for that site's records. */
    public static long digest(Schema schema, String site) {
        var out = new ByteWriter().text(site);
        write(schema, out);
        return Digest.of(out.toArray());
    }

    /** Lists the columns in their order, with each level's rule in the topology's own words. */
    public static String describe(Schema schema) {
        Stream<String> fields = schema.fields().stream()
                .map(field -> field.name()
                        + (field.isMeasure() ? " measure" : field.type() == Column.Type.TEXT ? " text" : " integer")
                        + (field.isOptional() ? " optional" : ""));
        Stream<String> levels = schema.levels().stream()
                .map(level -> level.name() + " = " + level.source().name() + " " + describe(level.rule()));
        return Stream.concat(fields, levels).collect(Collectors.joining(", ", schema.table() + "(", ")"));
    }

    /** One that has grown begins with an empty text, which is no table's name, and {@code added(name step isRolledUp)*}. */
    static void write(Schema schema, ByteWriter out) {
        if (!schema.added().isEmpty()) {
            out.text("").varint(schema.added().size());
            new TreeMap<>(schema.added())
                    .forEach(
                            (name, added) -> out.text(name).varint(added.step()).flag(added.isRolledUp()));
        }
        out.text(schema.table());
        out.list(
                schema.fields(),
                field -> out.text(field.name())
                        .varint(field.type().ordinal())
                        .varint((field.isMeasure() ? MEASURE : 0) | (field.isOptional() ? OPTIONAL : 0)));
        out.list(
                schema.levels(),
                level -> write(
                        level.rule(),
                        out.text(level.name()).varint(level.source().index())));
    }

    static Schema read(ByteReader in) {
        String first = in.text();
        var added = new TreeMap<String, Schema.Added>();
        for (int left = first.isEmpty() ? in.count() : 0; left > 0; left--) {
            added.put(in.text(), new Schema.Added(in.below(Integer.MAX_VALUE), in.flag()));
        }
        String table = first.isEmpty() ? in.text() : first;
        var fields = new ArrayList<Field>();
        for (int left = in.count(); left > 0; left--) {
            String name = in.text();
            Column.Type type = Column.Type.values()[in.below(Column.Type.values().length)];
            int flags = in.below((MEASURE | OPTIONAL) + 1);
            fields.add(new Field(name, type, fields.size(), (flags & MEASURE) != 0, (flags & OPTIONAL) != 0));
        }
        List<Level> levels = in.list(() -> new Level(in.text(), fields.get(in.below(fields.size())), readRule(in)));
        return new Schema(table, fields, levels, added);
    }

    private static String describe(CoarseningRule rule) {
        return switch (rule) {
            case CoarseningRule.AfterFirst(char separator) -> "after_first \"" + separator + "\"";
            case CoarseningRule.BeforeSecond(char separator) -> "before_second \"" + separator + "\"";
            case CoarseningRule.DivideBy(long divisor) -> "divide_by " + divisor;
        };
    }

    private static void write(CoarseningRule rule, ByteWriter out) {
        switch (rule) {
            case CoarseningRule.AfterFirst(char separator) -> out.varint(0).varint(separator);
            case CoarseningRule.BeforeSecond(char separator) -> out.varint(1).varint(separator);
            case CoarseningRule.DivideBy(long divisor) -> out.varint(2).varint(divisor);
        }
    }

    private static CoarseningRule readRule(ByteReader in) {
        return switch (in.below(3)) {
            case 0 -> new CoarseningRule.AfterFirst((char) in.below(128));
            case 1 -> new CoarseningRule.BeforeSecond((char) in.below(128));
            default -> new CoarseningRule.DivideBy(in.varint());
        };
    }
}
