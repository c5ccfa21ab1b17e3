package skycube.formats;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * JSON's grammar (RFC 8259) over the raw bytes of one line. Each method takes a place and returns the place after what
 * it passed over, or {@link #BAD}.
 *
 * <p>No method checks for the end of the line: a line feed fits no rule, so it stops them all. The array must go on for
 * {@link #PADDING} bytes after that line feed, since strings are searched a word at a time.
 */
public final class JsonGrammar {
    public static final int BAD = -1;
    public static final int PADDING = Long.BYTES;

    /** How deeply arrays and objects may nest, counting the record itself. */
    public static final int MAX_DEPTH = 128;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long EACH_BYTE = 0x0101010101010101L;
    static final long HIGH_BITS = EACH_BYTE << 7;

    private JsonGrammar() {}

    /** A copy of a line without its end, which ends as the methods here need. */
    public static byte[] padded(byte[] line) {
        byte[] bytes = Arrays.copyOf(line, line.length + 1 + PADDING);
        bytes[line.length] = '\n';
        return bytes;
    }

    public static long word(byte[] bytes, int at) {
        return (long) WORDS.get(bytes, at);
    }

    public static boolean isDigit(byte b) {
        return b >= '0' && b <= '9';
    }

    public static int skipSpace(byte[] bytes, int from) {
        int at = from;
        while (bytes[at] <= ' ' && (bytes[at] == ' ' || bytes[at] == '\t' || bytes[at] == '\r')) {
            at++;
        }
        return at;
    }

    /** The first quote, backslash, control character or byte beyond ASCII. */
    public static int skipPlainText(byte[] bytes, int from) {
        for (int at = from; ; at += Long.BYTES) {
            // A subtraction sets a byte's high bit if that byte was too small. Borrows spoil only the later bytes.
            long word = word(bytes, at);
            long quotes = (word ^ ('"' * EACH_BYTE)) - EACH_BYTE;
            long backslashes = (word ^ ('\\' * EACH_BYTE)) - EACH_BYTE;
            long special = (quotes | backslashes | (word - ' ' * EACH_BYTE) | word) & HIGH_BITS;
            if (special != 0) {
                return at + (Long.numberOfTrailingZeros(special) >>> 3);
            }
        }
    }

    /** From inside a name, or a string that is kept, to after its closing quote. Surrogates must come in pairs. */
    public static int skipRestOfText(byte[] bytes, int from) {
        return skipRestOfString(bytes, from, true);
    }

    private static int skipRestOfString(byte[] bytes, int from, boolean onlyPairs) {
        int at = skipPlainText(bytes, from);
        while (bytes[at] != '"') {
            at = bytes[at] == '\\' ? skipEscape(bytes, at, onlyPairs) : skipUtf8(bytes, at);
            if (at == BAD) {
                return BAD;
            }
            at = skipPlainText(bytes, at);
        }
        return at + 1;
    }

    /** From after a member's name to its value. */
    public static int skipColon(byte[] bytes, int from) {
        int at = skipSpace(bytes, from);
        return bytes[at] == ':' ? skipSpace(bytes, at + 1) : BAD;
    }

    /** @param depth how many arrays and objects the value lies in */
    public static int skipValue(byte[] bytes, int at, int depth) {
        return bytes[at] == '"' ? skipRestOfString(bytes, at + 1, false) : skipUnquoted(bytes, at, depth);
    }

    private static int skipUnquoted(byte[] bytes, int at, int depth) {
        return switch (bytes[at]) {
            case '{' -> depth < MAX_DEPTH ? skipContents(bytes, at + 1, '}', depth + 1) : BAD;
            case '[' -> depth < MAX_DEPTH ? skipContents(bytes, at + 1, ']', depth + 1) : BAD;
            case 't' -> skipLiteral(bytes, at, "true");
            case 'f' -> skipLiteral(bytes, at, "false");
            case 'n' -> skipLiteral(bytes, at, "null");
            default -> skipNumber(bytes, at);
        };
    }

    private static int skipContents(byte[] bytes, int from, char closer, int depth) {
        int at = skipSpace(bytes, from);
        if (bytes[at] == closer) {
            return at + 1;
        }
        while (true) {
            at = closer == '}' ? skipName(bytes, at) : at;
            at = at == BAD ? BAD : skipValue(bytes, at, depth);
            if (at == BAD) {
                return BAD;
            }
            at = skipSpace(bytes, at);
            if (bytes[at] != ',') {
                return bytes[at] == closer ? at + 1 : BAD;
            }
            at = skipSpace(bytes, at + 1);
        }
    }

    private static int skipName(byte[] bytes, int from) {
        int at = bytes[from] == '"' ? skipRestOfText(bytes, from + 1) : BAD;
        return at == BAD ? BAD : skipColon(bytes, at);
    }

    private static int skipLiteral(byte[] bytes, int at, String literal) {
        for (int i = 1; i < literal.length(); i++) {
            if (bytes[at + i] != literal.charAt(i)) {
                return BAD;
            }
        }
        return at + literal.length();
    }

    private static int skipNumber(byte[] bytes, int from) {
        int at = bytes[from] == '-' ? from + 1 : from;
        at = bytes[at] == '0' ? at + 1 : skipDigits(bytes, at);
        if (at != BAD && bytes[at] == '.') {
            at = skipDigits(bytes, at + 1);
        }
        if (at != BAD && (bytes[at] == 'e' || bytes[at] == 'E')) {
            at = skipDigits(bytes, bytes[at + 1] == '+' || bytes[at + 1] == '-' ? at + 2 : at + 1);
        }
        return at;
    }

    /** One or more. */
    private static int skipDigits(byte[] bytes, int from) {
        int at = from;
        while (isDigit(bytes[at])) {
            at++;
        }
        return at == from ? BAD : at;
    }

    private static int skipEscape(byte[] bytes, int at, boolean onlyPairs) {
        int character = Unescaper.characterAt(bytes, at);
        boolean half = character >= Character.MIN_SURROGATE && character <= Character.MAX_SURROGATE;
        return character == BAD || (half && onlyPairs) ? BAD : at + Unescaper.lengthAt(bytes, at, character);
    }

    /** One character of two to four bytes, in its shortest form and no surrogate: table 3-7 of the Unicode Standard. */
    private static int skipUtf8(byte[] bytes, int at) {
        int first = bytes[at] & 0xff;
        int second = bytes[at + 1] & 0xff;
        int leastSecond = first == 0xe0 ? 0xa0 : first == 0xf0 ? 0x90 : 0x80;
        int mostSecond = first == 0xed ? 0x9f : first == 0xf4 ? 0x8f : 0xbf;
        if (first < 0xc2 || first > 0xf4 || second < leastSecond || second > mostSecond) {
            return BAD;
        }
        int end = at + (first < 0xe0 ? 2 : first < 0xf0 ? 3 : 4);
        for (int next = at + 2; next < end; next++) {
            if ((bytes[next] & 0xc0) != 0x80) {
                return BAD;
            }
        }
        return end;
    }
}
