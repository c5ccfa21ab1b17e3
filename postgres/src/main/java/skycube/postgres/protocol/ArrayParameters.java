package skycube.postgres.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the elements of a parameter that is an array of one dimension. */
public final class ArrayParameters {
    /** One element of the text form, in quotes or bare, and what follows it. */
    private static final Pattern ELEMENT =
            Pattern.compile("(?s)\\G\\s*+(?:\"((?:[^\"\\\\]++|\\\\.)*+)\"\\s*+|([^\"\\\\{},]++))([,}])");

    /** By the oid of their array. The elements of any other are read as texts. */
    private static final Map<Integer, PgType> ELEMENT_TYPES = Map.ofEntries(
            Map.entry(1000, PgType.BOOL),
            Map.entry(1005, PgType.INT2),
            Map.entry(1007, PgType.INT4),
            Map.entry(1016, PgType.INT8),
            Map.entry(1021, PgType.FLOAT4),
            Map.entry(1022, PgType.FLOAT8),
            Map.entry(1115, PgType.TIMESTAMP),
            Map.entry(1182, PgType.DATE),
            Map.entry(1185, PgType.TIMESTAMPTZ),
            Map.entry(1187, PgType.INTERVAL),
            Map.entry(1231, PgType.NUMERIC));

    private ArrayParameters() {}

    /**
     * It is empty for an array that is null.
     *
     * @param oid the array's, or 0 if the client left the type open
     */
    public static Optional<List<Parameter>> elements(byte @Nullable [] value, int oid, boolean isBinary) {
        return Optional.ofNullable(value)
                .map(bytes -> isBinary
                        ? ofBinary(new MessageFieldReader(bytes))
                        : ofText(
                                MessageFieldReader.utf8(bytes).strip(),
                                ELEMENT_TYPES.getOrDefault(oid, PgType.UNKNOWN)));
    }

    /** It has the number of dimensions, a flag for nulls and the elements' type; each dimension's length and start; then the elements. */
    private static List<Parameter> ofBinary(MessageFieldReader in) {
        int dimensions = in.int32();
        in.int32();
        int oid = in.int32();
        if (dimensions != 0 && dimensions != 1) {
            throw malformed();
        }
        long count = dimensions == 0 ? 0 : in.int64() >> Integer.SIZE;
        var elements = new ArrayList<Parameter>();
        while (elements.size() < count) {
            elements.add(ParameterDecoder.decode(in.value(), oid, true));
        }
        return in.whole(elements);
    }

    private static List<Parameter> ofText(String text, PgType type) {
        var elements = new ArrayList<Parameter>();
        if (text.matches("\\{\\s*+}")) {
            return elements;
        }
        Matcher element = ELEMENT.matcher(text.startsWith("{") ? text.substring(1) : "");
        while (element.find()) {
            String value = element.group(1) != null
                    ? element.group(1).replaceAll("(?s)\\\\(.)", "$1")
                    : element.group(2).strip();
            boolean isNull = element.group(1) == null && value.equalsIgnoreCase("null");
            elements.add(new Parameter(isNull ? null : value, type));
            if (element.group(3).equals("}")) {
                if (element.end() == text.length() - 1) {
                    return elements;
                }
                break;
            }
        }
        throw malformed();
    }

    private static PostgresError malformed() {
        return SqlState.INVALID_PARAMETER_VALUE.error("expected an array of one dimension, such as {200,404}");
    }
}
