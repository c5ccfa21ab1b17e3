package skycube.formats;

import java.util.Arrays;

/**
 * Reads lines that may be followed by a zero byte and a JSON object, whose members stand in for the values that the line lacks. No log's line has
 * a zero byte. One thread uses it.
 */
public final class FormatWithDefaults implements LineFormat {
    public static final byte SEPARATOR = 0;

    private final LineFormat content;

    /** Neighbouring lines mostly have the same object. */
    private byte[] lastObject = {};

    private LineFormat withLastObject;

    public FormatWithDefaults(LineFormat content) {
        this.content = content;
        withLastObject = content;
    }

    @Override
    public ParsedLine parse(byte[] line) {
        int separator = line.length - 1;
        while (separator >= 0 && line[separator] != SEPARATOR) {
            separator--;
        }
        if (separator < 0 || separator + 1 == line.length || line[separator + 1] != '{') {
            return content.parse(line);
        }
        if (!Arrays.equals(line, separator + 1, line.length, lastObject, 0, lastObject.length)) {
            lastObject = Arrays.copyOfRange(line, separator + 1, line.length);
            withLastObject = content.withDefaults(lastObject);
        }
        return withLastObject.parse(Arrays.copyOf(line, separator));
    }

    @Override
    public ParsedLine parseText(byte[] text) {
        return content.parseText(text);
    }
}
