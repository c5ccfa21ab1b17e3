package skycube.sql;

/**
 * Which way a further record can move a value through the maxima and minima that the value is computed from. A maximum only rises,
 * and a minimum only falls.
 *
 * @param readsExtreme whether the value depends on one at all. It may do so without moving, as the choice of a CASE does
 */
record ExtremeDrift(boolean mayRise, boolean mayFall, boolean readsExtreme) {
    static final ExtremeDrift NONE = new ExtremeDrift(false, false, false);
    static final ExtremeDrift IN_PLACE = new ExtremeDrift(false, false, true);
    static final ExtremeDrift UP = new ExtremeDrift(true, false, true);
    static final ExtremeDrift DOWN = new ExtremeDrift(false, true, true);

    /** The signs that a value may have. */
    record Signs(boolean mayBePositive, boolean mayBeNegative) {}

    boolean moves() {
        return mayRise || mayFall;
    }

    ExtremeDrift plus(ExtremeDrift other) {
        return new ExtremeDrift(mayRise || other.mayRise, mayFall || other.mayFall, readsExtreme || other.readsExtreme);
    }

    ExtremeDrift reversed() {
        return new ExtremeDrift(mayFall, mayRise, readsExtreme);
    }

    ExtremeDrift times(Signs factor) {
        return new ExtremeDrift(
                (mayRise && factor.mayBePositive) || (mayFall && factor.mayBeNegative),
                (mayFall && factor.mayBePositive) || (mayRise && factor.mayBeNegative),
                readsExtreme);
    }

    /** Whether a value with those signs can compare so with zero, and then drift until it no longer does. */
    boolean mayEnd(Comparison comparison, Signs value) {
        return switch (comparison) {
            case GREATER -> mayFall && value.mayBePositive;
            case LESS -> mayRise && value.mayBeNegative;
            case AT_LEAST -> mayFall && value.mayBeNegative;
            case AT_MOST -> mayRise && value.mayBePositive;
            case UNEQUAL -> mayEnd(Comparison.GREATER, value) || mayEnd(Comparison.LESS, value);
            case EQUAL -> mayEnd(Comparison.AT_LEAST, value) || mayEnd(Comparison.AT_MOST, value);
        };
    }
}
