package skycube.cube;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;

/**
 * Makes a {@link Column.Derived} of a record's {@link Formula}s: an integer that is never negative. So the ordinary {@link Fold}s total
 * any formula exactly and in any order, and the ordinary caps bound what is withheld.
 */
public sealed interface FormulaEncoding {
    /** One or two. */
    List<Formula> formulas();

    /** It gives the column's value from those of the first formula and the last. */
    LongBinaryOperator encoder();

    boolean canBeNull();

    String canonical();

    /**
     * One digit of a value, or of the exact product of two, written in base 2^40 as a multiple of its unit. Nothing is rounded, so the
     * sums of all digits give the true sum. Positive and negative values have digits of their own, and are 0 in the others.
     *
     * @param place from 0, for the lowest
     * @param isHighest whether it has all the higher bits too. It may then be 2^40 itself
     */
    record Digit(List<Formula> formulas, boolean isNegative, int place, boolean isHighest) implements FormulaEncoding {
        public static final int BITS = 40;

        private static final int FRACTION_BITS = Double.PRECISION - 1;

        /** All digits of the product of those formulas. The first is the lowest of positive values. */
        public static List<Digit> of(List<Formula> factors) {
            BigDecimal most = BigDecimal.ONE;
            for (Formula factor : factors) {
                most = most.multiply(new BigDecimal(
                        Math.scalb(factor.range().most(), -factor.range().unit())));
            }
            int bits = most.setScale(0, RoundingMode.CEILING)
                    .toBigInteger()
                    .subtract(BigInteger.ONE)
                    .bitLength();
            int places = Math.max(1, Math.ceilDiv(bits, BITS));
            boolean isSquare = factors.size() == 2 && factors.getFirst().equals(factors.getLast());
            boolean isSigned = !isSquare
                    && factors.stream().anyMatch(factor -> factor.range().low() < 0);
            return IntStream.range(0, isSigned ? 2 * places : places)
                    .mapToObj(at -> new Digit(factors, at >= places, at % places, at % places == places - 1))
                    .toList();
        }

        /** One digit is enough to count a formula's nulls. In all others, a null is 0. */
        @Override
        public boolean canBeNull() {
            return formulas.size() == 1 && place == 0 && !isNegative;
        }

        @Override
        public LongBinaryOperator encoder() {
            long ofNull = canBeNull() ? Column.NULL : 0;
            long mask = isHighest ? -1 : (1L << BITS) - 1;
            boolean isProduct = formulas.size() == 2;
            FormulaRange one = formulas.getFirst().range();
            FormulaRange other = formulas.getLast().range();
            return (first, last) -> {
                if (first == Formula.NULL || last == Formula.NULL) {
                    return ofNull;
                }
                long a = significandOf(first, one);
                long b = isProduct ? significandOf(last, other) : 1;
                int from = BITS * place - exponentOf(first, one) - (isProduct ? exponentOf(last, other) : 0);
                long bits = shiftedRight(a * b, from) | shiftedRight(Math.multiplyHigh(a, b), from - Long.SIZE);
                boolean isOfMySign = ((isProduct ? first ^ last : first) < 0) == isNegative;
                return isOfMySign ? bits & mask : 0;
            };
        }

        private static long significandOf(long value, FormulaRange range) {
            return range.isDouble() && value != 0
                    ? value & ((1L << FRACTION_BITS) - 1) | 1L << FRACTION_BITS
                    : Math.abs(value);
        }

        /** The power of two by which the significand is multiplied, counted from the unit. */
        private static int exponentOf(long value, FormulaRange range) {
            return range.isDouble()
                    ? Math.getExponent(Double.longBitsToDouble(value)) - FRACTION_BITS - range.unit()
                    : 0;
        }

        /** A negative distance shifts to the left. */
        private static long shiftedRight(long word, int distance) {
            return Math.abs(distance) >= Long.SIZE ? 0 : distance >= 0 ? word >>> distance : word << -distance;
        }

        @Override
        public String canonical() {
            return formulas.stream()
                    .map(factor -> factor.text(Column::canonical) + " in 2^"
                            + factor.range().unit())
                    .collect(joining(
                            " * ", "digit(" + (isNegative ? "-" : "+") + place + (isHighest ? "+, " : ", "), ")"));
        }
    }

    /** Numbers a formula's values in their order, from 0. The least or greatest number is that of the least or greatest value. */
    record Ordinal(Formula formula) implements FormulaEncoding {
        /** Whether all numbers stay clear of {@link Fold#UNBOUNDED}. */
        public boolean fits() {
            FormulaRange range = formula.range();
            return range.isDouble() || range.high() - Math.min(0, range.low()) < FormulaRange.BEYOND_LONGS;
        }

        /** Whether the numbers are the values themselves, and lie within the {@link HistogramBuckets}. */
        public boolean fitsHistogram() {
            FormulaRange range = formula.range();
            return !range.isDouble() && range.low() >= 0 && range.high() <= Column.MAX_INTEGER;
        }

        /** The number of the value 0. */
        public long ofZero() {
            FormulaRange range = formula.range();
            return range.low() >= 0 ? 0 : range.isDouble() ? stepsTo(-range.low()) : (long) Math.ceil(-range.low());
        }

        /** The double whose number is so much above that of 0. It rises with any argument. */
        public double doubleAt(long steps) {
            long most = stepsTo(Double.MAX_VALUE);
            long size = Math.abs(Math.clamp(steps, -most, most));
            return size == 0 ? 0 : Math.copySign(Double.longBitsToDouble(size - 1 + bitsOfLeast()), steps);
        }

        @Override
        public LongBinaryOperator encoder() {
            long zero = ofZero();
            long beforeLeast = bitsOfLeast() - 1;
            boolean isDouble = formula.isDouble();
            return (value, _) -> value == Formula.NULL
                    ? Column.NULL
                    : zero + (isDouble ? Long.signum(value) * ((value & Long.MAX_VALUE) - beforeLeast) : value);
        }

        private long stepsTo(double size) {
            return Math.max(0, Double.doubleToRawLongBits(size) - bitsOfLeast() + 1);
        }

        private long bitsOfLeast() {
            return Double.doubleToRawLongBits(formula.range().least());
        }

        @Override
        public List<Formula> formulas() {
            return List.of(formula);
        }

        @Override
        public boolean canBeNull() {
            return true;
        }

        @Override
        public String canonical() {
            return "ordinal(" + formula.text(Column::canonical) + ", " + ofZero() + ", "
                    + formula.range().least() + ")";
        }
    }
}
