package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.integer;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.member;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import skycube.outer.tree.Constant;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.Trees;

/**
 * Moves HAVING, ORDER BY and LIMIT into a part whose groups are the query's own. Only then can the hub tell the sites which
 * groups matter, and only then are there bounds on the groups that it does not list.
 *
 * @param part with all that could be folded
 * @param having the conditions that are left to the outer SQL
 * @param isOrdered whether the part's order is the query's
 */
record ClausePushdown(SiteQueryDraft part, List<JsonNode> having, boolean isOrdered) {
    private static final long MAX_LIMIT = 1_000_000_000;

    static ClausePushdown none(SiteQueryDraft part, List<JsonNode> having) {
        return new ClausePushdown(part, having, false);
    }

    /**
     * @param selection its aggregates are formulas over totals
     * @param dropsGroups whether the hub drops groups by a filter or a join
     */
    static ClausePushdown of(
            SiteQueryDraft part,
            RecordsRelation.Selection selection,
            GroupExpressionPrinter printer,
            boolean dropsGroups) {
        var folded = new ArrayList<String>();
        var left = new ArrayList<JsonNode>();
        selection.having().forEach(term -> printer.condition(term).ifPresentOrElse(folded::add, () -> left.add(term)));
        Optional<List<String>> order = order(selection, printer);
        boolean decidesRows = order.isPresent()
                && left.isEmpty()
                && !dropsGroups
                && new RankingWindowFunctions(printer.syntax(), selection).needsOnlyFirstGroups();
        OptionalLong limit = decidesRows && selection.limit().isPresent()
                ? rowsNeeded(selection.limit().get(), printer.syntax())
                : OptionalLong.empty();
        return new ClausePushdown(
                new SiteQueryDraft(part.schema(), part.where(), part.keys(), folded, order.orElse(List.of()), limit),
                left,
                order.isPresent());
    }

    /** Whether the part leaves groups out. */
    boolean prunes() {
        return part.limit().isPresent() || !part.having().isEmpty();
    }

    /** The LIMIT and the OFFSET together. It is empty unless they are plain numbers. */
    static OptionalLong rowsNeeded(JsonNode modifier, DuckDbSyntaxService syntax) {
        if (!is(modifier, "LIMIT_MODIFIER") || !modifier.hasNonNull("limit")) {
            return OptionalLong.empty();
        }
        return Lists.eachOrNone(
                        List.of(
                                modifier.get("limit"),
                                member(modifier, "offset").orElse(integer(0))),
                        count -> syntax.evaluate(syntax.cast(count, "BIGINT"))
                                .flatMap(Constant::number)
                                .filter(number -> number.signum() >= 0))
                .stream()
                .mapToLong(counts -> counts.getFirst()
                        .add(counts.getLast())
                        .min(BigDecimal.valueOf(MAX_LIMIT))
                        .longValue())
                .findFirst();
    }

    /** The part breaks the last ties by its keys. Once the sorts have named all of those, no further one matters. */
    private static Optional<List<String>> order(RecordsRelation.Selection selection, GroupExpressionPrinter printer) {
        var terms = new LinkedHashMap<String, String>();
        List<String> keys = printer.keys().all().stream().map(PartKeys.Key::sql).toList();
        for (JsonNode sort : selection.order()) {
            JsonNode value = sort.get("expression");
            if (terms.keySet().containsAll(keys) || Constant.isConstant(value)) {
                continue;
            }
            boolean areNullsFirst = Trees.hasNullsFirst(sort);
            Optional<String> term = printer.keys()
                    .computedKey(value)
                    .filter(_ -> !is(sort, "DESCENDING") && !areNullsFirst)
                    .or(() -> printer.keys().inOrderOf(value))
                    .map(PartKeys.Key::sql)
                    .or(() -> printer.value(value));
            boolean isNeverNull = printer.keys().all().stream()
                            .anyMatch(key -> !key.column().canBeNull() && term.equals(Optional.of(key.sql())))
                    || SiteAggregate.of(value).filter(SiteAggregate::isCount).isPresent();
            if (term.isEmpty() || (areNullsFirst && !isNeverNull)) {
                // A sort that only breaks ties may give way to the keys, which break them too.
                return sort.has(RecordQueryFinder.BREAKS_TIES)
                        ? Optional.of(List.copyOf(terms.values()))
                        : Optional.empty();
            }
            terms.putIfAbsent(term.get(), term.get() + (is(sort, "DESCENDING") ? " DESC" : ""));
        }
        return Optional.of(List.copyOf(terms.values()));
    }
}
