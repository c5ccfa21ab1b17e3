package skycube.sql;

import skycube.cube.Column;

/** A value of a group. */
sealed interface Expression permits Expression.KeyColumn, TypedNumber {
    /** Text that is equal for equal expressions of one view. */
    String canonical();

    default Plan.OutputType type() {
        return switch (this) {
            case KeyColumn(Column.Time _) -> Plan.OutputType.TIMESTAMP;
            case KeyColumn(var column) ->
                column.type() == Column.Type.TEXT ? Plan.OutputType.TEXT : Plan.OutputType.INTEGER;
            case TypedNumber quantity
            when quantity.term() instanceof AggregateTerm.Extreme extreme && extreme.isTime() ->
                Plan.OutputType.TIMESTAMP;
            case TypedNumber quantity when quantity.isFloating() -> Plan.OutputType.DOUBLE;
            case TypedNumber quantity -> quantity.scale() == 0 ? Plan.OutputType.INTEGER : Plan.OutputType.DECIMAL;
        };
    }

    record KeyColumn(Column column) implements Expression {
        @Override
        public String canonical() {
            return column.name();
        }
    }
}
