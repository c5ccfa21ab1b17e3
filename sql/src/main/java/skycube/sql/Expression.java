package skycube.sql;

import skycube.cube.Column;

/** A value of a group. */
sealed interface Expression permits Expression.KeyColumn, Quantity {
    /** Text that is equal for equal expressions of one view. */
    String canonical();

    record KeyColumn(Column column) implements Expression {
        @Override
        public String canonical() {
            return column.name();
        }
    }
}
