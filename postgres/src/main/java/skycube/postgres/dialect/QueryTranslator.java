package skycube.postgres.dialect;

import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
    private static final String FUNCTIONS_OF_ONE_COLUMN = "generate_series|unnest|regexp_split_to_table";
    /** The parser takes them for names. */
    private static final String WORDS_AFTER_TABLE =
            "cross|inner|left|right|full|natural|semi|anti|asof|positional|(un)?pivot|tablesample";

    private static final Expression NOTHING = Expression.leaf(Form.SYNTAX, "", List.of());

    private final List<Expression> parts;
    /** By the place of each part, the keyword that begins its clause. */
    private final List<String> clauses = new ArrayList<>();

    private final Map<Integer, Value> translated = new HashMap<>();

    /** The present SELECT's columns without an alias, by the names that PostgreSQL gives them. DuckDB names them by their texts. */
    private final Map<String, Value> byImpliedName = new HashMap<>();

    private final ColumnScope definitions;
    private final ColumnScope firstSelect;
    private final SelectedColumns selected = new SelectedColumns();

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
        return toDuckDb(
                statement,
                new ColumnScope(
                        name -> known.computeIfAbsent(
                                name,
                                _ -> tables.apply(name).stream()
                                        .collect(toMap(
                                                TypedColumn::name,
                                                column -> ValueType.of(PgType.of(column.type())),
                                                (_, _) -> ValueType.UNKNOWN))),
                        false));
    }

    /** For a statement about the catalog. Only PostgreSQL's clients write those, so a quotient of integers is whole. */
    public static String aboutCatalogToDuckDb(Statement statement) {
        return toDuckDb(statement, new ColumnScope(_ -> Map.of(), true));
    }

    private static String toDuckDb(Statement statement, ColumnScope scope) {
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
        return Value.of(query, operands).typed(selected.firstType());
    }

    private void translateSelect(int start, int end, ColumnScope scope) {
        byImpliedName.clear();
        for (int place = start; place < end; place++) {
            if (at(place).form() != Form.SYNTAX && isTable(place)) {
                translateTable(place, scope);
            }
        }
        for (int place = start; place < end; place++) {
            boolean isColumn = clauses.get(place).equals("select");
            if (at(place).is(Form.SYNTAX, "select")) {
                selected.beginRow();
            }
            if (isColumn && at(place).name().equals("*")) {
                scope.passInputsOn();
                selected.forgetPlaces();
            }
            if (at(place).is(Form.SYNTAX, "by") && at(place - 1).is(Form.SYNTAX, "union|all")) {
                selected.forgetPlaces();
            }
            if (at(place).form() != Form.SYNTAX && !translated.containsKey(place)) {
                Value value = new ExpressionTranslator(scope).translate(at(place));
                translated.put(place, isColumn ? asColumn(value, place, scope) : orSortedColumn(value, place, scope));
                if (clauses.get(place).equals("values")) {
                    selected.beginRow();
                    value.operands().forEach(column -> selected.add("", column.type()));
                }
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
        List<ValueType> types = List.of();
        if (table.form() == Form.QUERY) {
            var query = new QueryTranslator(table, scope);
            translated.put(place, query.result(table));
            columns = query.selected.byName(query.firstSelect.outputs());
            types = query.selected.types();
        } else if (table.form() == Form.NAME) {
            columns = scope.table(table.name());
        } else if (aliasOfFunction(place).orElse(null) instanceof Expression alias) {
            Value call = new ExpressionTranslator(scope).translate(table);
            translated.put(
                    place,
                    call.spelled("(FROM %s AS %2$s(%2$s))"
                            .formatted(call.sql().strip(), alias.text().strip())));
            columns = Map.of(alias.name(), ValueType.UNKNOWN);
        }
        if (clauses.get(place).equals("with") && at(place - 1).is(Form.SYNTAX, "as|materialized")) {
            int name = place - 1;
            while (at(name).is(Form.SYNTAX, "as|not|materialized")) {
                name--;
            }
            definitions.defineTable(at(name).name(), renamed(columns, types, at(name)));
        } else {
            scope.addInputs(renamed(columns, types, at(at(place + 1).is(Form.SYNTAX, "as") ? place + 3 : place + 1)));
        }
    }

    /** @param list it names a table's columns anew if it looks like a call, as in {@code t(a, b)}, or is the parentheses after an alias */
    private static Map<String, ValueType> renamed(
            Map<String, ValueType> columns, List<ValueType> types, Expression list) {
        if (list.form() != Form.CALL && list.form() != Form.GROUP) {
            return columns;
        }
        var renamed = new HashMap<String, ValueType>();
        List<Expression> names = list.operands();
        for (int place = 0; place < names.size(); place++) {
            renamed.put(names.get(place).name(), place < types.size() ? types.get(place) : ValueType.UNKNOWN);
        }
        return renamed;
    }

    /**
     * In {@code FROM generate_series(1, 3) g}, PostgreSQL gives the alias to the column too. DuckDB names the column for the function,
     * and {@code g} is a struct there. It is empty for a query that uses DuckDB's name.
     */
    private Optional<Expression> aliasOfFunction(int place) {
        boolean hasAs = at(place + 1).is(Form.SYNTAX, "as");
        boolean hasOnlyAlias = hasAs
                ? at(place + 3).form() != Form.GROUP
                : at(place + 1).form() == Form.NAME && !at(place + 1).is(Form.NAME, WORDS_AFTER_TABLE);
        boolean isRenamed = hasOnlyAlias
                && at(place).is(Form.CALL, FUNCTIONS_OF_ONE_COLUMN)
                && parts.stream().noneMatch(part -> part.contains(name -> name.is(Form.NAME, FUNCTIONS_OF_ONE_COLUMN)));
        return Optional.of(at(place + (hasAs ? 2 : 1))).filter(_ -> isRenamed);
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
        Expression next = at(place + 1);
        Expression name = next.is(Form.SYNTAX, "as") ? at(place + 2) : next.form() == Form.NAME ? next : at(place);
        boolean isNamed = name.form() == Form.NAME || next.is(Form.SYNTAX, "as");
        selected.add(isNamed ? name.name() : "", value.type());
        if (!isNamed) {
            impliedNameOf(at(place)).ifPresent(implied -> byImpliedName.putIfAbsent(implied, value));
        }
        if (isNamed) {
            scope.addOutput(name.name(), value.type());
        } else if (!value.sql().equals(at(place).text())
                && !at(place - 1).is(Form.SYNTAX, ":")
                && next.is(Form.SYNTAX, CLAUSES + "|union|except|intersect|[,)]|")) {
            return value.spelled(value.sql().strip() + " AS " + Quoting.identifier(Refusals.quoted(at(place))) + " ");
        }
        return value;
    }

    /** A cast, a subscript, parentheses and the ELSE of a CASE pass a column's name on. */
    private static Optional<String> impliedNameOf(Expression column) {
        List<Expression> operands = column.operands();
        if (column.form() == Form.NAME) {
            return Optional.of(column.name());
        }
        if (operands.isEmpty()) {
            return Optional.empty();
        }
        if (column.form() == Form.CAST
                || column.is(Form.OPERATOR, "\\[|collate")
                || (column.is(Form.GROUP, "\\(") && operands.size() == 1)) {
            return impliedNameOf(operands.getFirst());
        }
        return column.is(Form.GROUP, "case") && column.hasKeyword("else")
                ? impliedNameOf(operands.getLast())
                : Optional.empty();
    }

    /** A bare name in ORDER BY is a selected column before it is one of a table. */
    private Value orSortedColumn(Value value, int place, ColumnScope scope) {
        boolean isBareName = clauses.get(place).equals("order")
                && at(place - 1).is(Form.SYNTAX, "by|,")
                && at(place).form() == Form.NAME
                && !at(place).text().contains(".")
                && !scope.outputs().containsKey(value.name());
        return isBareName && byImpliedName.get(value.name()) instanceof Value column
                ? value.spelled(column.delimited())
                : value;
    }

    private Expression at(int place) {
        return place >= 0 && place < parts.size() ? parts.get(place) : NOTHING;
    }
}
