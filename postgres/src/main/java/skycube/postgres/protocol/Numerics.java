package skycube.postgres.protocol;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/**
 * PostgreSQL's binary {@code numeric}. It has 16 bits each for the count of its digits, the power of the first, its sign, and its decimal
 * places, and then for each digit. Digits are to the base 10,000.
 */
final class Numerics {
    private static final BigInteger BASE = BigInteger.valueOf(10_000);
    private static final int PLACES_PER_DIGIT = 4;
    private static final int NEGATIVE = 0x4000;

    /** DuckDB's widest decimal has 38 places. */
    private static final int MAX_DIGITS = 12;

    private Numerics() {}

    static byte[] encode(BigDecimal number) {
        int places = Math.max(0, number.scale());
        int fractionDigits = Math.ceilDiv(places, PLACES_PER_DIGIT);
        var digits = new ArrayDeque<Short>();
        BigInteger rest =
                number.abs().movePointRight(PLACES_PER_DIGIT * fractionDigits).toBigIntegerExact();
        for (; rest.signum() > 0; rest = rest.divide(BASE)) {
            digits.push(rest.mod(BASE).shortValueExact());
        }
        ByteBuffer out = ByteBuffer.allocate(Short.BYTES * (4 + digits.size()))
                .putShort((short) digits.size())
                .putShort((short) (digits.isEmpty() ? 0 : digits.size() - fractionDigits - 1))
                .putShort((short) (number.signum() < 0 ? NEGATIVE : 0))
                .putShort((short) places);
        digits.forEach(out::putShort);
        return out.array();
    }

    static BigDecimal decode(MessageFieldReader in) {
        int count = in.unsigned16();
        int power = (short) in.unsigned16();
        int sign = in.unsigned16();
        int places = in.unsigned16();
        if (count > MAX_DIGITS
                || Math.abs(power) > MAX_DIGITS
                || places > PLACES_PER_DIGIT * MAX_DIGITS
                || (sign & ~NEGATIVE) != 0) {
            throw SqlState.INVALID_BINARY_REPRESENTATION.error("a numeric must be finite, and have 38 digits at most");
        }
        BigInteger digits = BigInteger.ZERO;
        for (int digit = 0; digit < count; digit++) {
            digits = digits.multiply(BASE).add(BigInteger.valueOf(in.unsigned16()));
        }
        return new BigDecimal(sign == NEGATIVE ? digits.negate() : digits, PLACES_PER_DIGIT * (count - 1 - power))
                .setScale(places, RoundingMode.HALF_UP);
    }
}
