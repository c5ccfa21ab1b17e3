package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.array;
import static skycube.outer.tree.NodeFactory.integer;
import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.aliasOf;
import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.containsOwn;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.limitOf;
import static skycube.outer.tree.Trees.member;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Optional;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.Trees;

/** Adds bounds to one SELECT that stands above the aggregations over the records. An instance is used once. */
final class BoundedSelectWriter {
    private final DuckDbSyntaxService syntax;
    private final BoundedQueryWriter queries;
    private final ColumnLineage.Select select;
    private final KeyColumnClassifier keys;
    private final BoundedFromWriter from;
    private final BoundsSqlWriter ofRows;

    BoundedSelectWriter(
            DuckDbSyntaxService syntax,
            ColumnLineage lineage,
            BoundedQueryWriter queries,
            ColumnLineage.Select select) {
        this.syntax = syntax;
        this.queries = queries;
        this.select = select;
        keys = new KeyColumnClassifier(lineage);
        from = new BoundedFromWriter(syntax, lineage, queries, select);
        ofRows = from.ofRows();
    }

    /**
     * @param cut the SELECT's outer SQL
     * @param isSubquery the query around it then takes its keys for certain
     */
    Optional<BoundedQuery> write(JsonNode cut, boolean isSubquery) {
        boolean isPlain = select.knowsAllItems()
                && !containsOwn(cut.get("select_list"), Trees::isUnnest)
                && from.isTraced(array(Lists.concat(Field.values(select.items()), select.where())));
        // Further columns would shift the places of a later table's.
        boolean needsPlaces =
                is(cut.get("from_table"), "JOIN") && contains(cut, node -> is(node, "POSITIONAL_REFERENCE"));
        return !isPlain || needsPlaces
                ? Optional.empty()
                : from.write(cut.get("from_table"))
                        .filter(_ -> !isSubquery || !from.hasKeyInDoubt())
                        .map(tables -> write(with(cut, "from_table", tables), from.isRowSure()));
    }

    private BoundedQuery write(JsonNode query, JsonNode isRowSure) {
        BoundsSqlWriter writer = select.groups().isEmpty()
                ? ofRows
                : new BoundsSqlWriter(
                        syntax,
                        from::isFixed,
                        node -> ofAggregate(node, isRowSure).or(() -> queries.ofSubquery(node)));
        List<Optional<Ends>> ends = Field.values(select.items()).stream()
                .map(item -> keys.isKey(item) ? Optional.<Ends>empty() : writer.of(item))
                .toList();
        JsonNode exists = select.groups()
                .map(groups -> syntax.template(groups.isEmpty() ? "true" : "bool_or(_0)", isRowSure))
                .orElse(isRowSure);
        JsonNode isSure = limitOf(query).isPresent()
                ? syntax.template("false")
                : writer.and(List.of(exists, writer.surely(select.having())));
        List<JsonNode> items = Lists.concat(
                query.get("select_list")
                        .valueStream()
                        .map(this::withoutFurtherColumns)
                        .toList(),
                GroupTable.named("_end", BoundedQuery.furtherColumns(ends, isSure)));
        boolean keepsEachRow = select.groups().isEmpty()
                && select.having().isEmpty()
                && query.get("modifiers").isEmpty();
        return new BoundedQuery(
                with(query, "select_list", items),
                ends,
                ends.size(),
                listsAll(isRowSure).filter(_ -> keepsEachRow));
    }

    /** A test, which reads no row, that every true row of the only table with bounds has passed the FROM and the WHERE, and is in its true group. */
    private Optional<JsonNode> listsAll(JsonNode isRowSure) {
        return from.tables().size() != 1 || from.mayDropTrueRows() || Trees.same(isRowSure, syntax.template("false"))
                ? Optional.empty()
                : from.tables().getFirst().query().listsAll();
    }

    /** The upper end of a sum of values that are never negative. The rows in doubt count too. */
    private Optional<JsonNode> mostOf(JsonNode sum, Ends ends, JsonNode isRowSure) {
        JsonNode filter = member(sum, "filter").orElseGet(() -> syntax.template("true"));
        return listsAll(isRowSure)
                .filter(_ -> from.isFixed(filter))
                .map(listsAll -> syntax.template(
                        "CASE WHEN _0 AND bool_and(_1 IS NOT NULL) FILTER (WHERE _2) THEN sum(_1) FILTER (WHERE _2) END",
                        listsAll,
                        ends.high(),
                        filter));
    }

    private JsonNode withoutFurtherColumns(JsonNode item) {
        if (!is(item, "STAR")) {
            return item;
        }
        ObjectNode star = item.deepCopy();
        String relation = star.get("relation_name").asText();
        from.tables().stream()
                .filter(table -> relation.isEmpty() || relation.equalsIgnoreCase(aliasOf(table.table())))
                .forEach(table -> table.furtherColumns().forEach(star.withArray("exclude_list")::add));
        return star;
    }

    /** Any row can move a mean either way, so it has bounds only while it is known just which rows count. */
    private Optional<Ends> ofMean(JsonNode value, JsonNode isRowSure) {
        if (from.mayDropTrueRows()) {
            return Optional.empty();
        }
        return Lists.eachOrNone(from.tables(), table -> table.query().listsAll())
                .flatMap(listsAll -> ofRows.of(value).filter(Ends::isNumber).map(ends -> {
                    JsonNode counts = ofRows.and(Lists.concat(listsAll, List.of(isRowSure, ends.hasValue())));
                    return ends.map(end -> syntax.template(
                                    "CASE WHEN count(_0) FILTER (WHERE _1) = count(*) THEN avg(_0) END", end, counts))
                            .withValueIf(syntax.template("bool_or(_0)", counts));
                }));
    }

    /** Nothing is known of the rows that are not listed, so the sure rows bound an aggregate on one side only. A sum has the other while all are listed. */
    private Optional<Ends> ofAggregate(JsonNode call, JsonNode isRowSure) {
        String name = functionOf(call);
        List<JsonNode> arguments = childrenOf(call);
        if (name.equals("avg") && !call.get("distinct").asBoolean() && !call.hasNonNull("filter")) {
            return ofMean(arguments.getFirst(), isRowSure);
        }
        if (!name.matches("count|count_star|countif|sum|min|max")
                || arguments.size() > 1
                || (call.get("distinct").asBoolean()
                        && !(name.equals("count") && from.isFixed(arguments.getFirst())))) {
            return Optional.empty();
        }
        List<JsonNode> tests =
                Lists.concat(member(call, "filter").stream().toList(), name.equals("countif") ? arguments : List.of());
        JsonNode argument = arguments.isEmpty() || name.equals("countif") ? integer(1) : arguments.getFirst();
        return ofRows.of(argument)
                .filter(ends -> !name.equals("sum") || ends.isNeverNegative())
                .filter(_ -> !name.matches("min|max") || !from.isFixed(argument))
                .map(ends -> {
                    JsonNode counts = ofRows.and(List.of(isRowSure, ofRows.surely(tests), ends.hasValue()));
                    JsonNode end = with(call, "function_name", name.startsWith("count") ? "count" : name)
                            .<ObjectNode>set("children", array(List.of(name.equals("min") ? ends.high() : ends.low())))
                            .set("filter", counts);
                    JsonNode none = syntax.template("CASE WHEN false THEN _0 END", end);
                    JsonNode hasValue =
                            syntax.template(name.matches("count|count_star") ? "true" : "bool_or(_0)", counts);
                    boolean isCount = name.startsWith("count");
                    return new Ends(
                            name.equals("min") ? none : end,
                            name.equals("min")
                                    ? end
                                    : name.equals("sum")
                                            ? mostOf(call, ends, isRowSure).orElse(none)
                                            : none,
                            hasValue,
                            isCount || ends.isNumber(),
                            isCount || ends.isNeverNegative());
                });
    }
}
