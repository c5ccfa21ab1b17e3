package skycube.postgres.text;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skycube.postgres.protocol.SqlState;

/** Cuts text into {@link Token}s by PostgreSQL's rules, which are DuckDB's too. It takes linear time. */
final class Lexer {
    private static final List<String> LONG_SYMBOLS = List.of("::", "!~~*", "!~~", "!~*", "!~", "~~*", "~~", "~*");

    /** They take some 4 MB. A list of 10,000 values needs half as many. */
    private static final int MAX_TOKENS = 40_000;

    /** DuckDB takes no more either. It bounds the work of finding each parenthesis's partner. */
    private static final int MAX_DEPTH = 1_000;

    private static final Pattern NUMBER = Pattern.compile("\\.?\\d[\\d._]*+([eE][-+]?\\d++)?");

    private final String sql;
    private final Matcher number;
    private int at;

    private Lexer(String sql) {
        this.sql = sql;
        number = NUMBER.matcher(sql);
    }

    static List<Token> tokens(String sql) {
        var lexer = new Lexer(sql);
        var tokens = new ArrayList<Token>();
        int depth = 0;
        for (String before = lexer.space(); lexer.at < sql.length(); before = lexer.space()) {
            if (tokens.size() == MAX_TOKENS) {
                throw SqlState.PROGRAM_LIMIT_EXCEEDED.error(
                        "a text may have " + MAX_TOKENS + " words, numbers and signs; shorten its lists");
            }
            int start = lexer.at;
            tokens.add(new Token(lexer.token(), before, sql.substring(start, lexer.at)));
            depth = Math.max(
                    0, depth + (tokens.getLast().is("(") ? 1 : tokens.getLast().is(")") ? -1 : 0));
            if (depth > MAX_DEPTH) {
                throw SqlState.PROGRAM_LIMIT_EXCEEDED.error("a text may nest " + MAX_DEPTH + " parentheses; split it");
            }
        }
        return tokens;
    }

    /** Comments become spaces, so that lines and columns stay as they were. */
    private String space() {
        int start = at;
        for (int last = -1; last < at; ) {
            last = at;
            skipWhile(c -> c == ' ' || (c >= '\t' && c <= '\r'));
            if (sql.startsWith("--", at)) {
                skipWhile(c -> c != '\n' && c != '\r');
            } else if (sql.startsWith("/*", at)) {
                skipComment();
            }
        }
        var space = new StringBuilder();
        sql.substring(start, at).codePoints().forEach(c -> space.append(c == '\n' ? '\n' : ' '));
        return space.toString();
    }

    private void skipComment() {
        int depth = 0;
        do {
            requireMore("comment");
            int change = sql.startsWith("/*", at) ? 1 : sql.startsWith("*/", at) ? -1 : 0;
            depth += change;
            at += change == 0 ? 1 : 2;
        } while (depth > 0);
    }

    private Token.Kind token() {
        char first = sql.charAt(at);
        if (first == '"' || first == '\'' || sql.regionMatches(true, at, "e'", 0, 2)) {
            skipQuoted();
            return first == '"' ? Token.Kind.QUOTED_NAME : Token.Kind.STRING;
        }
        if (first == '$') {
            return afterDollar();
        }
        if ((isDigit(first) || first == '.') && number.region(at, sql.length()).lookingAt()) {
            at = number.end();
            return Token.Kind.NUMBER;
        }
        if (isLetter(first)) {
            skipWhile(c -> isLetter(c) || isDigit(c) || c == '$');
            return Token.Kind.WORD;
        }
        at += LONG_SYMBOLS.stream()
                .filter(symbol -> sql.startsWith(symbol, at))
                .findFirst()
                .map(String::length)
                .orElse(1);
        return Token.Kind.SYMBOL;
    }

    /** A doubled quote stands for one. After an E, a backslash escapes the next character too. */
    private void skipQuoted() {
        boolean hasEscapes = isLetter(sql.charAt(at));
        at += hasEscapes ? 1 : 0;
        String quote = sql.substring(at, ++at);
        while (true) {
            requireMore("quote");
            boolean isPair = sql.startsWith(quote + quote, at) || (hasEscapes && sql.charAt(at) == '\\');
            boolean isEnd = !isPair && sql.startsWith(quote, at);
            at += isPair ? 2 : 1;
            if (isEnd) {
                return;
            }
        }
    }

    /** Reads a parameter such as {@code $1}, or a string such as {@code $tag$text$tag$}. */
    private Token.Kind afterDollar() {
        int start = at++;
        if (at < sql.length() && isDigit(sql.charAt(at))) {
            skipWhile(Lexer::isDigit);
            return Token.Kind.PARAMETER;
        }
        skipWhile(c -> isLetter(c) || isDigit(c));
        if (!sql.startsWith("$", at)) {
            return Token.Kind.SYMBOL;
        }
        String tag = sql.substring(start, ++at);
        int end = sql.indexOf(tag, at);
        at = end < 0 ? sql.length() : end;
        requireMore("quote");
        at += tag.length();
        return Token.Kind.STRING;
    }

    private void skipWhile(IntPredicate test) {
        while (at < sql.length() && test.test(sql.charAt(at))) {
            at++;
        }
    }

    private void requireMore(String open) {
        if (at >= sql.length()) {
            throw SqlState.SYNTAX_ERROR.error("a " + open + " is never closed");
        }
    }

    private static boolean isDigit(int c) {
        return c >= '0' && c <= '9';
    }

    private static boolean isLetter(int c) {
        return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || c == '_' || c >= 0x80;
    }
}
