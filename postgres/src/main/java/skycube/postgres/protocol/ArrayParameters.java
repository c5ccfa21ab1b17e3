package skycube.postgres.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Turns a parameter that is an array of one dimension into a constant for each element. */
public final class ArrayParameters {
    /** One element of the text form, in quotes or bare, and what follows it. */
    private static final Pattern ELEMENT =
            Pattern.compile("(?s)\\G\\s*+(?:\"((?:[^\"\\\\]++|\\\\.)*+)\"\\s*+|([^\"\\\\{},]++))([,}])");

    private ArrayParameters() {}

    public static List<String> constants(byte @Nullable [] value, boolean isBinary) {
        if (value == null) {
            return List.of("NULL");
        }
        return isBinary
                ? ofBinary(new MessageFieldReader(value))
                : ofText(MessageFieldReader.utf8(value).strip());
    }

    /** It has the number of dimensions, a flag for nulls and the elements' type; each dimension's length and start; then the elements. */
    private static List<String> ofBinary(MessageFieldReader in) {
        int dimensions = in.int32();
        in.int32();
        int oid = in.int32();
        if (dimensions != 0 && dimensions != 1) {
            throw malformed();
        }
        long count = dimensions == 0 ? 0 : in.int64() >> Integer.SIZE;
        var constants = new ArrayList<String>();
        while (constants.size() < count) {
            constants.add(ParameterDecoder.constant(in.value(), oid, true));
        }
        return in.whole(constants);
    }

    private static List<String> ofText(String text) {
        var constants = new ArrayList<String>();
        if (text.equals("{}")) {
            return constants;
        }
        Matcher element = ELEMENT.matcher(text.startsWith("{") ? text.substring(1) : "");
        while (element.find()) {
            String value = element.group(1) != null
                    ? element.group(1).replaceAll("(?s)\\\\(.)", "$1")
                    : element.group(2).strip();
            boolean isNull = element.group(1) == null && value.equalsIgnoreCase("null");
            constants.add(ParameterDecoder.constant(isNull ? null : value.getBytes(UTF_8), 0, false));
            if (element.group(3).equals("}")) {
                if (element.end() == text.length() - 1) {
                    return constants;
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
