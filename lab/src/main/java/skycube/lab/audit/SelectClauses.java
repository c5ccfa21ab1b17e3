package skycube.lab.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A query's text, cut into clauses so that the audit can put it together in other ways. It reads only what it must, and
 * expects GROUP BY to name columns and every other output to have an alias. An absent clause is empty.
 */
record SelectClauses(List<Output> outputs, String where, List<String> keys, String having, String order, String limit) {
    private static final Pattern CLAUSES = Pattern.compile(
            "\\s*SELECT\\s(.*?)\\sFROM\\s+\\w+(?:\\s+WHERE\\s(.*?))?(?:\\s+GROUP\\s+BY\\s(.*?))?"
                    + "(?:\\s+HAVING\\s(.*?))?(?:\\s+ORDER\\s+BY\\s(.*?))?(?:\\s+LIMIT\\s+(\\d+))?[\\s;]*",
            Pattern.CASE_INSENSITIVE | Pattern.DOTALL);
    private static final Pattern ALIAS = Pattern.compile("(?is)(.*)\\s+AS\\s+(\\w+)");

    record Output(String expression, String name) {}

    interface Rewriter {
        /** @param part the call's place among the query's {@link SelectClauses#aggregates} */
        String sql(TwoStepAggregate call, int part);
    }

    static boolean namesPlace(String sql) {
        return MaskedSql.of(sql, Integer.MAX_VALUE).matches("(?is).*\\b(site|region)\\b.*");
    }

    static SelectClauses parse(String sql) {
        Matcher clauses = CLAUSES.matcher(MaskedSql.of(sql, 0));
        if (!clauses.matches()) {
            throw new IllegalArgumentException("the audit cannot read: " + sql);
        }
        IntFunction<String> clause = group -> clauses.start(group) < 0
                ? ""
                : sql.substring(clauses.start(group), clauses.end(group)).strip();
        return new SelectClauses(
                MaskedSql.split(clause.apply(1)).stream()
                        .map(SelectClauses::output)
                        .toList(),
                clause.apply(2),
                MaskedSql.split(clause.apply(3)),
                clause.apply(4),
                clause.apply(5),
                clause.apply(6));
    }

    /** The query over another table, with ties broken by the group columns as documented. */
    String over(String table) {
        var ordering = new ArrayList<>(MaskedSql.split(order));
        ordering.addAll(keys);
        return outputs.stream()
                        .map(output -> output.expression() + " AS \"" + output.name() + "\"")
                        .collect(Collectors.joining(", ", "SELECT ", " FROM " + table))
                + clause("WHERE", where)
                + clause("GROUP BY", String.join(", ", keys))
                + clause("HAVING", having)
                + clause("ORDER BY", String.join(", ", ordering))
                + clause("LIMIT", limit);
    }

    /** The query for a table of totals: without its WHERE, and with other SQL in place of each aggregate. */
    SelectClauses withAggregates(Rewriter rewriter) {
        List<Output> rewritten = outputs.stream()
                .map(output -> new Output(rewrite(output.expression(), rewriter), output.name()))
                .toList();
        return new SelectClauses(rewritten, "", keys, rewrite(having, rewriter), rewrite(order, rewriter), limit);
    }

    /** The same values for the groups of those rows by those columns, before HAVING and LIMIT. */
    SelectClauses groupsOf(List<JsonNode> rows, List<String> columns) {
        List<Output> regrouped = Stream.concat(
                        columns.stream().map(column -> new Output(column, column)),
                        outputs.stream().filter(output -> !keys.contains(output.expression())))
                .toList();
        String key = columns.stream()
                .map(column -> "coalesce(" + column + "::VARCHAR, 'null')")
                .collect(Collectors.joining(" || chr(31) || "));
        String wanted = ScratchDatabase.list(
                rows.stream().map(row -> keyOf(row, columns)).toList());
        return new SelectClauses(
                regrouped, where, columns, key.isEmpty() ? "" : key + " IN (SELECT unnest(" + wanted + "))", "", "");
    }

    /** Tells a row's group from every other, if the query selects its group columns under their own names. */
    String keyOf(JsonNode row) {
        return keyOf(row, keys);
    }

    private static String keyOf(JsonNode row, List<String> keys) {
        return keys.stream().map(key -> row.path(key).asText()).collect(Collectors.joining("\u001f"));
    }

    boolean showsItsKeys() {
        return keys.stream().allMatch(key -> outputs.contains(new Output(key, key)));
    }

    boolean listsEveryGroup() {
        return having.isEmpty() && limit.isEmpty();
    }

    List<TwoStepAggregate> aggregates() {
        return Stream.concat(outputs.stream().map(Output::expression), Stream.of(having, order))
                .flatMap(text -> TwoStepAggregate.findAll(text).stream())
                .distinct()
                .toList();
    }

    /** The outputs that are a bare count or sum, and so can only grow. */
    List<String> totals() {
        return outputs.stream()
                .filter(output -> TwoStepAggregate.whole(output.expression())
                        .filter(TwoStepAggregate::isTotal)
                        .isPresent())
                .map(Output::name)
                .toList();
    }

    /** The count or sum whose largest values the query asks for, if it is that kind of query. */
    Optional<TwoStepAggregate> ranking() {
        String ranked = order.replaceFirst("(?i)\\s+DESC$", "");
        if (limit.isEmpty() || !having.isEmpty() || ranked.equals(order)) {
            return Optional.empty();
        }
        return TwoStepAggregate.whole(outputs.stream()
                        .filter(output -> output.name().equals(ranked))
                        .map(Output::expression)
                        .findFirst()
                        .orElse(ranked))
                .filter(TwoStepAggregate::isTotal);
    }

    private String rewrite(String expression, Rewriter rewriter) {
        var rewritten = new StringBuilder();
        int done = 0;
        for (TwoStepAggregate call : TwoStepAggregate.findAll(expression)) {
            int start = expression.indexOf(call.text(), done);
            rewritten
                    .append(expression, done, start)
                    .append(rewriter.sql(call, aggregates().indexOf(call)));
            done = start + call.text().length();
        }
        return rewritten + expression.substring(done);
    }

    private static Output output(String text) {
        Matcher aliased = ALIAS.matcher(text);
        return aliased.matches() ? new Output(aliased.group(1).strip(), aliased.group(2)) : new Output(text, text);
    }

    private static String clause(String keyword, String text) {
        return text.isEmpty() ? "" : " " + keyword + " " + text;
    }
}
