package skycube.sql;

import java.util.Locale;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.Interval;
import org.antlr.v4.runtime.tree.Trees;
import skycube.sql.grammar.DialectParser;

/** Says how a query in the sites' dialect chooses among its groups. It serves estimates, and no answer depends on it. */
public final class GroupSelection {
    private static final String TOTAL = "(?i)count|sum";

    /** What a query's LIMIT keeps. */
    public enum Ranking {
        /** The largest by a total or a maximum, so sites can withhold all small groups. */
        BY_TOTAL,
        BY_RATIO,
        /** It may need every group. */
        OTHER
    }

    private GroupSelection() {}

    /** The query without ORDER BY and LIMIT, as if each count and sum were so many times as large. */
    public static String scaled(String sql, double factor) {
        var query = StrictParser.query(sql);
        ParserRuleContext last = query.having != null
                ? query.having
                : !query.keys.isEmpty() ? query.keys.getLast() : query.where != null ? query.where : query.table;
        var text = new StringBuilder();
        int copied = 0;
        for (var node : Trees.findAllRuleNodes(query, DialectParser.RULE_factor)) {
            var factorNode = (DialectParser.FactorContext) node;
            int start = factorNode.start.getStartIndex();
            if (factorNode.call() != null
                    && factorNode.name().getText().matches(TOTAL)
                    && start >= copied
                    && start <= last.stop.getStopIndex()) {
                int end = factorNode.stop.getStopIndex() + 1;
                text.append(between(query.start, copied, start))
                        .append(String.format(Locale.ROOT, "(%s * %.3f)", between(query.start, start, end), factor));
                copied = end;
            }
        }
        return text.append(between(query.start, copied, last.stop.getStopIndex() + 1))
                .toString();
    }

    public static Ranking rankingOf(Plan plan) {
        var query = StrictParser.query(plan.sql());
        if (plan.limit().isEmpty() || query.sort().isEmpty() || query.sort(0).DESC() == null) {
            return Ranking.OTHER;
        }
        String term = query.sort(0).sum().getText().replace("\"", "");
        String value = IntStream.range(0, query.item().size())
                .filter(output -> term.equalsIgnoreCase(plan.outputs().get(output)) || term.equals("" + (output + 1)))
                .mapToObj(output -> query.item(output).expression().getText())
                .findFirst()
                .orElse(term);
        if (value.matches("(?is).*(avg\\(|/\\(*(count|sum)\\().*")) {
            return Ranking.BY_RATIO;
        }
        return value.matches("(?is).*\\b(count|sum|max)\\(.*") ? Ranking.BY_TOTAL : Ranking.OTHER;
    }

    private static String between(Token any, int from, int to) {
        return any.getInputStream().getText(Interval.of(from, to - 1));
    }
}
