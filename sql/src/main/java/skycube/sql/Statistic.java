package skycube.sql;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A double that describes a group's values, as a variance or a correlation does. Intervals forget how its totals are related, so it is kept
 * here within the ends that it can have.
 */
record Statistic(NumericTerm value, double least, double most) implements NumericTerm {
    @Override
    public Interval bound(GroupEvaluationCursor group, int depth) {
        Interval it = value.bound(group, depth);
        return it.isNull()
                ? it
                : it.set(Math.clamp(it.low, least, most), Math.clamp(it.high, least, most), it.estimate, it.nullable);
    }

    @Override
    public @Nullable Number exact(GroupEvaluationCursor group) {
        return value.exact(group) instanceof Double exact ? Double.valueOf(Math.clamp(exact, least, most)) : null;
    }

    @Override
    public boolean isSettled(GroupEvaluationCursor group) {
        return value.isSettled(group);
    }

    @Override
    public List<NumericTerm> operands() {
        return List.of(value);
    }

    @Override
    public String canonical() {
        return "WITHIN(" + value.canonical() + ", " + least + ", " + most + ")";
    }
}
