package skycube.formats;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.OptionalLong;
import java.util.Set;

/** How logs spell numbers, and the lack of a value. */
public final class LogValueParser {
    /** It stands for missing text, since every text column takes it. */
    public static final String NO_TEXT = "-";

    private static final Set<String> MISSING = Set.of("", NO_TEXT, "(null)");

    /** No number that is in range needs more, in digits or in its exponent. Far more would take minutes to convert. */
    private static final int MAX_DIGITS = 40;

    private LogValueParser() {}

    public static boolean isMissing(String text) {
        return MISSING.contains(text);
    }

    /** It is empty unless the text is a whole number, in a spelling such as {@code 200}, {@code 200.0} or {@code 2e2}. */
    public static OptionalLong wholeNumber(String text) {
        try {
            return OptionalLong.of(decimal(text).longValueExact());
        } catch (BadValue | ArithmeticException _) {
            return OptionalLong.empty();
        }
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
