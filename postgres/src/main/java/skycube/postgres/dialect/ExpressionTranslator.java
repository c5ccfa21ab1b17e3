package skycube.postgres.dialect;

import static skycube.postgres.dialect.ValueType.BOOLEAN;
import static skycube.postgres.dialect.ValueType.DUCKDB_ONLY;

import java.util.ArrayList;
import java.util.List;
import skycube.postgres.dialect.Expression.Form;

/** Translates an expression from its operands up, and finds its type on the way. */
record ExpressionTranslator(ColumnScope scope) {
    Value translate(Expression expression) {
        return translate(expression, false);
    }

    /** @param isWantedWhole whether the expression around it has no use for a fraction */
    private Value translate(Expression expression, boolean isWantedWhole) {
        if (expression.form() == Form.QUERY) {
            return QueryTranslator.translate(expression, scope);
        }
        var operands = new ArrayList<Value>();
        boolean wantsWhole =
                expression.is(Form.GROUP, "\\(") ? isWantedWhole : Arithmetic.wantsWholeQuotient(expression);
        for (Expression operand : expression.operands()) {
            operands.add(translate(operand, wantsWhole));
        }
        Value value = Value.of(expression, Times.withConstantsRespelled(expression, operands));
        return switch (expression.form()) {
            case NUMBER -> value.typed(Arithmetic.typeOfConstant(value));
            case TEXT ->
                (expression.written().strip().startsWith("'") ? value : value.replacedByText(value.name()))
                        .typed(ValueType.UNTYPED);
            case NAME -> value.typed(typeOfName(expression.name()));
            case GROUP -> group(value);
            case CALL -> failingAtDoubtfulTie(Functions.translate(value));
            case CALL_WITH_CLAUSES -> Functions.withClauses(value);
            case CAST -> operands.size() == 1 ? failingAtDoubtfulTie(Casts.translate(value)) : value;
            case OPERATOR -> operator(value, isWantedWhole || scope.isOfCatalog());
            case QUERY, SYNTAX -> value;
        };
    }

    /** The catalog has no fractions. */
    private Value failingAtDoubtfulTie(Value value) {
        return scope.isOfCatalog() ? value : Arithmetic.failingAtDoubtfulTie(value);
    }

    private ValueType typeOfName(String name) {
        return switch (name) {
            case "null" -> ValueType.UNTYPED;
            case "true", "false" -> BOOLEAN;
            case "current_date" -> ValueType.DATE;
            case "current_timestamp" -> ValueType.TIME_OF_DISPUTED_ZONE;
            case "localtimestamp" -> ValueType.TIMESTAMP;
            default -> scope.typeOf(name);
        };
    }

    private static Value group(Value group) {
        if (!group.name().equals("case")) {
            return group.typed(group.name().equals("(") ? ValueType.commonTo(group.operands()) : DUCKDB_ONLY);
        }
        var results = new ArrayList<Value>();
        var operands = group.operands().iterator();
        Expression before = group.source();
        for (Expression part : group.source().parts()) {
            if (part.form() != Form.SYNTAX
                    && operands.next() instanceof Value operand
                    && before.is(Form.SYNTAX, "then|else")) {
                results.add(operand);
            }
            before = part;
        }
        return Arithmetic.choice(group, results);
    }

    private static Value operator(Value value, boolean isWantedWhole) {
        List<Value> operands = value.operands();
        String name = value.name().replaceFirst("^not ", "");
        if (name.matches("is .*|in|in list|between|[<>=!]=|<>|[<>=]")) {
            return Comparisons.translate(value).typed(BOOLEAN);
        }
        if (operands.size() < 2 && !name.matches("[\\[.]")) {
            return value.typed(name.equals("prefix not") ? BOOLEAN : ValueType.commonTo(operands));
        }
        return switch (name) {
            case "and", "or", "^@" -> value.typed(BOOLEAN);
            case "like", "ilike", "~~", "!~~", "~~*", "!~~*" ->
                Patterns.like(value).typed(BOOLEAN);
            case "~", "!~", "~*", "!~*" -> Patterns.match(value).typed(BOOLEAN);
            case "similar" -> Patterns.similar(value).typed(BOOLEAN);
            case "+", "-", "*", "%", "^", "&", "|", "<<", ">>" -> Arithmetic.translate(value);
            case "/" -> Arithmetic.quotient(value, isWantedWhole);
            case "||" -> Functions.concatenation(value);
            case "at time zone" -> Times.inZone(value, 0, 1);
            case "[" -> ArraysAndJson.subscript(value);
            case "@>", "<@", "&&" -> ArraysAndJson.containment(value).typed(BOOLEAN);
            case "->", "->>" -> ArraysAndJson.member(value);
            default -> value.typed(DUCKDB_ONLY);
        };
    }
}
