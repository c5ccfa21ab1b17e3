package skycube.sql;

import skycube.cube.Column;

/** A value of a group. */
sealed interface Expression permits Expression.KeyColumn, Quantity {
    /** Text that is equal for equal expressions of one view. */
    String canonical();

    default Plan.OutputType type() {
        return switch (this) {
            case KeyColumn(Column.Time _) -> Plan.OutputType.TIMESTAMP;
            case KeyColumn(var column) ->
                column.type() == Column.Type.TEXT ? Plan.OutputType.TEXT : Plan.OutputType.INTEGER;
            case Quantity quantity
            when quantity.term() instanceof Total.Extreme extreme && extreme.isTime() -> Plan.OutputType.TIMESTAMP;
            case Quantity quantity when quantity.isFloating() -> Plan.OutputType.DOUBLE;
            case Quantity quantity -> quantity.scale() == 0 ? Plan.OutputType.INTEGER : Plan.OutputType.DECIMAL;
        };
    }

    record KeyColumn(Column column) implements Expression {
        @Override
        public String canonical() {
            return column.name();
        }
    }
}
