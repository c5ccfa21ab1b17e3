package skycube.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.BailErrorStrategy;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.atn.PredictionMode;
import org.antlr.v4.runtime.misc.ParseCancellationException;
import skycube.sql.grammar.DialectLexer;
import skycube.sql.grammar.DialectParser;

/** The generated parser, made to stop at the first fault, to explain it, and to refuse what would exhaust it. */
final class StrictParser extends DialectParser {
    private static final int MAX_LENGTH = 65_536;

    /** A pair of parentheses takes seven rules, so this is 40 pairs. */
    private static final int MAX_RULE_DEPTH = 290;

    /** A chain of operators is as deep as it is long. */
    private static final int MAX_OPERATORS = 256;

    private static final Set<String> OPERATORS = Set.of("+", "-", "*", "/");
    private static final Pattern ODD_SPACE = Pattern.compile("[\\p{Zs}\\p{Cf}&&[^ ]]");
    private static final String FORM =
            "SELECT ... FROM ... [WHERE ...] [GROUP BY ...] [HAVING ...] [ORDER BY ...] [LIMIT n]";

    private int operators;

    private StrictParser(String sql) {
        super(new CommonTokenStream(new DialectLexer(CharStreams.fromString(sql))));
        removeErrorListeners();
        setErrorHandler(new BailErrorStrategy());
        getInterpreter().setPredictionMode(PredictionMode.SLL);
    }

    static QueryContext query(String sql) {
        if (sql.length() > MAX_LENGTH) {
            throw new SqlException("the text is longer than " + MAX_LENGTH + " characters; shorten its lists", 1, 1);
        }
        if (!UTF_8.newEncoder().canEncode(sql)) {
            throw new SqlException("the text holds half of a surrogate pair; send valid Unicode", 1, 1);
        }
        if (sql.indexOf('\0') >= 0) {
            throw new SqlException(
                    "the text holds a NUL character, at which DuckDB would end it; match one with LIKE and _", 1, 1);
        }
        boolean hasOddSpace = ODD_SPACE.matcher(sql).find();
        var parser = new StrictParser(sql);
        try {
            QueryContext query = parser.query();
            ((CommonTokenStream) parser.getTokenStream())
                    .getTokens().stream()
                            .filter(token -> token.getType() == COMMENT)
                            .forEach(comment -> checkComment(comment, hasOddSpace));
            return query;
        } catch (ParseCancellationException e) {
            throw parser.refuse(parser.fault());
        }
    }

    /**
     * In DuckDB, comments nest. DuckDB also replaces unusual spaces outside quotes, in a pass that takes a quote in such a
     * comment for a real one, and so changes the literals after it.
     */
    private static void checkComment(Token comment, boolean hasOddSpace) {
        if (comment.getText().indexOf("/*", 2) >= 0) {
            throw Parser.at(comment).refuse("a comment may not hold /*; write -- before each line instead");
        }
        if (hasOddSpace) {
            throw Parser.at(comment)
                    .refuse("a text with spaces beyond ASCII may have no such comment; write -- instead");
        }
    }

    @Override
    public void enterRule(ParserRuleContext context, int state, int rule) {
        super.enterRule(context, state, rule);
        if (context.depth() > MAX_RULE_DEPTH) {
            throw refuse("this is nested too deeply; use fewer parentheses");
        }
    }

    @Override
    public Token consume() {
        if (OPERATORS.contains(getCurrentToken().getText()) && ++operators > MAX_OPERATORS) {
            throw refuse("a query may have " + MAX_OPERATORS + " arithmetic operators at most; split it");
        }
        return super.consume();
    }

    private String fault() {
        Token token = getCurrentToken();
        String text = token.getText()
                .codePoints()
                .limit(40)
                .mapToObj(Character::toString)
                .collect(Collectors.joining());
        return switch (token.getType()) {
            case Token.EOF -> "the text ends too soon; a query is " + FORM;
            case FOREIGN ->
                text.toUpperCase(Locale.ROOT) + " is not supported; if it is meant as a name, put it in double quotes";
            case STRAY ->
                text.equals("'") || text.equals("\"") ? "this quote is never closed" : "unexpected character " + text;
            default -> "unexpected " + text + "; a query is " + FORM;
        };
    }

    private SqlException refuse(String problem) {
        return Parser.at(getCurrentToken()).refuse(problem);
    }
}
