package skycube.postgres.dialect;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Translates LIKE, SIMILAR TO, and the operators and functions of regular expressions. */
final class Patterns {
    private static final Pattern ESCAPED = Pattern.compile("(?s)\\\\(.?)");

    private Patterns() {}

    /** In PostgreSQL a backslash escapes the next character, and in DuckDB only after ESCAPE. Sites test a pattern without one most cheaply. */
    static Value like(Value test) {
        Value pattern = test.operand(1);
        if (pattern.source().is(Expression.Form.CALL, "any|all|some")) {
            throw test.refused("has a list of patterns; write a LIKE for each, with OR or AND between them");
        }
        String text = pattern.text().orElse("\\_");
        if (test.operands().size() > 2 || pattern.isNull() || !text.contains("\\")) {
            return test;
        }
        if (ESCAPED.matcher(text).results().noneMatch(escape -> escape.group(1).matches("[%_]?"))) {
            return test.withOperands(List.of(
                    test.operand(0),
                    pattern.replacedByText(ESCAPED.matcher(text).replaceAll("$1"))));
        }
        String operator = (test.name().matches("(not |!).*") ? "NOT " : "")
                + (test.name().matches(".*(ilike|\\*)") ? "ILIKE" : "LIKE");
        return test.rewritten("({0} " + operator + " {1} ESCAPE '\\')");
    }

    /** PostgreSQL's {@code ~} searches the text. DuckDB's must match all of it. */
    static Value match(Value test) {
        Value pattern = test.operand(1);
        Value translated = pattern.isNull()
                ? pattern
                : pattern.replacedByText(new RegularExpression(
                                pattern, constant(pattern), test.name().endsWith("*"))
                        .forDuckDb());
        return test.rewritten(
                test.name().startsWith("!") ? "(NOT regexp_matches({0}, {1}))" : "regexp_matches({0}, {1})",
                List.of(test.operand(0), translated));
    }

    static Value similar(Value test) {
        Value pattern = test.operand(1);
        if (test.operands().stream().skip(1).anyMatch(Value::isNull)) {
            return test.spelled("CAST(NULL AS BOOLEAN)");
        }
        String regexp = ofSimilar(constant(pattern), test.operands().size() > 2 ? constant(test.operand(2)) : "\\");
        return test.rewritten(
                test.name().startsWith("not") ? "(NOT regexp_full_match({0}, {1}))" : "regexp_full_match({0}, {1})",
                List.of(
                        test.operand(0),
                        pattern.replacedByText(new RegularExpression(pattern, regexp, false).forDuckDb())));
    }

    private static String ofSimilar(String pattern, String escape) {
        var regexp = new StringBuilder();
        Matcher set = RegularExpression.SET.matcher(pattern);
        for (int at = 0; at < pattern.length(); at++) {
            char next = pattern.charAt(at);
            if (!escape.isEmpty() && next == escape.charAt(0) && at + 1 < pattern.length()) {
                regexp.append(pattern.charAt(++at) == '"' ? "" : "\\" + pattern.charAt(at));
            } else if (next == '[') {
                int end = set.region(at, pattern.length()).lookingAt() ? set.end() : pattern.length();
                String members = pattern.substring(at, end);
                regexp.append(escape.equals("\\") ? members : withBackslashFor(escape, members));
                at = end - 1;
            } else {
                regexp.append(next == '%' ? ".*" : next == '_' ? "." : ".^$\\".indexOf(next) >= 0 ? "\\" + next : next);
            }
        }
        return regexp.toString();
    }

    private static String withBackslashFor(String escape, String members) {
        String doubled = members.replace("\\", "\\\\");
        return escape.isEmpty() ? doubled : doubled.replace(escape, "\\");
    }

    static Value replace(Value call) {
        if (call.operands().stream().skip(1).anyMatch(Value::isNull)) {
            return call.spelled("CAST(NULL AS VARCHAR)");
        }
        String flags = flags(call, 3, "[gic]*");
        RegularExpression regexp = searching(call, flags, flags.contains("g"));
        Value replacement = call.operand(2);
        return call.rewritten(
                flags.contains("g") ? "regexp_replace({0}, {1}, {2}, 'g')" : "regexp_replace({0}, {1}, {2})",
                List.of(
                        call.operand(0),
                        call.operand(1).replacedByText(regexp.forDuckDb()),
                        replacement.replacedByText(ESCAPED.matcher(constant(replacement))
                                .replaceAll(escape ->
                                        Matcher.quoteReplacement(inReplacement(escape.group(1), regexp.groups()))))));
    }

    /** Where DuckDB does not understand an escape in the replacement, it silently replaces nothing. */
    private static String inReplacement(String escaped, int groups) {
        if (escaped.matches("[1-9]")) {
            return Integer.parseInt(escaped) <= groups ? "\\" + escaped : "";
        }
        return escaped.equals("&") ? "\\0" : escaped.equals("\\") ? "\\\\" : "\\\\" + escaped;
    }

    static Value split(Value call) {
        Value pattern = call.operand(1);
        if (!pattern.isNull() && new RegularExpression(pattern, constant(pattern), false).looksBack()) {
            throw call.refused(
                    "would take each piece's start for the text's; leave out ^ and \\y, or write string_split_regex");
        }
        return call.rewritten(
                "regexp_split_to_array({0}, {1})",
                List.of(
                        call.operand(0),
                        pattern.isNull()
                                ? pattern
                                : pattern.replacedByText(searching(call, flags(call, 2, "[ic]*"), true)
                                        .forDuckDb())));
    }

    /** For {@code substring(text FROM pattern)}. It gives the first group if there is one, and null without a match. */
    static Value extract(Value call) {
        RegularExpression regexp = searching(call, "", false);
        return call.rewritten(
                "regexp_extract_all({0}, {1}, " + Math.min(1, regexp.groups()) + ")[1]",
                List.of(call.operand(0), call.operand(1).replacedByText(regexp.forDuckDb())));
    }

    /** The call's second argument, of which it matters what it matches, and not only whether. */
    private static RegularExpression searching(Value call, String flags, boolean isRepeated) {
        var regexp = new RegularExpression(
                call.operand(1), constant(call.operand(1)), flags.lastIndexOf('i') > flags.lastIndexOf('c'));
        if (!regexp.matchesSameText(isRepeated)) {
            throw call.refused(
                    "may match another part of the text here, since PostgreSQL takes the longest match and DuckDB the first that fits."
                            + " Use a simpler pattern, or write main.regexp_replace, regexp_extract or string_split_regex for DuckDB's");
        }
        return regexp;
    }

    private static String flags(Value call, int place, String known) {
        String flags =
                call.operands().size() > place ? call.operand(place).text().orElse("?") : "";
        if (!flags.matches(known)) {
            throw call.refused("has a flag that means something else here; only g, i and c are the same");
        }
        return flags;
    }

    private static String constant(Value pattern) {
        return pattern.text()
                .orElseThrow(
                        () -> pattern.refused(
                                "is no constant, so it cannot be translated into DuckDB's kind of pattern."
                                        + " If it is of that kind, write main.regexp_matches(text, pattern) or main.regexp_replace"));
    }
}
