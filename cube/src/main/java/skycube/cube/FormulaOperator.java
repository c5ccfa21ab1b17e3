package skycube.cube;

import static java.lang.Double.longBitsToDouble;
import static skycube.cube.Formula.NULL;

import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** An operation of a {@link Formula}. It means what DuckDB's does, and gives null for a null operand unless it says otherwise. */
public enum FormulaOperator {
    ADD("nn"),
    SUBTRACT("nn"),
    MULTIPLY("nn"),
    /** Integers give an integer, towards zero. */
    DIVIDE("nn"),
    REMAINDER("ii"),
    ABS("n"),
    TO_DOUBLE("i"),
    /** Halves go to the even neighbour. */
    TO_INTEGER("d"),
    FLOOR("d"),
    CEIL("d"),
    /** Halves go away from zero. */
    ROUND("d"),
    SQRT("d"),
    /** The last bit of a logarithm may differ from DuckDB's. */
    LN("d"),
    LOG10("d"),
    IS_LESS("nn"),
    IS_EQUAL("nn"),
    /** It is never null. */
    HAS_VALUE("n"),
    /** The second operand if the first is neither 0 nor null. */
    ONLY_IF("i*"),
    /** These three pass over a null. */
    COALESCE("nn"),
    GREATEST("nn"),
    LEAST("nn");

    /** No logarithm of a double is greater in size, and none but 0 is less than the other. */
    private static final double MOST_LOGARITHM = 0x1p10;

    private static final double LEAST_LOGARITHM = 0x1p-56;

    /** For each operand: an integer, a double, a number of the first one's type, or any. */
    private final String signature;

    FormulaOperator(String signature) {
        this.signature = signature;
    }

    public String word() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** For operands that are known to fit. */
    public Formula of(Formula... operands) {
        return tryOn(operands).orElseThrow();
    }

    /** It is empty if the operands do not fit, or the result could leave the range that sites support. */
    public Optional<Formula> tryOn(Formula... operands) {
        boolean fits = operands.length == signature.length();
        for (int place = 0; fits && place < operands.length; place++) {
            boolean isDouble = operands[place].isDouble();
            fits = operands[place].range().isSupported()
                    && switch (signature.charAt(place)) {
                        case 'i' -> !isDouble;
                        case 'd' -> isDouble;
                        case 'n' -> isDouble == operands[0].isDouble();
                        default -> true;
                    };
        }
        if (!fits) {
            return Optional.empty();
        }
        FormulaRange range = rangeOf(operands[0], operands[operands.length - 1]);
        return range.isSupported() ? Optional.of(new Formula.Apply(this, List.of(operands), range)) : Optional.empty();
    }

    private FormulaRange rangeOf(Formula first, Formula last) {
        FormulaRange a = first.range();
        FormulaRange b = last.range();
        boolean isLimit = last instanceof Formula.Whole || last instanceof Formula.Real;
        return switch (this) {
            case ADD -> a.plus(b);
            case SUBTRACT -> a.plus(b.negated());
            case MULTIPLY -> a.times(b);
            case DIVIDE -> a.over(b);
            case REMAINDER -> a.like(a.low() < 0 ? -b.most() : 0, b.most(), 1, 0);
            case ABS -> a.like(0, a.most(), a.least(), a.unit());
            case TO_DOUBLE -> new FormulaRange(true, a.low(), a.high(), a.least(), 0);
            case TO_INTEGER -> FormulaRange.ofIntegers(Math.floor(a.low()), Math.ceil(a.high()), 1);
            case FLOOR, CEIL, ROUND -> a.like(Math.floor(a.low()), Math.ceil(a.high()), 1, 0);
            case SQRT -> a.like(0, Math.sqrt(a.most()), Math.sqrt(a.least()), Double.MIN_EXPONENT);
            case LN, LOG10 ->
                a.unit() >= 0
                        ? a.like(0, MOST_LOGARITHM, 0.25, Double.MIN_EXPONENT)
                        : a.like(-MOST_LOGARITHM, MOST_LOGARITHM, LEAST_LOGARITHM, Double.MIN_EXPONENT);
            case IS_LESS, IS_EQUAL, HAS_VALUE -> FormulaRange.ofIntegers(0, 1, 1);
            case ONLY_IF -> b;
            case COALESCE, GREATEST, LEAST ->
                a.either(
                        b,
                        this == GREATEST && isLimit ? b.low() : Math.min(a.low(), b.low()),
                        this == LEAST && isLimit ? b.high() : Math.max(a.high(), b.high()));
        };
    }

    /**
     * @param isDouble whether the first operand is one
     * @param b the first operand again, if there is no second
     */
    public long apply(boolean isDouble, long a, long b) {
        if (a == NULL || b == NULL) {
            return switch (this) {
                case HAS_VALUE -> 0;
                case COALESCE, GREATEST, LEAST -> a == NULL ? b : a;
                default -> NULL;
            };
        }
        return isDouble ? onDoubles(longBitsToDouble(a), longBitsToDouble(b)) : onIntegers(a, b);
    }

    private long onIntegers(long a, long b) {
        return switch (this) {
            case ADD -> ((a ^ (a + b)) & (b ^ (a + b))) < 0 ? NULL : a + b;
            case SUBTRACT -> ADD.onIntegers(a, -b);
            case MULTIPLY -> Math.multiplyHigh(a, b) == (a * b) >> (Long.SIZE - 1) ? a * b : NULL;
            case DIVIDE -> b == 0 ? NULL : a / b;
            case REMAINDER -> b == 0 ? NULL : a % b;
            case ABS -> Math.abs(a);
            case TO_DOUBLE -> bitsOf((double) a);
            case IS_LESS -> a < b ? 1 : 0;
            case IS_EQUAL -> a == b ? 1 : 0;
            case HAS_VALUE -> 1;
            case ONLY_IF -> a == 0 ? NULL : b;
            case COALESCE -> a;
            case GREATEST -> Math.max(a, b);
            case LEAST -> Math.min(a, b);
            case TO_INTEGER, FLOOR, CEIL, ROUND, SQRT, LN, LOG10 -> throw new IllegalStateException(word());
        };
    }

    private long onDoubles(double a, double b) {
        return switch (this) {
            case ADD -> bitsOf(a + b);
            case SUBTRACT -> bitsOf(a - b);
            case MULTIPLY -> bitsOf(a * b);
            case DIVIDE -> b == 0 ? NULL : bitsOf(a / b);
            case ABS -> bitsOf(Math.abs(a));
            case TO_INTEGER -> a >= FormulaRange.BEYOND_LONGS ? NULL : (long) Math.rint(a);
            case FLOOR -> bitsOf(Math.floor(a));
            case CEIL -> bitsOf(Math.ceil(a));
            case ROUND -> bitsOf(halfAwayFromZero(a));
            case SQRT -> a < 0 ? NULL : bitsOf(Math.sqrt(a));
            case LN -> a <= 0 ? NULL : bitsOf(StrictMath.log(a));
            case LOG10 -> a <= 0 ? NULL : bitsOf(StrictMath.log10(a));
            case IS_LESS -> a < b ? 1 : 0;
            case IS_EQUAL -> a == b ? 1 : 0;
            case HAS_VALUE -> 1;
            case COALESCE -> bitsOf(a);
            case GREATEST -> bitsOf(Math.max(a, b));
            case LEAST -> bitsOf(Math.min(a, b));
            case REMAINDER, TO_DOUBLE, ONLY_IF -> throw new IllegalStateException(word());
        };
    }

    public static double halfAwayFromZero(double value) {
        double even = Math.rint(value);
        return Math.abs(value - even) == 0.5 ? value + Math.copySign(0.5, value) : even;
    }

    private static long bitsOf(double value) {
        return Double.doubleToRawLongBits(value + 0.0);
    }
}
