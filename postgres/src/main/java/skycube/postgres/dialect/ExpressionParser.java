package skycube.postgres.dialect;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import skycube.postgres.dialect.Expression.Form;
import skycube.postgres.text.Statement;
import skycube.postgres.text.Token;

/**
 * Finds the expressions of a statement, by PostgreSQL's precedence of operators. Clauses stay flat lists of keywords and expressions.
 * It rejects no syntax: what it does not know is kept as it is, for DuckDB to judge.
 */
final class ExpressionParser {
    /** From the loosest to the tightest. */
    private enum Level {
        NONE,
        OR,
        AND,
        NOT,
        IS,
        COMPARISON,
        PATTERN,
        OTHER,
        SUM,
        PRODUCT,
        POWER,
        ZONE,
        SIGN,
        POSTFIX
    }

    /** @param length how many tokens it takes */
    private record Operator(String name, Level level, int length, boolean hasRightOperand) {}

    private static final Set<String> KEYWORDS =
            Set.of(("and as asc both by desc distinct else end escape except fetch for from group having"
                            + " in intersect into join lateral leading limit materialized offset on or order placing qualify recursive select"
                            + " symmetric then trailing union using values when where window with")
                    .split(" "));

    private static final Pattern TYPE_BEFORE_CONSTANT = Pattern.compile(
            "date|time(stamp)?(tz)?|numeric|dec(imal)?|float[48]?|real|double|(small|big)?int(eger|[248])?|(var|bp)?char(acter)?"
                    + "|text|bool(ean)?|json|bytea|x|b");
    private static final Pattern UNIT = Pattern.compile(
            "(year|quarter|month|week|day|hour|minute|(milli|micro)?second|decade)s?|century|centuries|millenni(um|a)");

    /** Each level takes several frames of the stack, here and in the translation. */
    private static final int MAX_NESTING = 200;

    private final TokenCursor cursor;
    private int depth;

    private ExpressionParser(Statement statement) {
        cursor = new TokenCursor(statement);
    }

    static Expression parse(Statement statement) {
        return Expression.of(Form.QUERY, "", new ExpressionParser(statement).upTo("", new ArrayList<>()));
    }

    /** Adds what stands before that closing token, and the token itself. */
    private List<Expression> upTo(String closing, List<Expression> parts) {
        while (!cursor.isAtEnd()) {
            if (cursor.has(closing)) {
                parts.add(cursor.take(1));
                break;
            }
            boolean isAlias = cursor.peek(-1).is("as") && cursor.peek(0).isName();
            parts.add(isAlias || !beginsExpression() ? cursor.take(1) : expression(Level.NONE));
        }
        return parts;
    }

    private boolean beginsExpression() {
        Token token = cursor.peek(0);
        return switch (token.kind()) {
            case WORD -> !KEYWORDS.contains(token.value()) && (!token.is("all") || cursor.has("all", "("));
            case SYMBOL -> token.text().matches("[-+~@(\\[{]") && !cursor.has("-", ">");
            default -> true;
        };
    }

    private Expression expression(Level above) {
        Refusals.requireDepth(++depth, MAX_NESTING);
        Expression left = operand();
        for (Operator next = operator(); next.level.compareTo(above) > 0; next = operator()) {
            left = applied(next, left);
        }
        depth--;
        return left;
    }

    private void addExpression(Level above, List<Expression> parts) {
        if (beginsExpression()) {
            parts.add(expression(above));
        }
    }

    private Expression applied(Operator operator, Expression left) {
        var parts = new ArrayList<>(List.of(left));
        do {
            parts.add(cursor.take(operator.length));
            if (operator.hasRightOperand) {
                addExpression(operator.level, parts);
            }
        } while (operator.level.compareTo(Level.AND) <= 0 && cursor.has(operator.name));
        if (operator.name.equals("::")) {
            parts.add(cursor.takeType());
            return Expression.of(Form.CAST, parts.getLast().name(), parts);
        }
        if (operator.name.equals("[")) {
            upTo("]", parts);
        } else if (operator.name.equals(".") && cursor.has("(")) {
            parts.add(group());
        } else if (operator.name.endsWith("in") && parts.getLast().is(Form.GROUP, "\\(")) {
            parts.addAll(parts.removeLast().parts());
        } else if (operator.level == Level.PATTERN
                && cursor.has(operator.name.endsWith("between") ? "and" : "escape")) {
            parts.add(cursor.take(1));
            addExpression(Level.PATTERN, parts);
        }
        boolean lacksOperand = operator.hasRightOperand && parts.size() == 2;
        return Expression.of(Form.OPERATOR, lacksOperand ? "" : operator.name, parts);
    }

    /** The operator that follows an operand here. Its level is NONE if there is none. */
    private Operator operator() {
        Token token = cursor.peek(0);
        if (token.kind() == Token.Kind.WORD) {
            return wordOperator();
        }
        if (token.kind() == Token.Kind.INSERTED && !token.text().strip().startsWith("[")) {
            return new Operator("in list", Level.PATTERN, 1, false);
        }
        if (token.text().matches("::|\\[") || (token.is(".") && cursor.peek(1).isName())) {
            return new Operator(token.text(), Level.POSTFIX, token.is(".") ? 2 : 1, false);
        }
        List<String> signs = cursor.operatorSigns();
        String name = String.join("", signs);
        Level level = switch (name) {
            case "", "=>" -> Level.NONE;
            // Before anything but a key of JSON, this arrow begins the body of a lambda.
            case "->" -> cursor.peek(2).kind() == Token.Kind.STRING ? Level.OTHER : Level.NONE;
            case "=", "==", "<>", "!=", "<", "<=", ">", ">=" -> Level.COMPARISON;
            case "+", "-" -> Level.SUM;
            case "*", "/", "//", "%" -> Level.PRODUCT;
            case "^", "**" -> Level.POWER;
            default -> Level.OTHER;
        };
        return new Operator(name, level, signs.size(), true);
    }

    private Operator wordOperator() {
        int negation = cursor.has("not") ? 1 : 0;
        String word = cursor.peek(negation).value();
        String name = (negation == 1 ? "not " : "") + word;
        if (word.matches("in|between|i?like|glob|similar")) {
            return new Operator(name, Level.PATTERN, negation + (word.equals("similar") ? 2 : 1), true);
        }
        if (cursor.has("is")) {
            int last = cursor.has("is", "not") ? 2 : 1;
            boolean isDistinct = cursor.peek(last).is("distinct");
            return new Operator(
                    (last == 2 ? "is not " : "is ") + cursor.peek(last).value(),
                    Level.IS,
                    last + (isDistinct ? 2 : 1),
                    isDistinct);
        }
        return switch (name) {
            case "or" -> new Operator(name, Level.OR, 1, true);
            case "and" -> new Operator(name, Level.AND, 1, true);
            case "isnull" -> new Operator("is null", Level.IS, 1, false);
            case "notnull" -> new Operator("is not null", Level.IS, 1, false);
            case "collate" -> new Operator(name, Level.SIGN, 2, false);
            default ->
                new Operator("at time zone", cursor.has("at", "time", "zone") ? Level.ZONE : Level.NONE, 3, true);
        };
    }

    private Expression operand() {
        Token token = cursor.peek(0);
        if (token.is("not") || token.text().matches("[-+~@]")) {
            var parts = new ArrayList<>(List.of(cursor.take(1)));
            addExpression(token.is("not") ? Level.NOT : token.text().matches("[-+]") ? Level.SIGN : Level.OTHER, parts);
            return Expression.of(Form.OPERATOR, "prefix " + token.value(), parts);
        }
        return switch (token.kind()) {
            case NUMBER -> cursor.take(Form.NUMBER, token.text(), 1);
            case STRING -> cursor.takeText();
            case SYMBOL -> group();
            case PARAMETER, INSERTED -> cursor.take(Form.NAME, "", 1);
            case WORD, QUOTED_NAME -> token.is("case") ? group() : named();
        };
    }

    private Expression group() {
        Expression opening = cursor.take(1);
        String closing = switch (opening.name()) {
            case "(" -> ")";
            case "[" -> "]";
            case "{" -> "}";
            default -> "end";
        };
        List<Expression> parts = upTo(closing, new ArrayList<>(List.of(opening)));
        return Expression.of(holdsQuery(parts) ? Form.QUERY : Form.GROUP, opening.name(), parts);
    }

    private static boolean holdsQuery(List<Expression> parts) {
        return parts.stream().anyMatch(part -> part.is(Form.SYNTAX, "select|values|from|union|except|intersect|join"));
    }

    private Expression named() {
        String word = cursor.peek(0).kind() == Token.Kind.WORD ? cursor.peek(0).value() : "";
        if (TYPE_BEFORE_CONSTANT.matcher(word).matches()
                && cursor.peek(cursor.typeLength()).kind() == Token.Kind.STRING) {
            Expression type = cursor.takeType();
            return Expression.of(Form.CAST, type.name(), List.of(type, cursor.takeText()));
        }
        Token next = cursor.peek(1);
        if (word.equals("interval")
                && (next.is("(") || next.kind() == Token.Kind.STRING || next.kind() == Token.Kind.NUMBER)) {
            var parts = new ArrayList<>(List.of(cursor.take(1), operand()));
            if (UNIT.matcher(cursor.peek(0).value()).matches()) {
                parts.add(cursor.take(1));
            }
            return Expression.of(Form.CALL, word, parts);
        }
        if (word.equals("array") && next.is("[")) {
            return Expression.of(Form.CALL, word, List.of(cursor.take(1), group()));
        }
        int length = 1;
        while (cursor.peek(length).is(".")) {
            length += 2;
        }
        String name = cursor.peek(length - 1).value();
        return cursor.peek(length).is("(")
                ? call(length > 1 ? "qualified " + name : name, length)
                : cursor.take(Form.NAME, name, length);
    }

    private Expression call(String name, int length) {
        var parts = new ArrayList<>(List.of(cursor.take(length)));
        if (name.matches("(try_)?cast")) {
            parts.add(cursor.take(1));
            upTo("as", parts);
            Expression type = cursor.takeType();
            parts.add(type);
            return Expression.of(Form.CAST, type.name(), upTo(")", parts));
        }
        boolean isOfQuery = cursor.peek(1).text().matches("(?i)select|with|values|from");
        Expression arguments = group();
        parts.addAll(isOfQuery ? List.of(arguments) : arguments.parts());
        var clauses = new ArrayList<>(List.of(Expression.of(Form.CALL, name, parts)));
        while (cursor.has("within", "group", "(") || cursor.has("filter", "(") || cursor.has("over")) {
            clauses.add(cursor.take(cursor.has("within") ? 2 : 1));
            clauses.add(cursor.has("(") ? group() : cursor.take(1));
        }
        return clauses.size() == 1 ? clauses.getFirst() : Expression.of(Form.CALL_WITH_CLAUSES, name, clauses);
    }
}
