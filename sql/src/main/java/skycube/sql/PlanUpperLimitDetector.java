package skycube.sql;

import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds out whether a plan puts an upper limit on a count or a sum, however that is spelled. The test is whether more of the same
 * traffic could take a row out of the answer. It could under {@code count(*) < 100}, and never under a limit on a ratio or a mean.
 */
final class PlanUpperLimitDetector {
    /** A summand of a term. With all traffic doubled, it is multiplied by two to the power of its degree. */
    private record Part(int degree, boolean isPositive) {}

    private static final Set<Part> GROWING = Set.of(new Part(1, true));
    private static final Set<Part> STEADY = Set.of(new Part(0, true));

    private PlanUpperLimitDetector() {}

    static boolean areIn(CompiledPlan plan) {
        return areIn(plan.having())
                || (plan.limit().isPresent()
                        && plan.orderBy().stream().limit(1).anyMatch(PlanUpperLimitDetector::putsLeastFirst));
    }

    private static boolean areIn(HavingCondition condition) {
        return switch (condition) {
            case HavingCondition.Junction junction -> junction.terms().stream().anyMatch(PlanUpperLimitDetector::areIn);
            case HavingCondition.Compare(Comparison comparison, NumericTerm left, NumericTerm right) -> {
                Set<Part> excess = sum(partsOf(left), negated(partsOf(right)));
                yield switch (comparison) {
                    case GREATER -> canSinkToZero(excess);
                    case LESS -> canSinkToZero(negated(excess));
                    case UNEQUAL -> canSinkToZero(excess) || canSinkToZero(negated(excess));
                    case AT_LEAST -> canTurnNegative(excess);
                    case AT_MOST -> canTurnNegative(negated(excess));
                    case EQUAL -> canTurnNegative(excess) || canTurnNegative(negated(excess));
                };
            }
            case HavingCondition.OnKey _ -> false;
        };
    }

    private static boolean putsLeastFirst(UncertainGroupOrder.Sort sort) {
        return sort.value() instanceof TypedNumber quantity
                && onlyFalls(sort.descending() ? partsOf(quantity.term()) : negated(partsOf(quantity.term())));
    }

    /** Whether a negative part outgrows a positive one. */
    private static boolean canSinkToZero(Set<Part> parts) {
        return parts.stream()
                .filter(part -> !part.isPositive())
                .anyMatch(negative ->
                        parts.stream().anyMatch(part -> part.isPositive() && part.degree() < negative.degree()));
    }

    /** It includes {@code count(*) FILTER (…) = 0}, which holds only until the first such record. */
    private static boolean canTurnNegative(Set<Part> parts) {
        return canSinkToZero(parts) || onlyFalls(parts);
    }

    private static boolean onlyFalls(Set<Part> parts) {
        return parts.stream().anyMatch(part -> part.degree() > 0)
                && parts.stream().noneMatch(part -> part.degree() > 0 && part.isPositive());
    }

    private static Set<Part> partsOf(NumericTerm term) {
        return switch (term) {
            case AggregateTerm.Count _, AggregateTerm.Sum _ -> GROWING;
            case NumericTerm.Constant(Number value) ->
                value.doubleValue() == 0 ? Set.of() : Set.of(new Part(0, value.doubleValue() > 0));
            case NumericTerm.Floating floating -> partsOf(floating.whole());
            case NumericTerm.Quotient quotient ->
                product(partsOf(quotient.dividend()), inverse(partsOf(quotient.divisor())));
            case NumericTerm.Arithmetic(ArithmeticOperator operator, NumericTerm left, NumericTerm right, boolean _) ->
                operator == ArithmeticOperator.MULTIPLY
                        ? product(partsOf(left), partsOf(right))
                        : sum(
                                partsOf(left),
                                operator == ArithmeticOperator.SUBTRACT ? negated(partsOf(right)) : partsOf(right));
            // Means, extremes, percentiles and keys stay as they are.
            default -> STEADY;
        };
    }

    private static Set<Part> sum(Set<Part> left, Set<Part> right) {
        return Stream.concat(left.stream(), right.stream()).collect(Collectors.toSet());
    }

    private static Set<Part> negated(Set<Part> parts) {
        return product(parts, Set.of(new Part(0, false)));
    }

    private static Set<Part> product(Set<Part> left, Set<Part> right) {
        return left.stream()
                .flatMap(a ->
                        right.stream().map(b -> new Part(a.degree() + b.degree(), a.isPositive() == b.isPositive())))
                .collect(Collectors.toSet());
    }

    /** A divisor goes by its fastest parts, so {@code errors / (hits + 1)} is a ratio. */
    private static Set<Part> inverse(Set<Part> divisor) {
        int degree = divisor.stream().mapToInt(Part::degree).max().orElse(0);
        return divisor.stream()
                .filter(part -> part.degree() == degree)
                .map(part -> new Part(-degree, part.isPositive()))
                .collect(Collectors.toSet());
    }
}
