package skycube.formats;

import java.util.HexFormat;

/** Holds the UTF-8 that one JSON string stands for. */
public final class Unescaper {
    private static final int UNICODE_ESCAPE_BYTES = 6;

    /** With room for the character that crosses the limit, and for reading a word at a time. */
    public final byte[] utf8;

    private final int maxBytes;

    public Unescaper(int maxBytes) {
        this.maxBytes = maxBytes;
        utf8 = new byte[maxBytes + JsonGrammar.PADDING];
    }

    /**
     * Takes the inside of a string that {@link JsonGrammar#skipRestOfText} has passed.
     *
     * @return its length in {@link #utf8}, or {@link JsonGrammar#BAD} if it is too long
     */
    public int unescape(byte[] bytes, int from, int to) {
        int length = 0;
        int at = from;
        while (at < to && length <= maxBytes) {
            if (bytes[at] == '\\') {
                int character = characterAt(bytes, at);
                length = put(character, length);
                at += lengthAt(bytes, at, character);
            } else {
                utf8[length++] = bytes[at++];
            }
        }
        return length <= maxBytes ? length : JsonGrammar.BAD;
    }

    /** The code point that the escape at this backslash stands for, or {@link JsonGrammar#BAD}. A surrogate pair is one. */
    static int characterAt(byte[] bytes, int backslash) {
        return switch (bytes[backslash + 1]) {
            case '"', '\\', '/' -> bytes[backslash + 1];
            case 'b' -> '\b';
            case 'f' -> '\f';
            case 'n' -> '\n';
            case 'r' -> '\r';
            case 't' -> '\t';
            case 'u' -> codePointAt(bytes, backslash);
            default -> JsonGrammar.BAD;
        };
    }

    static int lengthAt(byte[] bytes, int backslash, int character) {
        return bytes[backslash + 1] == 'u' ? UNICODE_ESCAPE_BYTES * Character.charCount(character) : 2;
    }

    private static int codePointAt(byte[] bytes, int backslash) {
        int first = codeUnitAt(bytes, backslash);
        int next = backslash + UNICODE_ESCAPE_BYTES;
        if (!Character.isHighSurrogate((char) first) || bytes[next] != '\\' || bytes[next + 1] != 'u') {
            return first;
        }
        char second = (char) codeUnitAt(bytes, next);
        return Character.isLowSurrogate(second) ? Character.toCodePoint((char) first, second) : first;
    }

    private static int codeUnitAt(byte[] bytes, int backslash) {
        int value = 0;
        for (int at = backslash + 2; at < backslash + UNICODE_ESCAPE_BYTES; at++) {
            if (!HexFormat.isHexDigit(bytes[at] & 0xff)) {
                return JsonGrammar.BAD;
            }
            value = value << 4 | HexFormat.fromHexDigit(bytes[at]);
        }
        return value;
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
