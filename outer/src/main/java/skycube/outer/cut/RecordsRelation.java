package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.array;
import static skycube.outer.tree.NodeFactory.columnRef;
import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.containsOwn;
import static skycube.outer.tree.Trees.isUnnest;
import static skycube.outer.tree.Trees.isWindow;
import static skycube.outer.tree.Trees.member;
import static skycube.outer.tree.Trees.visitOwn;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import skycube.cube.Column;
import skycube.outer.tree.Builtins;
import skycube.outer.tree.DuckDbSyntaxService;

/** A table or query that reads the records directly. Each expression in it is spelled out over the records' own columns. */
sealed interface RecordsRelation {
    /**
     * Records after projections, filters and joins with other tables.
     *
     * @param alias it qualifies the records' own columns in all expressions, and no other read has it
     * @param order the sorts of a subquery's ORDER BY, which matter only to a LIMIT around it
     * @param place where the query names the records
     */
    record Records(
            String alias,
            List<Field> fields,
            List<JsonNode> filters,
            List<Join> joins,
            List<JsonNode> order,
            JsonNode place)
            implements RecordsRelation {
        Records withFields(List<Field> others) {
            return new Records(alias, others, filters, joins, order, place);
        }

        Records filteredBy(List<JsonNode> more) {
            return new Records(
                    alias,
                    fields,
                    Stream.concat(filters.stream(), more.stream()).toList(),
                    joins,
                    order,
                    place);
        }

        /** Whether a join can give a row without a record, in which all their columns are null. */
        boolean areOptional() {
            return joins.stream().anyMatch(Join::keepsRowsWithoutRecord);
        }

        /** Whether each row is a record, and no record is in two rows. */
        boolean keepsRecordsOnce() {
            return !areOptional() && joins.stream().allMatch(Join::matchesOnce);
        }

        /** The condition that a row has a record. It tests the site, which as a key costs no bytes. */
        JsonNode isPresent(DuckDbSyntaxService syntax) {
            return syntax.template("_0 IS NOT NULL", columnRef(alias, Column.Location.site.name()));
        }

        /** The table that the records' columns and the joined ones come from, with that table in the records' place. */
        JsonNode joinedTo(JsonNode table, UnaryOperator<JsonNode> condition, UnaryOperator<JsonNode> other) {
            JsonNode joined = table;
            for (Join join : joins) {
                joined = with(
                        with(join.node(), "left", joined),
                        "right",
                        other.apply(join.node().get("right")));
                joined = with(
                        joined,
                        "condition",
                        member(join.node(), "condition").map(condition).orElse(null));
            }
            return joined;
        }
    }

    /**
     * @param node a JOIN whose left side is to be replaced. The condition of an inner one has moved to the filters
     * @param matchesOnce whether no record finds more than one partner
     */
    record Join(JsonNode node, boolean matchesOnce) {
        boolean keepsEveryRecord() {
            return node.get("join_type").asText().equals("LEFT");
        }

        boolean keepsRowsWithoutRecord() {
            return node.get("join_type").asText().matches("RIGHT|FULL");
        }

        /** Whether it keeps the other table's rows, and of the records only those that pass its condition. */
        boolean isRightJoin() {
            return node.get("join_type").asText().equals("RIGHT");
        }
    }

    /**
     * A SELECT that ends the records' way: it aggregates them, or lists the first few.
     *
     * @param groupSets as in DuckDB's tree: lists of places in {@code groups}
     * @param order the sorts that come before the limit
     * @param laterOrder those of a query around it, which sorts what the limit has left
     */
    record Selection(
            Records records,
            boolean aggregates,
            List<Field> items,
            List<JsonNode> groups,
            JsonNode groupSets,
            List<JsonNode> having,
            Optional<JsonNode> qualify,
            Optional<JsonNode> distinct,
            List<JsonNode> order,
            Optional<JsonNode> limit,
            List<JsonNode> laterOrder)
            implements RecordsRelation {

        /** The one row with that aggregate over all the records. */
        static Selection ofAll(Records records, JsonNode value) {
            return new Selection(
                    records,
                    true,
                    List.of(new Field("", "total", value)),
                    List.of(),
                    array(List.of()),
                    List.of(),
                    Optional.empty(),
                    Optional.empty(),
                    List.of(),
                    Optional.empty(),
                    List.of());
        }

        /** All that is computed from the groups. */
        Stream<JsonNode> expressions() {
            return Stream.of(
                            Field.values(items),
                            having,
                            qualify.stream().toList(),
                            distinct.stream().toList(),
                            order,
                            laterOrder)
                    .flatMap(List::stream);
        }

        /** The same with all that is computed from the groups rewritten. */
        Selection rewritten(UnaryOperator<JsonNode> rule) {
            UnaryOperator<List<JsonNode>> each =
                    trees -> trees.stream().map(rule).toList();
            return new Selection(
                    records,
                    aggregates,
                    items.stream()
                            .map(item -> new Field(item.table(), item.name(), rule.apply(item.value())))
                            .toList(),
                    groups,
                    groupSets,
                    each.apply(having),
                    qualify.map(rule),
                    distinct.map(rule),
                    each.apply(order),
                    limit,
                    each.apply(laterOrder));
        }

        Selection over(Records others, List<JsonNode> theirGroups) {
            return new Selection(
                    others,
                    aggregates,
                    items,
                    theirGroups,
                    groupSets,
                    having,
                    qualify,
                    distinct,
                    order,
                    limit,
                    laterOrder);
        }

        Selection withConditions(
                List<JsonNode> otherHaving, Optional<JsonNode> otherQualify, Optional<JsonNode> otherDistinct) {
            return new Selection(
                    records,
                    aggregates,
                    items,
                    groups,
                    groupSets,
                    otherHaving,
                    otherQualify,
                    otherDistinct,
                    order,
                    limit,
                    laterOrder);
        }

        Selection withOrder(List<JsonNode> sorts, Optional<JsonNode> otherLimit, List<JsonNode> laterSorts) {
            return new Selection(
                    records,
                    aggregates,
                    items,
                    groups,
                    groupSets,
                    having,
                    qualify,
                    distinct,
                    sorts,
                    otherLimit,
                    laterSorts);
        }

        boolean has(Predicate<JsonNode> node) {
            return expressions().anyMatch(value -> containsOwn(value, node));
        }

        /** Its own aggregates, but for those that have become formulas. */
        List<JsonNode> calls() {
            var calls = new ArrayList<JsonNode>();
            expressions()
                    .forEach(tree -> visitOwn(tree, node -> {
                        if (Builtins.isAggregate(node)) {
                            calls.add(node);
                        }
                    }));
            return calls;
        }

        /** The terms of each grouping set. A plain GROUP BY has one set, and so has a query without any. */
        List<List<JsonNode>> groupingSets() {
            return hasPlainGroups()
                    ? List.of(groups)
                    : groupSets
                            .valueStream()
                            .map(set -> set.valueStream()
                                    .map(place -> groups.get(place.asInt()))
                                    .toList())
                            .toList();
        }

        boolean hasPlainGroups() {
            return groupSets.size() <= 1;
        }

        /** Whether each group that passes HAVING gives exactly one row, without regard to the other groups. */
        boolean treatsGroupsApart() {
            return qualify.isEmpty() && distinct.isEmpty() && !has(node -> isWindow(node) || isUnnest(node));
        }
    }
}
