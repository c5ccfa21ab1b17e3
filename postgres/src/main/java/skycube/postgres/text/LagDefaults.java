package skycube.postgres.text;

import java.util.ArrayList;
import java.util.List;

/**
 * DuckDB rounds the default of {@code lag} or {@code lead} to the type of the first argument, while PostgreSQL finds a type for both. So
 * {@code lag(x, 1, $1)} becomes {@code lag(if(false, $1, x), 1, $1)}.
 */
public final class LagDefaults {
    private static final List<Token> CHOICE = Lexer.tokens("if(false,");

    private LagDefaults() {}

    public static Statement widened(Statement statement) {
        var tokens = new ArrayList<Token>();
        for (int place = 0; place < statement.tokens().size(); place++) {
            tokens.add(statement.at(place));
            if (!isLag(statement.at(place - 1)) || !statement.has(place, "(")) {
                continue;
            }
            List<Integer> commas = statement.commasWithin(place);
            int end = statement.closing(place);
            Statement fallback = commas.size() == 2 ? statement.part(commas.getLast() + 1, end) : Statement.EMPTY;
            if (fallback.parameterCount() > 0 && !statement.has(end - 1, "nulls")) {
                tokens.addAll(CHOICE);
                tokens.addAll(fallback.tokens());
                tokens.add(statement.at(commas.getFirst()));
                tokens.addAll(statement.part(place + 1, commas.getFirst()).tokens());
                tokens.add(statement.at(end));
                tokens.addAll(statement.part(commas.getFirst(), end).tokens());
                place = end - 1;
            }
        }
        return new Statement(tokens);
    }

    private static boolean isLag(Token token) {
        return token.is("lag") || token.is("lead");
    }
}
