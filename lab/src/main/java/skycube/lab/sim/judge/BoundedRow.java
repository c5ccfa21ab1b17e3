package skycube.lab.sim.judge;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skycube.sql.Row;

/** A row of an answer or of the truth. An exact value is its own two ends, and NaN if it is null. */
record BoundedRow(List<Object> key, double[] estimate, double[] low, double[] high, BitSet bounded, boolean maybe) {
    /** A flood has the judge keep millions of exact lines, so they share this, and their keys' text. Nothing changes it. */
    private static final BitSet NONE_BOUNDED = new BitSet();

    static BoundedRow exact(List<Object> key, double[] values) {
        return new BoundedRow(key, values, values, values, NONE_BOUNDED, false);
    }

    static BoundedRow of(Row row, List<String> columns, List<String> keys, List<SelectedValue> values) {
        List<Object> key = keys.stream()
                .map(name -> requireNonNull(((Row.Exact) row.values().get(columns.indexOf(name))).value()))
                .map(value -> value instanceof String text ? text.intern() : value)
                .toList();
        return of(
                key,
                values.stream()
                        .map(value -> row.values().get(columns.indexOf(value.alias())))
                        .toList(),
                row.maybe());
    }

    static BoundedRow of(List<Object> key, List<? extends Row.Value> values, boolean maybe) {
        int width = values.size();
        var line = new BoundedRow(key, new double[width], new double[width], new double[width], new BitSet(), maybe);
        for (int i = 0; i < width; i++) {
            switch (values.get(i)) {
                case Row.Exact(var value) -> line.estimate[i] = line.low[i] = line.high[i] = number(value, Double.NaN);
                case Row.Bounded(var estimate, var low, var high) -> {
                    line.estimate[i] = number(estimate, Double.NaN);
                    line.low[i] = number(low, Double.NEGATIVE_INFINITY);
                    line.high[i] = number(high, Double.POSITIVE_INFINITY);
                    line.bounded.set(i);
                }
            }
        }
        return line.bounded.isEmpty() && !maybe ? exact(key, line.estimate) : line;
    }

    /** Bounds cannot express null, so they all allow it. */
    boolean allows(double[] values) {
        for (int i = 0; i < values.length; i++) {
            boolean allowed = Double.isNaN(values[i])
                    ? bounded.get(i) || Double.isNaN(low[i])
                    : low[i] <= values[i] && values[i] <= high[i];
            if (!allowed) {
                return false;
            }
        }
        return true;
    }

    double width(int value) {
        return bounded.get(value) ? high[value] - low[value] : 0;
    }

    @Override
    public String toString() {
        return key
                + IntStream.range(0, low.length)
                        .mapToObj(i -> bounded.get(i) ? low[i] + ".." + high[i] : String.valueOf(low[i]))
                        .collect(Collectors.joining(", ", " (", maybe ? ")?" : ")"));
    }

    private static double number(@Nullable Object value, double ifNull) {
        return value instanceof Number number ? number.doubleValue() : ifNull;
    }
}
