package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.array;
import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.isQuery;
import static skycube.outer.tree.Trees.rewrite;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import skycube.duckdb.DuckDbSession;
import skycube.duckdb.Table;
import skycube.outer.cut.RecordsRelation.Join;
import skycube.outer.cut.RecordsRelation.Records;
import skycube.outer.tree.DuckDbSyntaxService;

/**
 * The subqueries over records that pick the records of another read, as in {@code domain IN (the top five)} or {@code latency_us > (the 99th
 * percentile)}. A one-time question has their parts answered first, and is then cut again. They are lookups by then, which {@link LookupFilters}
 * turns into tests for the sites. An instance serves one cut.
 */
final class PickingSubqueries {
    private final DuckDbSession session;
    private final DuckDbSyntaxService syntax;
    private final SiteQueryCollector parts;
    private final List<Table> answered;
    private int loaded;
    private int awaited;
    private boolean isCutUsable = true;

    /** @param answered the tables of the query's first parts */
    PickingSubqueries(
            DuckDbSession session, DuckDbSyntaxService syntax, SiteQueryCollector parts, List<Table> answered) {
        this.session = session;
        this.syntax = syntax;
        this.parts = parts;
        this.answered = answered;
    }

    /** See {@link QueryCutter.Result#awaitedParts}. */
    int awaitedParts() {
        return awaited;
    }

    /** See {@link QueryCutter.Result#isUsable}. */
    boolean isCutUsable() {
        return isCutUsable;
    }

    boolean hasLoaded(TableName name) {
        return answered.stream().limit(loaded).anyMatch(table -> table.name().equals(name.toString()));
    }

    /** Returns the read's records, whose subqueries read the answered parts if they are all there. */
    Records applyTo(RecordsRead read, boolean listsRecords, UnaryOperator<JsonNode> cutSubqueries) {
        var subqueries = new ArrayList<JsonNode>();
        Records picked = rewritePickers(read.records(), query -> {
            subqueries.add(cutSubqueries.apply(query));
            return subqueries.getLast();
        });
        int needed = partsNeededBy(array(subqueries));
        if (needed <= answered.size()) {
            for (; loaded < needed; loaded++) {
                session.load(answered.get(loaded));
                parts.noteUseOfAnswers();
            }
            return picked;
        }
        awaited = awaited == 0 ? needed : awaited;
        isCutUsable &= !listsRecords;
        parts.warn(
                "the sites are asked twice. If the subquery gives few values, they then test those themselves, and send less than these parts say");
        return listsRecords ? withOwnTestsOnly(read) : read.records();
    }

    /** Rewrites each query in a filter or an inner join that reads records and refers to nothing around it. */
    private Records rewritePickers(Records records, UnaryOperator<JsonNode> rule) {
        UnaryOperator<JsonNode> within = tree -> rewrite(
                tree,
                node -> !isQuery(node)
                        ? null
                        : contains(node, Normalizer::isRecords)
                                        && syntax.describe(node).isPresent()
                                ? rule.apply(node)
                                : node);
        return records.pickedBy(
                records.filters().stream().map(within).toList(),
                records.joins().stream()
                        .map(join -> !join.isInner()
                                ? join
                                : new Join(
                                        with(
                                                join.node(),
                                                "right",
                                                within.apply(join.node().get("right"))),
                                        join.matchesOnce()))
                        .toList());
    }

    /** It has the columns and the times of the real read, which is all that a first cut must tell. */
    private Records withOwnTestsOnly(RecordsRead read) {
        return read.records()
                .pickedBy(
                        read.records().filters().stream()
                                .filter(read::needsOnlyTheRecord)
                                .toList(),
                        read.records().joins().stream()
                                .map(join -> join.asLeftJoinOn(syntax.template("true")))
                                .toList());
    }

    private int partsNeededBy(JsonNode tree) {
        return IntStream.rangeClosed(1, parts.texts().size())
                .filter(count -> contains(
                        tree,
                        node -> is(node, "BASE_TABLE")
                                && Normalizer.nameOf(node).toString().equals(CutQuery.tableOfPart(count - 1))))
                .max()
                .orElse(0);
    }
}
