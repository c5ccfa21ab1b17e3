package skycube.sql;

import java.util.List;
import java.util.stream.Stream;
import skycube.cube.Formula;
import skycube.cube.FormulaOperator;

/** Reads {@code per_record(formula)}, which only the cutter writes. Inside it, each {@link FormulaOperator} is a function. */
record FormulaParser(QueryNameResolver names) {
    static boolean isFormula(SyntaxNode syntax) {
        return syntax instanceof SyntaxNode.Call call && call.function().equals("per_record");
    }

    /** A plain column is a formula too. */
    Formula argument(SyntaxNode syntax) {
        if (!(isFormula(syntax) && syntax instanceof SyntaxNode.Call call)) {
            if (syntax instanceof SyntaxNode.Word) {
                return parse(syntax);
            }
            throw syntax.at().refuse("expected an integer column");
        }
        if (!(argumentsOf(call) instanceof List<SyntaxNode> only && only.size() == 1)
                || !(parse(only.getFirst()) instanceof Formula.Apply formula)
                || formula.columns().findAny().isEmpty()
                || formula.nodes().count() > Formula.MAX_NODES) {
            throw call.at()
                    .refuse("per_record takes arithmetic on columns, of " + Formula.MAX_NODES + " terms at most");
        }
        return formula;
    }

    private Formula parse(SyntaxNode syntax) {
        return switch (syntax) {
            case SyntaxNode.Word word
            when names.requireColumn(word).isNumber() -> new Formula.Input(names.requireColumn(word));
            case SyntaxNode.Numeral(var _, var value, boolean floating)
            when floating -> new Formula.Real(value.doubleValue());
            case SyntaxNode.Numeral(var _, var value, var _)
            when value.scale() == 0 && value.unscaledValue().bitLength() < Long.SIZE ->
                new Formula.Whole(value.longValue());
            case SyntaxNode.Call call -> apply(call);
            default -> throw syntax.at().refuse("expected an integer column, an integer, a double or a function");
        };
    }

    private Formula apply(SyntaxNode.Call call) {
        FormulaOperator operator = Stream.of(FormulaOperator.values())
                .filter(known -> known.word().equals(call.function()))
                .findFirst()
                .orElseThrow(() -> call.at().refuse("a formula has no function " + call.function()));
        Formula[] operands = argumentsOf(call).stream().map(this::parse).toArray(Formula[]::new);
        return operator.tryOn(operands)
                .orElseThrow(() -> call.at().refuse(call.function() + " does not take these operands"));
    }

    private static List<SyntaxNode> argumentsOf(SyntaxNode.Call call) {
        if (call.within() != null || call.filter() != null) {
            throw call.at().refuse(call.function() + " is no aggregate, so it takes no FILTER or WITHIN GROUP");
        }
        return call.arguments();
    }
}
