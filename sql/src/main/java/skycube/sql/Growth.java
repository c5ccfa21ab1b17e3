package skycube.sql;

import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.DoubleBinaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a value changes with more of the same traffic. It alone decides what an <em>upper limit</em> is: a condition that more traffic can
 * end, by raising a total as in {@code count(*) < 100}, or by bringing a new extreme as in {@code min(bytes) > 100}. A limit on a ratio,
 * a mean or a percentile is none. Both the sites' dialect and the outer SQL are translated into it, so a rule is judged alike wherever
 * it runs. Immutable.
 */
public final class Growth {
    /** What more of the same traffic can do to a condition, and whether the condition tests a maximum or a minimum. */
    public record Condition(boolean mayEnd, boolean mayBegin, boolean readsExtreme) {
        public static final Condition STEADY = new Condition(false, false, false);
        public static final Condition UNKNOWN = new Condition(true, true, false);
        /** That there is some record of a kind. */
        public static final Condition PRESENCE = new Condition(false, true, false);

        public Condition not() {
            return new Condition(mayBegin, mayEnd, readsExtreme);
        }

        /** For an AND as for an OR. */
        public Condition joined(Condition other) {
            return new Condition(
                    mayEnd || other.mayEnd, mayBegin || other.mayBegin, readsExtreme || other.readsExtreme);
        }
    }

    /**
     * A summand.
     *
     * @param degree 0 if it is steady, and {@link #LINEAR} if it doubles with the traffic
     * @param degreeInShare what its degree counts as when it is divided by a total of records
     */
    private record Term(long degree, boolean isPositive, long degreeInShare) {
        Term(long degree, boolean isPositive) {
            this(degree, isPositive, degree);
        }
    }

    /**
     * One of the values that a CASE may give.
     *
     * @param constant the value, if that is known
     * @param mayLapse whether more traffic can make another branch take its place
     */
    private record Branch(Set<Term> terms, @Nullable Double constant, boolean mayLapse, ExtremeDrift drift) {
        static Branch of(double constant, boolean mayLapse, ExtremeDrift drift) {
            return new Branch(constant == 0 ? Set.of() : Set.of(new Term(0, constant > 0)), constant, mayLapse, drift);
        }

        Branch lapsingIf(boolean condition) {
            return new Branch(terms, constant, mayLapse || condition, drift);
        }

        /** A value that moves is no longer a constant. */
        Branch drifting(ExtremeDrift further) {
            return new Branch(terms, further.moves() ? null : constant, mayLapse, drift.plus(further));
        }

        ExtremeDrift.Signs signs() {
            return new ExtremeDrift.Signs(
                    terms.stream().anyMatch(Term::isPositive), terms.stream().anyMatch(term -> !term.isPositive));
        }

        boolean driftEnds(Comparison withZero) {
            return drift.mayEnd(withZero, signs());
        }

        Set<Term> termsOver(Branch divisor) {
            return divisor.degree() < LINEAR - 1
                    ? terms
                    : terms.stream()
                            .map(term -> new Term(term.degreeInShare, term.isPositive))
                            .collect(Collectors.toSet());
        }

        long degree() {
            return terms.stream().mapToLong(Term::degree).max().orElse(0);
        }
    }

    private static final long LINEAR = 1_000;

    /** By how much the degree of a number of groups is less than that of their records. */
    private static final long LAG_OF_GROUPS = LINEAR / 2;

    private static final int MAX_BRANCHES = 64;
    private static final int MAX_TERMS = 64;

    /** A key, a mean, a percentile, or the value of one record. */
    public static final Growth STEADY = ofDegree(0);

    /** A count or a sum of a row's own records. */
    public static final Growth TOTAL = ofDegree(LINEAR);

    /** The latest time among a row's records, which goes on rising with the traffic. */
    public static final Growth LATEST_TIME = TOTAL.drifting(ExtremeDrift.UP);

    public static final Growth NULL = new Growth(List.of());

    /** Any condition on it counts as an upper limit, since a late page is better than a false one. */
    public static final Growth UNKNOWN = new Growth(
            List.of(new Branch(Set.of(new Term(0, true), new Term(0, false)), null, true, ExtremeDrift.NONE)));

    private final List<Branch> branches;

    private Growth(List<Branch> branches) {
        this.branches = branches;
    }

    public static Growth of(double constant) {
        return new Growth(List.of(Branch.of(constant, false, ExtremeDrift.NONE)));
    }

    /** A constant that is null until some record comes is an extreme too. The dialect spells {@code max(CASE …)} with such constants. */
    public static Growth choice(Condition condition, Growth whenTrue, Growth otherwise) {
        boolean isConstantOrNull = (whenTrue.branches.isEmpty() || otherwise.branches.isEmpty())
                && whenTrue.isOfConstants()
                && otherwise.isOfConstants();
        boolean isExtreme = condition.readsExtreme() || (isConstantOrNull && !condition.equals(Condition.STEADY));
        return anyOf(Stream.concat(whenTrue.lapsing(condition.mayEnd()), otherwise.lapsing(condition.mayBegin())))
                .drifting(isExtreme ? ExtremeDrift.IN_PLACE : ExtremeDrift.NONE);
    }

    /** The value of a function of which nothing is known. */
    public static Growth functionOf(List<Growth> arguments) {
        return arguments.stream().allMatch(Growth::isSteady) ? STEADY : UNKNOWN;
    }

    public boolean isSteady() {
        return !readsExtreme()
                && branches.stream()
                        .allMatch(branch ->
                                !branch.mayLapse && branch.terms.stream().allMatch(term -> term.degree == 0));
    }

    /** Whether it is always one of a few known values, as a truth is. */
    public boolean isOfConstants() {
        return branches.stream().allMatch(branch -> branch.constant != null);
    }

    public boolean isZeroOrNull() {
        return verdictOn(Comparison.UNEQUAL, of(0)) == EmptyVerdict.FALSE;
    }

    public boolean readsExtreme() {
        return branches.stream().anyMatch(branch -> branch.drift.readsExtreme());
    }

    /** Whether it ceases to be null with the first record of a kind, and whether a CASE can make it null again. */
    public Condition isNotNull() {
        return new Condition(branches.stream().anyMatch(Branch::mayLapse), true, readsExtreme());
    }

    /** The greatest of this value over some rows. The greatest of some totals grows like any total. */
    public Growth maximum() {
        return extreme(true);
    }

    public Growth minimum() {
        return extreme(false);
    }

    /** Of a few constants, as in {@code bool_or}, each lasts until a row brings one that is further out. */
    private Growth extreme(boolean isUpwards) {
        if (isOfConstants()) {
            return anyOf(branches.stream()
                    .map(branch -> branch.drifting(ExtremeDrift.IN_PLACE)
                            .lapsingIf(branches.stream().anyMatch(other -> isBeyond(other, branch, isUpwards)))));
        }
        boolean isTotal = branches.stream().allMatch(branch -> branch.constant != null || onlyMoves(branch, isUpwards));
        return isTotal ? this : drifting(isUpwards ? ExtremeDrift.UP : ExtremeDrift.DOWN);
    }

    private static boolean isBeyond(Branch one, Branch other, boolean isUpwards) {
        return one.constant instanceof Double first
                && other.constant instanceof Double second
                && (isUpwards ? first > second : first < second);
    }

    /** A percentile of this value. The fraction is negative if it counts from the top. The first and the last are extremes. */
    public Growth percentile(double fraction) {
        return fraction == 1 ? maximum() : fraction == 0 || fraction == -1 ? minimum() : this;
    }

    public Growth plus(Growth other) {
        return combined(
                other,
                Double::sum,
                (left, right) -> Stream.concat(left.terms.stream(), right.terms.stream()),
                (left, right) -> left.drift.plus(right.drift));
    }

    public Growth minus(Growth other) {
        return plus(other.negated());
    }

    public Growth negated() {
        return times(of(-1));
    }

    public Growth times(Growth other) {
        return combined(
                other,
                (left, right) -> left * right,
                (left, right) -> product(left.terms, right.terms.stream()),
                (left, right) -> left.drift.times(right.signs()).plus(right.drift.times(left.signs())));
    }

    /** A divisor goes by its fastest terms, so {@code errors / (hits + 1)} is a ratio. One that drifts to zero makes the quotient null. */
    public Growth over(Growth divisor) {
        return combined(
                anyOf(divisor.branches.stream()
                        .filter(branch -> !branch.terms.isEmpty())
                        .map(branch -> branch.lapsingIf(branch.driftEnds(Comparison.UNEQUAL)))),
                (left, right) -> left / right,
                (left, right) -> product(
                        left.termsOver(right),
                        right.terms.stream()
                                .filter(term -> term.degree == right.degree())
                                .map(term -> new Term(-term.degree, term.isPositive))),
                (left, right) -> left.drift
                        .times(right.signs())
                        .plus(right.drift.reversed().times(left.signs())));
    }

    /** For {@code coalesce}. An extreme is null until its first record, which then takes the other value's place. */
    public Growth orElse(Growth other) {
        return readsExtreme() ? choice(isNotNull(), this, other) : either(other);
    }

    /** It passes over a null, so it may rise with the first record of any extreme, also of a minimum. */
    public Growth greatest(Growth other) {
        Growth both = either(other);
        return both.readsExtreme()
                ? both.maximum()
                : isConstant() && other.isConstant() ? combinedConstant(other, Math::max) : both;
    }

    public Growth least(Growth other) {
        Growth both = either(other);
        return both.readsExtreme()
                ? both.minimum()
                : isConstant() && other.isConstant() ? combinedConstant(other, Math::min) : both;
    }

    private boolean isConstant() {
        return branches.size() == 1 && isOfConstants() && isSteady();
    }

    private Growth combinedConstant(Growth other, DoubleBinaryOperator operator) {
        return combined(other, operator, (_, _) -> Stream.empty(), (_, _) -> ExtremeDrift.NONE);
    }

    public Growth absolute() {
        return either(negated());
    }

    /** A steady value beside a total is a mere guard, as in {@code greatest(count(*), 1)}, so the total counts alone. */
    private Growth either(Growth other) {
        if (readsExtreme() || other.readsExtreme()) {
            return choice(Condition.STEADY, this, other);
        }
        return isSteady() == other.isSteady() ? choice(Condition.STEADY, this, other) : isSteady() ? other : this;
    }

    /**
     * The sum of this value over some rows. A sum by more keys outgrows one by fewer, so that a share which is too small counts as an upper limit.
     *
     * @param keys by how many of a record's columns the sums are told apart
     * @param areRowsFew whether the rows are groups, whose number grows more slowly than that of their records
     */
    public Growth summed(int keys, boolean areRowsFew) {
        long ofRecords = LINEAR - 1 + keys;
        long ofRows = areRowsFew ? ofRecords - LAG_OF_GROUPS : ofRecords;
        LongUnaryOperator degree = own -> own <= 0 ? ofRows : own < LINEAR * 3 / 2 ? ofRecords : own;
        List<Branch> summands =
                branches.stream().filter(branch -> !branch.terms.isEmpty()).toList();
        Set<Term> terms = summands.stream()
                .flatMap(branch -> branch.terms.stream())
                .map(term -> new Term(degree.applyAsLong(term.degree), term.isPositive))
                .collect(Collectors.toSet());
        ExtremeDrift drift = branches.stream()
                .map(Branch::drift)
                .filter(ExtremeDrift::moves)
                .reduce(ExtremeDrift.NONE, ExtremeDrift::plus);
        return anyOf(Stream.of(new Branch(terms, null, summands.stream().anyMatch(Branch::mayLapse), drift)));
    }

    /**
     * For a count of groups of which each record may make a new one. Divided by a total of records, it is the share of those with
     * a new value, and so a ratio like {@code count(DISTINCT path) / count(*)}.
     */
    public Growth asCountOfValues() {
        return withTerms(term -> new Term(term.degree, term.isPositive, term.degree + LAG_OF_GROUPS));
    }

    /** For the greatest of some windows' totals. It stands still while an open window is behind another, and else that one alone moves it. */
    public Growth atAnyPace() {
        return anyOf(Stream.of(withDegrees(degree -> 0), withDegreesTimes(2)).flatMap(pace -> pace.branches.stream()));
    }

    /** Whether it is a sum of totals and steady values, each with a steady factor. */
    public boolean isLinear() {
        return branches.stream()
                .flatMap(branch -> branch.terms.stream())
                .allMatch(term -> term.degree == 0 || (LINEAR - 1 <= term.degree && term.degree < LINEAR * 3 / 2));
    }

    /** A typical value of all rows. A row's own outgrows it, as it does their sum. */
    public Growth ofAllRows() {
        return withDegrees(degree -> degree < LINEAR * 3 / 2 ? Math.min(degree, LINEAR - 1) : degree);
    }

    /** @param exponent above zero. A logarithm grows like a very small one */
    public Growth toThePowerOf(double exponent) {
        boolean isPositive =
                branches.stream().flatMap(branch -> branch.terms.stream()).allMatch(Term::isPositive);
        return isPositive ? withDegreesTimes(exponent) : functionOf(List.of(this));
    }

    /** For a function that always rises and keeps its argument's sign, such as {@code atan}. Its values may lie on either side of any limit. */
    public Growth ofSlowlyRisingFunction() {
        return withDegreesTimes(0.1).plus(STEADY).minus(STEADY);
    }

    private Growth withDegreesTimes(double factor) {
        return withDegrees(degree -> (long) Math.copySign(Math.ceil(Math.abs(degree) * factor), degree));
    }

    private Growth withDegrees(LongUnaryOperator change) {
        return withTerms(term -> new Term(change.applyAsLong(term.degree), term.isPositive));
    }

    private Growth withTerms(UnaryOperator<Term> change) {
        return anyOf(branches.stream()
                .map(branch -> new Branch(
                        branch.terms.stream().map(change).collect(Collectors.toSet()),
                        null,
                        branch.mayLapse,
                        branch.drift)));
    }

    /** @param operator such as {@code <=} */
    public Condition compared(String operator, Growth other) {
        return compared(Comparison.of(operator), other);
    }

    Condition compared(Comparison comparison, Growth other) {
        List<Branch> excess = minus(other).branches;
        return new Condition(
                excess.stream().anyMatch(branch -> mayEnd(branch, comparison)),
                excess.stream().anyMatch(branch -> mayEnd(branch, comparison.negated())),
                readsExtreme() || other.readsExtreme());
    }

    /** How the comparison comes out, if both sides are null or known. */
    public EmptyVerdict verdictOn(String operator, boolean isNegated, Growth other) {
        return verdictOn(isNegated ? Comparison.of(operator).negated() : Comparison.of(operator), other);
    }

    EmptyVerdict verdictOn(Comparison comparison, Growth other) {
        Growth excess = minus(other);
        if (!excess.isOfConstants() || excess.readsExtreme()) {
            return EmptyVerdict.OPEN;
        }
        long holding = excess.branches.stream()
                .filter(branch -> mayHold(branch, comparison))
                .count();
        return holding == 0
                ? EmptyVerdict.FALSE
                : holding == excess.branches.size() ? EmptyVerdict.TRUE : EmptyVerdict.OPEN;
    }

    /** Whether a sort by this value can put a row first for want of records: its own, or one that gives another row a new extreme. */
    public boolean putsLeastFirst(boolean isDescending) {
        return readsExtreme()
                || branches.stream()
                        .anyMatch(branch -> (branch.mayLapse && !(isDescending && branch.terms.isEmpty()))
                                || onlyMoves(branch, !isDescending));
    }

    /** Whether the branch can compare so with zero, and cease to. */
    private static boolean mayEnd(Branch excess, Comparison comparison) {
        if (excess.driftEnds(comparison)) {
            return true;
        }
        return mayHold(excess, comparison)
                && (excess.mayLapse
                        || switch (comparison) {
                            case GREATER -> mayReachZero(excess, false);
                            case LESS -> mayReachZero(excess, true);
                            case UNEQUAL -> mayReachZero(excess, false) || mayReachZero(excess, true);
                            case AT_LEAST -> mayPassZero(excess, false);
                            case AT_MOST -> mayPassZero(excess, true);
                            case EQUAL -> mayPassZero(excess, false) || mayPassZero(excess, true);
                        });
    }

    private static boolean mayHold(Branch excess, Comparison comparison) {
        if (excess.constant instanceof Double known) {
            return comparison.holds((int) Math.signum(known));
        }
        Set<Integer> signs =
                excess.terms.stream().map(term -> term.isPositive ? 1 : -1).collect(Collectors.toSet());
        boolean isAwayFromZero = signs.size() == 1
                && !excess.drift.readsExtreme()
                && excess.terms.stream().anyMatch(term -> term.degree == 0);
        return signs.stream().anyMatch(comparison::holds) || (comparison.holds(0) && !isAwayFromZero);
    }

    /** Whether a term of that direction outgrows one of the other. */
    private static boolean mayReachZero(Branch value, boolean isUpwards) {
        return value.terms.stream()
                .filter(term -> term.isPositive == isUpwards)
                .anyMatch(faster -> value.terms.stream()
                        .anyMatch(term -> term.isPositive != isUpwards && term.degree < faster.degree));
    }

    /** It includes a count, which is zero only until the first record. */
    private static boolean mayPassZero(Branch value, boolean isUpwards) {
        return mayReachZero(value, isUpwards) || onlyMoves(value, isUpwards);
    }

    private static boolean onlyMoves(Branch value, boolean isUpwards) {
        return value.degree() > 0
                && value.terms.stream().noneMatch(term -> term.degree > 0 && term.isPositive != isUpwards);
    }

    private Growth combined(
            Growth other,
            DoubleBinaryOperator ofConstants,
            BiFunction<Branch, Branch, Stream<Term>> ofTerms,
            BiFunction<Branch, Branch, ExtremeDrift> ofDrifts) {
        return anyOf(branches.stream()
                .flatMap(left -> other.branches.stream().map(right -> {
                    boolean mayLapse = left.mayLapse || right.mayLapse;
                    ExtremeDrift drift = ofDrifts.apply(left, right);
                    return left.constant instanceof Double one && right.constant instanceof Double another
                            ? Branch.of(ofConstants.applyAsDouble(one, another), mayLapse, drift)
                            : new Branch(ofTerms.apply(left, right).collect(Collectors.toSet()), null, mayLapse, drift);
                })));
    }

    private static Stream<Term> product(Set<Term> left, Stream<Term> right) {
        return right.flatMap(one -> left.stream()
                .map(other -> new Term(
                        one.degree + other.degree,
                        one.isPositive == other.isPositive,
                        one.degreeInShare + other.degreeInShare)));
    }

    private Stream<Branch> lapsing(boolean mayLapse) {
        return branches.stream().map(branch -> branch.lapsingIf(mayLapse));
    }

    private Growth drifting(ExtremeDrift drift) {
        return anyOf(branches.stream().map(branch -> branch.drifting(drift)));
    }

    private static Growth anyOf(Stream<Branch> branches) {
        List<Branch> all = branches.distinct().toList();
        return all.size() > MAX_BRANCHES || all.stream().anyMatch(branch -> branch.terms.size() > MAX_TERMS)
                ? UNKNOWN
                : new Growth(all);
    }

    private static Growth ofDegree(long degree) {
        return new Growth(List.of(new Branch(Set.of(new Term(degree, true)), null, false, ExtremeDrift.NONE)));
    }
}
