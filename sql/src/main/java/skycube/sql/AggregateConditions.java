package skycube.sql;

import java.util.List;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.misc.Interval;
import org.antlr.v4.runtime.tree.Trees;
import skycube.sql.grammar.DialectParser;

/** Finds the conditions by which a query's aggregates choose their records. In the sites' dialect, each is a FILTER. */
public final class AggregateConditions {
    private AggregateConditions() {}

    /** Gives them as they are written in that text, which is in the sites' dialect. */
    public static List<String> in(String sql) {
        return Trees.findAllRuleNodes(StrictParser.query(sql), DialectParser.RULE_call).stream()
                .flatMap(call -> Stream.ofNullable(((DialectParser.CallContext) call).filter))
                .map(AggregateConditions::textOf)
                .toList();
    }

    private static String textOf(ParserRuleContext rule) {
        return rule.start.getInputStream().getText(Interval.of(rule.start.getStartIndex(), rule.stop.getStopIndex()));
    }
}
