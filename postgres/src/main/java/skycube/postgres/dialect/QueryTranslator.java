package skycube.postgres.dialect;

import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import skycube.duckdb.Quoting;
import skycube.duckdb.TypedColumn;
import skycube.postgres.dialect.Expression.Form;
import skycube.postgres.protocol.PgType;
import skycube.postgres.text.Statement;

/** Translates a query clause by clause. It takes the tables first, since the types of their columns decide how the rest is translated. */
public final class QueryTranslator {
    private static final String CLAUSES =
            "with|select|from|where|group|having|window|qualify|order|limit|offset|values";
    private static final Expression NOTHING = Expression.leaf(Form.SYNTAX, "", List.of());

    private final List<Expression> parts;
    /** By the place of each part, the keyword that begins its clause. */
    private final List<String> clauses = new ArrayList<>();

    private final Map<Integer, Value> translated = new HashMap<>();
    private final ColumnScope definitions;
    private final ColumnScope firstSelect;
    private ValueType firstColumn = ValueType.UNTYPED;

    private QueryTranslator(Expression query, ColumnScope outer) {
        parts = query.parts();
        definitions = outer.inner();
        firstSelect = definitions.inner();
        for (Expression part : parts) {
            clauses.add(part.is(Form.SYNTAX, CLAUSES) ? part.name() : clauses.isEmpty() ? "" : clauses.getLast());
        }
        for (int start = 0, end = 0; end <= parts.size(); end++) {
            if (end == parts.size() || at(end).is(Form.SYNTAX, "union|except|intersect")) {
                translateSelect(start, end, start == 0 ? firstSelect : definitions.inner());
                start = end;
            }
        }
    }

    /**
     * @param statement its parameters are filled in
     * @param tables it gives the columns of the tables with that name in lower case, in any schema
     */
    public static String toDuckDb(Statement statement, Function<String, List<TypedColumn>> tables) {
        var known = new HashMap<String, Map<String, ValueType>>();
        var scope = new ColumnScope(name -> known.computeIfAbsent(
                name,
                _ -> tables.apply(name).stream()
                        .collect(toMap(
                                TypedColumn::name,
                                column -> ValueType.of(PgType.of(column.type())),
                                (_, _) -> ValueType.UNKNOWN))));
        return translate(ExpressionParser.parse(statement.withPlainTokens()), scope)
                .sql();
    }

    /** The value has the type of the query's first column. */
    static Value translate(Expression query, ColumnScope outer) {
        return new QueryTranslator(query, outer).result(query);
    }

    private Value result(Expression query) {
        List<Value> operands = translated.entrySet().stream()
                .sorted(Map.Entry.comparingByKey())
                .map(Map.Entry::getValue)
                .toList();
        return Value.of(query, operands).typed(firstColumn == ValueType.UNTYPED ? ValueType.UNKNOWN : firstColumn);
    }

    private void translateSelect(int start, int end, ColumnScope scope) {
        for (int place = start; place < end; place++) {
            if (at(place).form() != Form.SYNTAX && isTable(place)) {
                translateTable(place, scope);
            }
        }
        for (int place = start; place < end; place++) {
            boolean isColumn = clauses.get(place).equals("select");
            if (isColumn && at(place).name().equals("*")) {
                scope.passInputsOn();
            }
            if (at(place).form() != Form.SYNTAX && !translated.containsKey(place)) {
                Value value = new ExpressionTranslator(scope).translate(at(place));
                translated.put(place, isColumn ? asColumn(value, place, scope) : value);
            }
        }
        if (!clauses.subList(start, end).contains("select")) {
            scope.passInputsOn();
        }
    }

    private boolean isTable(int place) {
        return switch (clauses.get(place)) {
            case "with", "" -> at(place).form() == Form.QUERY;
            case "from" -> at(place - 1).is(Form.SYNTAX, "from|join|lateral|,");
            default -> false;
        };
    }

    private void translateTable(int place, ColumnScope scope) {
        Expression table = at(place);
        Map<String, ValueType> columns = Map.of();
        if (table.form() == Form.QUERY) {
            var query = new QueryTranslator(table, scope);
            translated.put(place, query.result(table));
            columns = query.firstSelect.outputs();
        } else if (table.form() == Form.NAME) {
            columns = scope.table(table.name());
        }
        if (clauses.get(place).equals("with") && at(place - 1).is(Form.SYNTAX, "as|materialized")) {
            int name = place - 1;
            while (at(name).is(Form.SYNTAX, "as|not|materialized")) {
                name--;
            }
            // A name with a list of columns looks like a call. Those columns' types stay unknown.
            definitions.defineTable(at(name).name(), at(name).form() == Form.NAME ? columns : Map.of());
        } else if (at(place + 1).form() != Form.CALL
                && !(at(place + 1).is(Form.SYNTAX, "as") && at(place + 3).form() == Form.GROUP)) {
            scope.addInputs(columns);
        }
    }

    /** Notes the column's type under its name. One without an alias keeps its text as its name, however it is translated. */
    private Value asColumn(Value value, int place, ColumnScope scope) {
        boolean isAlias = at(place).form() == Form.NAME
                && at(place - 1).form() != Form.SYNTAX
                && !at(place - 2).is(Form.SYNTAX, "on");
        if (isAlias || at(place - 1).is(Form.SYNTAX, "on")) {
            return value;
        }
        Functions.requireOneValue(value);
        firstColumn = firstColumn == ValueType.UNTYPED ? value.type() : firstColumn;
        Expression next = at(place + 1);
        if (next.form() == Form.NAME || next.is(Form.SYNTAX, "as")) {
            scope.addOutput(at(next.form() == Form.NAME ? place + 1 : place + 2).name(), value.type());
        } else if (at(place).form() == Form.NAME) {
            scope.addOutput(value.name(), value.type());
        } else if (!value.sql().equals(at(place).text())
                && !at(place - 1).is(Form.SYNTAX, ":")
                && next.is(Form.SYNTAX, CLAUSES + "|union|except|intersect|[,)]|")) {
            return value.spelled(value.sql().strip() + " AS " + Quoting.identifier(Refusals.quoted(at(place))) + " ");
        }
        return value;
    }

    private Expression at(int place) {
        return place >= 0 && place < parts.size() ? parts.get(place) : NOTHING;
    }
}
