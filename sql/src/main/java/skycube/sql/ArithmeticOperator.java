package skycube.sql;

import java.math.BigInteger;

enum ArithmeticOperator {
    ADD,
    SUBTRACT,
    MULTIPLY,
    DIVIDE;

    static ArithmeticOperator of(String symbol) {
        return values()["+-*/".indexOf(symbol)];
    }

    /** NaN stands for null, which is also what dividing by zero gives. */
    double apply(double left, double right) {
        return switch (this) {
            case ADD -> left + right;
            case SUBTRACT -> left - right;
            case MULTIPLY -> left * right;
            case DIVIDE -> right == 0 ? Double.NaN : left / right;
        };
    }

    BigInteger apply(BigInteger left, BigInteger right) {
        return switch (this) {
            case ADD -> left.add(right);
            case SUBTRACT -> left.subtract(right);
            case MULTIPLY -> left.multiply(right);
            case DIVIDE -> throw new AssertionError("division is always floating");
        };
    }
}
