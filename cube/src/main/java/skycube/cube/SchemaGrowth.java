package skycube.cube;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import skycube.cube.Column.Field;

/**
 * The one way in which a schema changes: it gains columns. No column ever changes its meaning, and an added field is optional and
 * comes after all earlier ones in a {@link Batch}. So whatever was stored or sent under an earlier schema holds under every later one.
 */
public final class SchemaGrowth {
    /** A schema does not grow beyond this many fields and levels, since every version of the fleet carries them all. */
    public static final int MAX_COLUMNS = 256;

    private SchemaGrowth() {}

    /**
     * The present schema with the columns that only the wanted one has.
     *
     * @param isRolledUp says of each added dimension, also of those that were added earlier, whether the roll-up is to keep it
     * @throws IllegalArgumentException with the cause, if the wanted schema asks for anything but additions
     */
    public static Schema grown(Schema present, Schema wanted, Predicate<Field> isRolledUp) {
        whyNotContained(present, wanted)
                .or(() -> whyNotAddable(present, wanted))
                .ifPresent(cause -> {
                    throw new IllegalArgumentException(cause);
                });
        int step = 1
                + present.added().values().stream()
                        .mapToInt(Schema.Added::step)
                        .max()
                        .orElse(0);
        var added = new HashMap<String, Schema.Added>();
        declared(wanted)
                .filter(column -> present.isAdded(column) || isNew(column, present))
                .forEach(column -> added.put(
                        column.name(),
                        new Schema.Added(
                                present.added().get(column.name()) instanceof Schema.Added earlier
                                        ? earlier.step()
                                        : step,
                                column instanceof Field field && !field.isMeasure() && isRolledUp.test(field))));
        return Schema.numbered(
                present.table(),
                Stream.concat(
                                present.fields().stream(),
                                wanted.fields().stream().filter(one -> isNew(one, present)))
                        .toList(),
                Stream.concat(
                                present.levels().stream(),
                                wanted.levels().stream().filter(one -> isNew(one, present)))
                        .toList(),
                added);
    }

    /** Whether the whole has every column of the part, with the same meaning. */
    public static boolean contains(Schema whole, Schema part) {
        return whyNotContained(part, whole).isEmpty();
    }

    /** Whether a site whose log began with that schema can be part of the cluster: it has the founding columns, and no unknown ones. */
    public static boolean fits(Schema first, Schema cluster) {
        return contains(first, cluster.founding()) && contains(cluster, first);
    }

    /** As {@link #fits}, for what the records hold. The rest can be put right without losing any. */
    public static boolean fieldsFit(Schema first, Schema cluster) {
        return fits(
                new Schema("", first.fields(), List.of()),
                new Schema("", cluster.fields(), List.of(), cluster.added()));
    }

    /**
     * The cluster's schema, with the indexes that its fields have in a log that began with the first one, which must {@linkplain #fits
     * fit}. Only a batch goes by indexes, so sites need not agree on them.
     */
    public static Schema arranged(Schema cluster, Schema first) {
        Comparator<Field> asInLog = Comparator.comparingInt(field ->
                first.column(field.name()).orElse(null) instanceof Field own ? own.index() : Integer.MAX_VALUE);
        return Schema.numbered(
                cluster.table(), cluster.fields().stream().sorted(asInLog).toList(), cluster.levels(), cluster.added());
    }

    private static Optional<String> whyNotContained(Schema part, Schema whole) {
        if (!part.table().equals(whole.table())) {
            return Optional.of("the table " + part.table() + " cannot be renamed to " + whole.table());
        }
        return declared(part)
                .flatMap(column -> differenceIn(column, part, whole).stream())
                .findFirst()
                .or(() -> otherOrder(part, whole));
    }

    /** An added field is optional whether or not it is declared so. */
    private static Optional<String> differenceIn(Column column, Schema part, Schema whole) {
        if (!(whole.column(column.name()).orElse(null) instanceof Column other)) {
            return Optional.of("the column " + column.name() + " is left out, but none can be removed or renamed");
        }
        boolean isAdded = part.isAdded(column) || whole.isAdded(other);
        return meaningOf(column, isAdded).equals(meaningOf(other, isAdded))
                ? Optional.empty()
                : Optional.of("%s is %s, and cannot become %s"
                        .formatted(column.name(), meaningOf(column, isAdded), meaningOf(other, isAdded)));
    }

    private static String meaningOf(Column column, boolean isAdded) {
        if (!(column instanceof Field field)) {
            return "the level " + column.canonical();
        }
        String kind = field.isMeasure()
                ? "a measure"
                : field.type() == Column.Type.TEXT ? "a text dimension" : "an integer dimension";
        return isAdded ? kind : kind + (field.isOptional() ? " that is optional" : " that is required");
    }

    private static Optional<String> otherOrder(Schema part, Schema whole) {
        List<String> founding = part.fields().stream()
                .filter(field -> !part.isAdded(field) && !whole.isAdded(field))
                .map(Field::name)
                .toList();
        return whole.fields().stream()
                        .map(Field::name)
                        .filter(founding::contains)
                        .toList()
                        .equals(founding)
                ? Optional.empty()
                : Optional.of("the fields " + String.join(", ", founding) + " must stay in that order");
    }

    private static Optional<String> whyNotAddable(Schema present, Schema wanted) {
        List<String> names = declared(wanted)
                .filter(column -> isNew(column, present))
                .map(Column::name)
                .toList();
        if (names.contains(Column.Time.EVENT.name())) {
            return Optional.of("event_ts is the name of a record's own time, which queries may use already");
        }
        return names.isEmpty() || declared(wanted).count() <= MAX_COLUMNS
                ? Optional.empty()
                : Optional.of("a schema can grow to " + MAX_COLUMNS + " dimensions, levels and measures");
    }

    private static boolean isNew(Column column, Schema present) {
        return present.column(column.name()).isEmpty();
    }

    private static Stream<Column> declared(Schema schema) {
        return Stream.concat(schema.fields().stream(), schema.levels().stream());
    }
}
