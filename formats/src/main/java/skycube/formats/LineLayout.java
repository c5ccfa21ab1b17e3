package skycube.formats;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Splits the lines of a log into named fields. */
interface LineLayout {
    /** The fields of one line. */
    interface Fields {
        /**
         * The field's text with the log's escapes undone, or null if the line has no such field.
         *
         * @throws BadValue if the line leaves it in doubt
         */
        @Nullable
        String get(String name);
    }

    /** Whether a line can have a field of that name. */
    boolean has(String name);

    /** See {@link LineFormat#headers}. */
    default List<String> headers() {
        return List.of();
    }

    /** Takes a line that the format skips. A header then names no column, but stays among the {@link #headers} for a mended format. */
    default void onSkipped(byte[] line) {}

    /** See {@link LineFormat#contradictsOwnNames}. */
    default boolean contradictsOwnNames() {
        return false;
    }

    /** See {@link LineFormat#fresh}. */
    default LineLayout fresh() {
        return this;
    }

    /** Gives the line's fields to the mapping, or says why it has none. */
    ParsedLine split(byte[] line, Function<Fields, ParsedLine> mapping);
}
