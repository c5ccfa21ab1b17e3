package skycube.cube;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.cube.FormulaOperator.DIVIDE;
import static skycube.cube.FormulaOperator.MULTIPLY;
import static skycube.cube.FormulaOperator.SUBTRACT;
import static skycube.cube.FormulaOperator.TO_DOUBLE;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FormulaEncodingTest {
    private static final Formula BYTES =
            new Formula.Input(Schema.CDN.column("bytes").orElseThrow());
    private static final Formula LATENCY =
            new Formula.Input(Schema.CDN.column("latency_us").orElseThrow());
    private static final Formula SPEED = DIVIDE.of(TO_DOUBLE.of(BYTES), TO_DOUBLE.of(LATENCY));
    private static final List<Formula> FORMULAS = List.of(
            BYTES,
            SPEED,
            SUBTRACT.of(SPEED, new Formula.Real(0.1)),
            MULTIPLY.of(BYTES, LATENCY),
            SUBTRACT.of(LATENCY, BYTES));

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void theDigitsOfAProductAddUpToItExactlyAlsoAtTheEndsOfTheColumns() {
        for (int i = 0; i < 20_000; i++) {
            long bytes = integer();
            long latency = integer();
            List<Formula> factors = Stream.generate(() -> FORMULAS.get(random.nextInt(FORMULAS.size())))
                    .limit(random.nextInt(1, 3))
                    .toList();
            long first = valueOf(factors.getFirst(), bytes, latency);
            long last = valueOf(factors.getLast(), bytes, latency);
            BigInteger sum = BigInteger.ZERO;
            for (FormulaEncoding.Digit digit : FormulaEncoding.Digit.of(factors)) {
                long value = digit.encoder().applyAsLong(first, last);
                assertThat(value).isBetween(digit.canBeNull() ? Column.NULL : 0, Column.MAX_INTEGER);
                long signed = digit.isNegative() ? -value : Math.max(0, value);
                sum = sum.add(BigInteger.valueOf(signed).shiftLeft(FormulaEncoding.Digit.BITS * digit.place()));
            }
            BigDecimal product = BigDecimal.ONE;
            for (Formula factor : factors) {
                product = product.multiply(exactly(factor, valueOf(factor, bytes, latency)))
                        .multiply(new BigDecimal(Math.scalb(1.0, -factor.range().unit())));
            }
            assertThat(new BigDecimal(sum)).isEqualByComparingTo(product);
        }
    }

    @Test
    void theOrdinalOfADoubleKeepsItsOrderAndGivesItBack() {
        Formula signed = FORMULAS.get(2);
        var ordinal = new FormulaEncoding.Ordinal(signed);
        for (int i = 0; i < 20_000; i++) {
            long value = valueOf(signed, integer(), Math.max(1, integer()));
            long number = ordinal.encoder().applyAsLong(value, value);

            assertThat(number).isNotNegative();
            assertThat(ordinal.doubleAt(number - ordinal.ofZero()))
                    .isEqualTo(Double.longBitsToDouble(value))
                    .isGreaterThan(ordinal.doubleAt(number - ordinal.ofZero() - 1));
        }
    }

    private long integer() {
        return random.nextInt(4) == 0
                ? Column.MAX_INTEGER - random.nextInt(2)
                : random.nextLong(1L << random.nextInt(41));
    }

    private static BigDecimal exactly(Formula formula, long value) {
        return value == Formula.NULL
                ? BigDecimal.ZERO
                : formula.isDouble() ? new BigDecimal(Double.longBitsToDouble(value)) : BigDecimal.valueOf(value);
    }

    private static long valueOf(Formula formula, long bytes, long latency) {
        return switch (formula) {
            case Formula.Real(double value) -> Double.doubleToLongBits(value);
            case Formula.Apply(var operator, var operands, var _) ->
                operator.apply(
                        operands.getFirst().isDouble(),
                        valueOf(operands.getFirst(), bytes, latency),
                        valueOf(operands.getLast(), bytes, latency));
            default -> formula.equals(BYTES) ? bytes : latency;
        };
    }
}
