package skycube.formats;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.OptionalLong;

/** How logs spell numbers, and the lack of a value. */
public final class LogValueParser {
    /** It stands for missing text, since every text column takes it. */
    public static final String NO_TEXT = "-";

    /** No number that is in range needs more, in digits or in its exponent. Far more would take minutes to convert. */
    private static final int MAX_DIGITS = 40;

    private LogValueParser() {}

    public static boolean isMissing(String text) {
        return text.isEmpty() || text.equals(NO_TEXT) || text.equals("(null)");
    }

    /** It is empty unless the text is a whole number, in a spelling such as {@code 200}, {@code 200.0} or {@code 2e2}. */
    public static OptionalLong wholeNumber(String text) {
        try {
            return OptionalLong.of(decimal(text).longValueExact());
        } catch (BadValue | ArithmeticException _) {
            return OptionalLong.empty();
        }
    }

    /**
     * {@link #shifted} for a number that is only digits, perhaps with a point among them, without the cost of a {@code BigDecimal}.
     * It is -1 for any other text, and for a result that is too large.
     */
    static long shiftedDigits(String text, int places) {
        int point = text.indexOf('.');
        int whole = point < 0 ? text.length() : point;
        if (whole == 0 || text.length() > MAX_DIGITS) {
            return -1;
        }
        long number = 0;
        int wanted = whole + places;
        for (int at = 0; at < text.length() || wanted > 0; at++) {
            int digit = at < text.length() ? text.charAt(at) - '0' : 0;
            if (at != point && (digit < 0 || digit > 9 || (wanted > 0 && number >= Long.MAX_VALUE / 10))) {
                return -1;
            }
            if (at != point && wanted-- > 0) {
                number = 10 * number + digit;
            }
        }
        return number;
    }

    static BigDecimal decimal(String text) {
        try {
            var number = new BigDecimal(text.length() > MAX_DIGITS ? "" : text);
            if (Math.abs((long) number.scale()) > MAX_DIGITS) {
                throw noNumber();
            }
            return number;
        } catch (NumberFormatException _) {
            throw noNumber();
        }
    }

    /** Moves the decimal point to the right, and rounds down. In doubles, 1.001 s would be 1,000,999 microseconds. */
    static long shifted(BigDecimal number, int places) {
        try {
            return number.movePointRight(places).setScale(0, RoundingMode.FLOOR).longValueExact();
        } catch (ArithmeticException _) {
            throw noNumber();
        }
    }

    private static BadValue noNumber() {
        return new BadValue("the line has no number where the format expects one");
    }
}
