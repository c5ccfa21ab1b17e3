package skycube.sql;

/** Whether something holds, as far as is known. */
enum Verdict {
    NO,
    MAYBE,
    YES;

    static Verdict of(boolean holds) {
        return holds ? YES : NO;
    }

    Verdict and(Verdict other) {
        return compareTo(other) < 0 ? this : other;
    }

    Verdict or(Verdict other) {
        return compareTo(other) > 0 ? this : other;
    }

    Verdict not() {
        return this == MAYBE ? MAYBE : of(this == NO);
    }
}
