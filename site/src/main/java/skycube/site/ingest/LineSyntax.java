package skycube.site.ingest;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.BatchBuilder;
import skycube.cube.Column;
import skycube.cube.Schema;
import skycube.formats.FormatResolver;
import skycube.formats.FormatWithDefaults;
import skycube.formats.JsonGrammar;
import skycube.formats.LineFormat;
import skycube.formats.ParsedLine;
import skycube.site.SiteTime;

/**
 * How the lines of a body spell their records.
 *
 * @param isLoose whether values may be spelled as logs have them, which {@link LenientValueParser} describes
 * @param mapping makes a record of each line, or is null if the lines are records already
 */
public record LineSyntax(boolean isLoose, @Nullable LineFormat mapping) {
    public static final LineSyntax STRICT = new LineSyntax(false, null);
    public static final LineSyntax LOOSE = new LineSyntax(true, null);

    /** Compiling a format costs as much as reading a thousand lines, and a site's senders use few formats. */
    private static final Map<List<String>, LineFormat> COMPILED = new ConcurrentHashMap<>();

    private static final int MAX_COMPILED = 64;

    /** Reads the lines that {@link FastLineParser} does not. */
    interface CarefulReader {
        /** Adds the line's record, if it has one, and returns nothing, or returns its first flaw. */
        Optional<String> read(byte[] bytes, int from, int to, SiteTime now, BatchBuilder into) throws BodyException;
    }

    /**
     * @param format {@code json} for members that are named after their columns, or a stock format
     * @param changes lines of a format file that replace the format's own
     * @throws IllegalArgumentException if either is wrong
     */
    public static LineSyntax of(String format, String changes, Schema schema) {
        if (format.equals("json") && changes.isBlank()) {
            return LOOSE;
        }
        var key =
                List.of(format.equals("json") ? ownNames(schema) : "like = " + format.replaceAll("\\R", " "), changes);
        if (COMPILED.size() >= MAX_COMPILED) {
            COMPILED.clear();
        }
        return new LineSyntax(
                true,
                COMPILED.computeIfAbsent(key, _ -> FormatResolver.forRequest(key.getFirst(), changes))
                        .fresh());
    }

    /** For lines that {@link OtlpLogsConverter} has written. */
    LineSyntax withResources() {
        return mapping == null ? this : new LineSyntax(isLoose, new FormatWithDefaults(mapping));
    }

    CarefulReader carefulReader(Schema schema, FastLineParser fast) {
        var records = new ReferenceLineParser(schema, isLoose);
        if (!(mapping instanceof LineFormat format)) {
            return records;
        }
        return (bytes, from, to, now, into) -> switch (format.parse(Arrays.copyOfRange(bytes, from, to))) {
            case ParsedLine.Request(byte[] json) ->
                fast.read(JsonGrammar.padded(json), 0, now, into) >= 0
                        ? Optional.empty()
                        : records.read(json, 0, json.length, now, into);
            case ParsedLine.Misfit misfit -> Optional.of(misfit.reason());
            case ParsedLine.NoRequest _ -> Optional.empty();
        };
    }

    /** The members of a line that a record is made from. */
    Set<String> members(Schema schema) {
        return mapping != null
                ? mapping.fields()
                : Stream.concat(
                                LenientValueParser.TIME_MEMBERS.stream(),
                                schema.fields().stream().map(Column::name))
                        .collect(Collectors.toSet());
    }

    /** The format in which each column comes from the member of its own name. */
    private static String ownNames(Schema schema) {
        var text = new StringBuilder(
                "layout = json\nts = time " + String.join(" | time ", LenientValueParser.TIME_MEMBERS));
        for (Column.Field field : schema.fields()) {
            String unit = field.type() == Column.Type.TEXT ? "text" : "number";
            text.append("\ncolumn %1$s = %2$s %1$s".formatted(field.name(), unit))
                    .append(field.isOptional() ? " | default null" : "");
        }
        return text.toString();
    }
}
