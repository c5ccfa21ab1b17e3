package skycube.site.ingest;

import java.util.HexFormat;

/** Holds the UTF-8 that one JSON string stands for. */
final class Unescaper {
    private static final int UNICODE_ESCAPE_BYTES = 6;

    /** With room for the character that crosses the limit, and for reading a word at a time. */
    final byte[] utf8 = new byte[Rules.MAX_TEXT_BYTES + Json.PADDING];

    /** The character that a backslash and this one stand for, or {@link Json#BAD}. */
    static int meaningOf(byte escaped) {
        return switch (escaped) {
            case '"', '\\', '/' -> escaped;
            case 'b' -> '\b';
            case 'f' -> '\f';
            case 'n' -> '\n';
            case 'r' -> '\r';
            case 't' -> '\t';
            default -> Json.BAD;
        };
    }

    /**
     * Takes the inside of a string that {@link Json} has passed.
     *
     * @return its length in {@link #utf8}, or {@link Json#BAD} if it is too long or has half of a surrogate pair
     */
    int unescape(byte[] bytes, int from, int to) {
        int length = 0;
        int at = from;
        while (at < to && length <= Rules.MAX_TEXT_BYTES) {
            if (bytes[at] != '\\') {
                utf8[length++] = bytes[at++];
            } else if (bytes[at + 1] != 'u') {
                utf8[length++] = (byte) meaningOf(bytes[at + 1]);
                at += 2;
            } else {
                int codePoint = codePointAt(bytes, at);
                if (codePoint == Json.BAD) {
                    return Json.BAD;
                }
                length = put(codePoint, length);
                at += UNICODE_ESCAPE_BYTES * Character.charCount(codePoint);
            }
        }
        return length <= Rules.MAX_TEXT_BYTES ? length : Json.BAD;
    }

    private static int codePointAt(byte[] bytes, int at) {
        char first = charAt(bytes, at);
        if (!Character.isSurrogate(first)) {
            return first;
        }
        int next = at + UNICODE_ESCAPE_BYTES;
        char second = bytes[next] == '\\' && bytes[next + 1] == 'u' ? charAt(bytes, next) : 0;
        return Character.isSurrogatePair(first, second) ? Character.toCodePoint(first, second) : Json.BAD;
    }

    private static char charAt(byte[] bytes, int escape) {
        int value = 0;
        for (int at = escape + 2; at < escape + UNICODE_ESCAPE_BYTES; at++) {
            value = value << 4 | HexFormat.fromHexDigit(bytes[at]);
        }
        return (char) value;
    }

    private int put(int codePoint, int at) {
        int following = codePoint < 0x80 ? 0 : codePoint < 0x800 ? 1 : codePoint < 0x10000 ? 2 : 3;
        int marker = following == 0 ? 0 : 0xff80 >> following;
        utf8[at] = (byte) (marker | codePoint >> 6 * following);
        for (int i = 1; i <= following; i++) {
            utf8[at + i] = (byte) (0x80 | (codePoint >> 6 * (following - i) & 0x3f));
        }
        return at + following + 1;
    }
}
