package skycube.sql;

/** Whether something holds, as far as is known. */
enum ThreeValuedTruth {
    NO,
    MAYBE,
    YES;

    static ThreeValuedTruth of(boolean holds) {
        return holds ? YES : NO;
    }

    ThreeValuedTruth and(ThreeValuedTruth other) {
        return compareTo(other) < 0 ? this : other;
    }

    ThreeValuedTruth or(ThreeValuedTruth other) {
        return compareTo(other) > 0 ? this : other;
    }

    ThreeValuedTruth not() {
        return this == MAYBE ? MAYBE : of(this == NO);
    }
}
