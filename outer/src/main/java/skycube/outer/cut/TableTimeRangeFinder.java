package skycube.outer.cut;

import static java.util.Objects.requireNonNull;
import static skycube.outer.tree.NodeFactory.columnRef;
import static skycube.outer.tree.NodeFactory.integer;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.lower;
import static skycube.outer.tree.Trees.member;
import static skycube.outer.tree.Trees.namesOf;
import static skycube.outer.tree.Trees.rewrite;
import static skycube.outer.tree.Trees.tableAliasOf;
import static skycube.outer.tree.Trees.visit;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.cube.columns.KeyFilter;
import skycube.outer.tree.Constant;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.Trees;

/**
 * Finds the times and the keys that a query needs of a table, from the WHERE
 * right above each read of it. A chart of the last hour then loads an hour, and not all that is kept.
 */
record TableTimeRangeFinder(DuckDbSyntaxService syntax, TableName name, Map<String, Long> columns) {
    /** One read of the table, and the terms of the WHERE right above it. */
    private record Read(JsonNode table, List<JsonNode> terms) {}

    RecordPredicate.Times neededBy(JsonNode query) {
        return readsIn(query).stream()
                .map(this::limitsOf)
                .reduce(RecordPredicate.Times::or)
                .orElse(RecordPredicate.Times.ALL);
    }

    /** A test of those columns, which every row passes that the query needs. */
    KeyFilter filterOn(Map<String, TableCatalog.KeyColumn> keys, JsonNode query) {
        List<KeyFilter> filters = readsIn(query).stream()
                .map(read ->
                        new KeyFilterFinder(syntax, keys, node -> ownColumn(node, read.table())).allOf(read.terms()))
                .toList();
        return filters.isEmpty() ? KeyFilter.ALL : KeyFilter.anyOf(filters);
    }

    /** Whether the query needs only rows in which that boolean column is true. */
    boolean requires(String column, JsonNode query) {
        List<Read> reads = readsIn(query);
        return !reads.isEmpty()
                && reads.stream()
                        .allMatch(read -> read.terms().stream()
                                .anyMatch(term -> ownColumn(term, read.table()).equals(column)));
    }

    /** SQL over those of the table's columns, which every row passes that the query needs. */
    String conditionOn(Set<String> names, JsonNode query) {
        return readsIn(query).stream()
                .map(read -> read.terms().stream()
                        .filter(term -> !names.isEmpty() && readsOnly(names, term, read.table()))
                        .map(term -> rewrite(
                                term,
                                node -> is(node, "COLUMN_REF")
                                        ? columnRef(namesOf(node).getLast())
                                        : null))
                        .map(term -> " AND (" + syntax.printExpression(term) + ")")
                        .collect(Collectors.joining("", "true", "")))
                .reduce((one, other) -> one + " OR " + other)
                .orElse("true");
    }

    private static boolean readsOnly(Set<String> names, JsonNode term, JsonNode table) {
        return Constant.isConstant(rewrite(term, node -> names.contains(ownColumn(node, table)) ? integer(0) : null));
    }

    /** The name of the table's column that the node is, in lower case. It is empty for any other node, such as a struct's field. */
    private static String ownColumn(JsonNode node, JsonNode table) {
        List<String> names = namesOf(node).stream().map(Trees::lower).toList();
        if (names.isEmpty()) {
            return "";
        }
        String alias = lower(tableAliasOf(table));
        List<String> owner = names.subList(0, names.size() - 1);
        boolean isOwn = owner.isEmpty()
                || owner.equals(List.of(alias))
                || (Trees.aliasOf(table).isEmpty()
                        && owner.equals(List.of(lower(Normalizer.nameOf(table).schema()), alias)));
        return isOwn ? names.getLast() : "";
    }

    /** It is empty unless every read is such that the WHERE above it limits its rows. */
    private List<Read> readsIn(JsonNode query) {
        var all = new ArrayList<JsonNode>();
        var limited = new ArrayList<Read>();
        visit(query, node -> {
            if (isRead(node)) {
                all.add(node);
            }
            if (is(node, "SELECT_NODE")) {
                List<JsonNode> terms =
                        member(node, "where_clause").map(Trees::conjuncts).orElse(List.of());
                keptRead(node.get("from_table")).ifPresent(table -> limited.add(new Read(table, terms)));
            }
        });
        return limited.size() < all.size() ? List.of() : limited;
    }

    private boolean isRead(JsonNode table) {
        return is(table, "BASE_TABLE") && Normalizer.nameOf(table).equals(name);
    }

    /** The table at the left end of a FROM, if a test of its rows may be made before the joins. */
    private Optional<JsonNode> keptRead(JsonNode from) {
        if (is(from, "JOIN")
                && from.get("join_type").asText().matches("INNER|LEFT")
                && from.get("ref_type").asText().matches("REGULAR|CROSS")) {
            return keptRead(from.get("left"));
        }
        return Optional.of(from)
                .filter(table -> isRead(table) && table.get("column_name_alias").isEmpty());
    }

    private RecordPredicate.Times limitsOf(Read read) {
        JsonNode table = read.table();
        return read.terms().stream()
                .flatMap(term -> is(term, "COMPARE_BETWEEN")
                        ? RecordPredicateTranslator.between(term).stream()
                        : Stream.of(term))
                .filter(term -> RecordPredicateTranslator.COMPARISONS.containsKey(
                        term.get("type").asText()))
                .map(term -> limitOf(term, true, table).and(limitOf(term, false, table)))
                .reduce(RecordPredicate.Times.ALL, RecordPredicate.Times::and);
    }

    /** The limits hold the constant itself even where the comparison is strict, since WHERE still tests each row. */
    private RecordPredicate.Times limitOf(JsonNode comparison, boolean isColumnLeft, JsonNode table) {
        if (!(columns.get(ownColumn(comparison.get(isColumnLeft ? "left" : "right"), table)) instanceof Long offset)) {
            return RecordPredicate.Times.ALL;
        }
        String operator = requireNonNull(
                RecordPredicateTranslator.COMPARISONS.get(comparison.get("type").asText()));
        JsonNode millis =
                syntax.template("epoch_ms(CAST(_0 AS TIMESTAMP))", comparison.get(isColumnLeft ? "right" : "left"));
        return syntax.evaluate(millis)
                .flatMap(Constant::number)
                .filter(_ -> !operator.equals("<>"))
                .map(time -> new RecordPredicate.Times(
                        operator.startsWith(isColumnLeft ? "<" : ">") ? Long.MIN_VALUE : time.longValue() - offset,
                        operator.startsWith(isColumnLeft ? ">" : "<") ? Long.MAX_VALUE : time.longValue() - offset + 1))
                .orElse(RecordPredicate.Times.ALL);
    }
}
