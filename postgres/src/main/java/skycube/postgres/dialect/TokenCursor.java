package skycube.postgres.dialect;

import java.util.ArrayList;
import java.util.List;
import skycube.postgres.dialect.Expression.Form;
import skycube.postgres.text.Statement;
import skycube.postgres.text.Token;

/** A place in a statement, and the pieces of syntax there that take several tokens but hold no expression. */
final class TokenCursor {
    private static final String OPERATOR_SIGNS = "+-*/<>=~!@#%^&|`?";
    private static final int MAX_OPERATOR_TOKENS = 4;

    private final Statement statement;
    private int place;

    TokenCursor(Statement statement) {
        this.statement = statement;
    }

    boolean isAtEnd() {
        return place >= statement.tokens().size();
    }

    Token peek(int ahead) {
        return statement.at(place + ahead);
    }

    boolean has(String... wanted) {
        return statement.has(place, wanted);
    }

    /** Takes that many tokens as a keyword or sign, which is named for the first. */
    Expression take(int count) {
        return take(Form.SYNTAX, peek(0).value(), count);
    }

    Expression take(Form form, String name, int count) {
        int start = place;
        place = Math.min(place + count, statement.tokens().size());
        return Expression.leaf(form, name, statement.tokens().subList(start, place));
    }

    /** The tokens of the operator that stands here, if any. As in PostgreSQL, {@code *-} is two operators and {@code @-} is one. */
    List<String> operatorSigns() {
        var signs = new ArrayList<String>();
        while (signs.size() < MAX_OPERATOR_TOKENS
                && isOperatorSign(peek(signs.size()))
                && (signs.isEmpty() || peek(signs.size()).before().isEmpty())) {
            signs.add(peek(signs.size()).text());
        }
        while (signs.size() > 1 && String.join("", signs).matches("[-+*/<>=]+[-+]")) {
            signs.removeLast();
        }
        return signs;
    }

    /** How many tokens the name of a type takes that begins here. */
    int typeLength() {
        int end = place + (peek(1).is(".") ? 3 : 1);
        while (statement.at(end).kind() == Token.Kind.WORD
                && statement.at(end).value().matches("precision|varying")) {
            end++;
        }
        end = statement.has(end, "(") ? statement.closing(end) + 1 : end;
        end += statement.has(end + 1, "time", "zone") && !statement.has(end, "at") ? 3 : 0;
        while (statement.has(end, "[", "]")) {
            end += 2;
        }
        return end - place;
    }

    /** Takes the name of a type. The result is named as in {@code numeric(5,2)}, and leaves out {@code pg_catalog}. */
    Expression takeType() {
        place += peek(0).value().equals("pg_catalog") && peek(1).is(".") ? 2 : 0;
        int length = typeLength();
        var name = new StringBuilder();
        for (int ahead = 0; ahead < length; ahead++) {
            name.append(ahead > 0 && peek(ahead).isName() ? " " : "")
                    .append(peek(ahead).value());
        }
        boolean isQualified = peek(-1).is(".");
        Expression type = take(Form.SYNTAX, name.toString(), length);
        return isQualified ? new Expression(Form.SYNTAX, type.name(), List.of(), " " + type.written(), 0) : type;
    }

    /** Takes a text constant, and those that continue it on further lines. */
    Expression takeText() {
        var text = new StringBuilder(TextConstants.valueOf(peek(0)));
        int count = 1;
        while (peek(count).text().startsWith("'") && peek(count).before().contains("\n")) {
            text.append(TextConstants.valueOf(peek(count++)));
        }
        return take(Form.TEXT, text.toString(), count);
    }

    private static boolean isOperatorSign(Token token) {
        return token.kind() == Token.Kind.SYMBOL
                && !token.text().isEmpty()
                && OPERATOR_SIGNS.indexOf(token.text().charAt(0)) >= 0;
    }
}
