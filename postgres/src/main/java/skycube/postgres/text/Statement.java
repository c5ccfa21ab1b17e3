package skycube.postgres.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import skycube.postgres.protocol.SqlState;

/** One statement, without its semicolon. */
public record Statement(List<Token> tokens) {
    public static final Statement EMPTY = new Statement(List.of());

    private static final int MAX_PARAMETERS = 65_535;
    private static final Pattern INSERTED_LIST = Pattern.compile(" (\\[|(NOT )?IN )");
    private static final Token NOTHING = new Token(Token.Kind.SYMBOL, "", "");

    private static final Set<String> WORDS_BEFORE_VALUES = Set.of(
            ("select distinct where having qualify on by limit offset and or not between symmetric like ilike escape"
                            + " case when then else from for zone")
                    .split(" "));

    /** The statements of a text that are not empty. */
    public static List<Statement> allIn(String sql) {
        var statements = new ArrayList<Statement>();
        List<Token> tokens = Lexer.tokens(sql);
        for (int start = 0, end = 0; end <= tokens.size(); end++) {
            if (end == tokens.size() || tokens.get(end).is(";")) {
                if (start < end) {
                    statements.add(new Statement(List.copyOf(tokens.subList(start, end))));
                }
                start = end + 1;
            }
        }
        return statements;
    }

    /** Beyond either end there is a token that matches nothing. */
    public Token at(int place) {
        return place >= 0 && place < tokens.size() ? tokens.get(place) : NOTHING;
    }

    /** Whether those words and symbols stand from that place on. */
    public boolean has(int place, String... wanted) {
        return IntStream.range(0, wanted.length).allMatch(i -> at(place + i).is(wanted[i]));
    }

    /** The place of the parenthesis that closes the one at that place, or the end. */
    public int closing(int opening) {
        int place = opening;
        for (int depth = 0; place < tokens.size(); place++) {
            depth += at(place).is("(") ? 1 : at(place).is(")") ? -1 : 0;
            if (depth == 0) {
                break;
            }
        }
        return place;
    }

    /** Whether a parenthesis at that place follows no name that would make it part of a call or a list. */
    boolean opensGroup(int place) {
        Token before = at(place - 1);
        return has(place, "(")
                && (!before.isName()
                        || WORDS_BEFORE_VALUES.contains(before.value())
                        || has(place - 2, "select", "all"));
    }

    public Statement part(int from, int to) {
        return new Statement(tokens.subList(Math.min(from, to), to));
    }

    /** The greatest number that a parameter has. */
    public int parameterCount() {
        return tokens.stream()
                .filter(token -> token.kind() == Token.Kind.PARAMETER)
                .mapToInt(Statement::numberOf)
                .max()
                .orElse(0);
    }

    /**
     * The statement without the name of the default schema, and with the constants that stand for parameters cut into tokens. A list of
     * those stays one token, since it may be very long.
     */
    public Statement withPlainTokens() {
        var plain = new ArrayList<Token>();
        var space = new StringBuilder();
        for (int place = 0; place < tokens.size(); place++) {
            Token token = at(place);
            space.append(token.before());
            if (token.isName() && token.value().equals("public") && has(place + 1, ".")) {
                place++;
                continue;
            }
            boolean isConstant = token.kind() == Token.Kind.INSERTED
                    && !INSERTED_LIST.matcher(token.text()).lookingAt();
            plain.addAll(
                    isConstant
                            ? Lexer.tokens(space + token.text())
                            : List.of(new Token(token.kind(), space.toString(), token.text())));
            space.setLength(0);
        }
        return new Statement(plain);
    }

    /** Whether {@code pg_catalog} stands at that place in a cast to an ordinary type, which needs no catalog. */
    public boolean qualifiesTypeAt(int place) {
        return has(place, "pg_catalog", ".")
                && (has(place - 1, "::") || has(place - 1, "as"))
                && !at(place + 2).value().matches("reg\\w+|pg_\\w+|\\w+vector|char");
    }

    public String text() {
        var text = new StringBuilder();
        tokens.forEach(token -> text.append(token.before()).append(token.text()));
        return text.toString();
    }

    static int numberOf(Token parameter) {
        int number = parameter.text().length() > 6
                ? 0
                : Integer.parseInt(parameter.text().substring(1));
        if (number < 1 || number > MAX_PARAMETERS) {
            throw SqlState.UNDEFINED_PARAMETER.error("parameters are numbered from 1 to " + MAX_PARAMETERS);
        }
        return number;
    }
}
