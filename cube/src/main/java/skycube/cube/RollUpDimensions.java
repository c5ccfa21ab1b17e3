package skycube.cube;

import java.util.List;
import java.util.function.Predicate;
import skycube.cube.Column.Field;

/**
 * Which dimensions the long-term roll-up keeps. The values of the others end with their records. Each set has a bit for
 * each field, by its index, and the highest bit stands for all later fields too.
 *
 * @param leftOutBits the dimensions that new files lack, and that no file is asked for
 * @param erasedBits those of them that are also taken out of older files, which cannot be undone
 */
public record RollUpDimensions(long leftOutBits, long erasedBits) {
    public static final RollUpDimensions ALL = new RollUpDimensions(0, 0);

    private static final int HIGHEST_BIT = 62;

    /** @throws IllegalArgumentException if one dimension that shares the highest bit is kept and another is not */
    public static RollUpDimensions of(Schema schema, Predicate<Field> isKept, Predicate<Field> isErased) {
        List<Field> all = ALL.keptIn(schema);
        var chosen = new RollUpDimensions(bitsOf(all, isKept.negate()), bitsOf(all, isErased));
        if (!chosen.keptIn(schema).equals(all.stream().filter(isKept).toList())) {
            throw new IllegalArgumentException(
                    "the dimensions after the first " + HIGHEST_BIT + " must all be in the roll-up, or all out of it");
        }
        return chosen;
    }

    public List<Field> keptIn(Schema schema) {
        return dimensionsBut(leftOutBits, schema);
    }

    /** The dimensions that an older file may go on holding. */
    public List<Field> sparedIn(Schema schema) {
        return dimensionsBut(leftOutBits & erasedBits, schema);
    }

    private static List<Field> dimensionsBut(long bits, Schema schema) {
        return schema.fields().stream()
                .filter(field -> !field.isMeasure() && (bits & bitOf(field)) == 0)
                .toList();
    }

    private static long bitsOf(List<Field> fields, Predicate<Field> isIncluded) {
        return fields.stream()
                .filter(isIncluded)
                .mapToLong(RollUpDimensions::bitOf)
                .reduce(0, (some, more) -> some | more);
    }

    private static long bitOf(Field field) {
        return 1L << Math.min(field.index(), HIGHEST_BIT);
    }
}
