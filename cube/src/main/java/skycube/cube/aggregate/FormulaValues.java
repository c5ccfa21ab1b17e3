package skycube.cube.aggregate;

import java.util.Arrays;
import java.util.List;
import skycube.cube.Column;
import skycube.cube.Formula;

/** A formula's value in each record of the batch at hand. It is worked out once, for all the columns and views that need it. */
final class FormulaValues {
    private final BatchColumnCache columns;
    private final Formula formula;
    private long[] values = {};
    private long turn;

    FormulaValues(BatchColumnCache columns, Formula formula) {
        this.columns = columns;
        this.formula = formula;
    }

    long[] values() {
        if (turn != columns.turn()) {
            turn = columns.turn();
            values = evaluate(formula);
        }
        return values;
    }

    /** Returns a new array. */
    private long[] evaluate(Formula node) {
        return switch (node) {
            case Formula.Input(Column column) -> read(column);
            case Formula.Whole(long value) -> filledWith(value);
            case Formula.Real(double value) -> filledWith(Double.doubleToRawLongBits(value));
            case Formula.Apply(var operator, List<Formula> operands, var _) -> {
                long[] first = evaluate(operands.getFirst());
                long[] last = operands.size() == 1 ? first : evaluate(operands.getLast());
                boolean isDouble = operands.getFirst().isDouble();
                for (int record = 0; record < first.length; record++) {
                    first[record] = operator.apply(isDouble, first[record], last[record]);
                }
                yield first;
            }
        };
    }

    private long[] read(Column column) {
        long[] read =
                Arrays.copyOf(columns.integer(column).values(), columns.batch().size());
        for (int record = 0; record < read.length; record++) {
            read[record] = read[record] == Column.NULL ? Formula.NULL : read[record];
        }
        return read;
    }

    private long[] filledWith(long value) {
        long[] filled = new long[columns.batch().size()];
        Arrays.fill(filled, value);
        return filled;
    }
}
