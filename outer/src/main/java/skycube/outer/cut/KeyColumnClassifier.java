package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.array;
import static skycube.outer.tree.NodeFactory.integer;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.containsOwn;
import static skycube.outer.tree.Trees.elements;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.isExpression;
import static skycube.outer.tree.Trees.isSubquery;
import static skycube.outer.tree.Trees.isWindow;
import static skycube.outer.tree.Trees.lower;
import static skycube.outer.tree.Trees.namesOf;
import static skycube.outer.tree.Trees.rewrite;
import static skycube.outer.tree.Trees.same;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.duckdb.TypedColumn;
import skycube.outer.tree.Builtins;
import skycube.outer.tree.Trees;

/** Tells the columns that say which row a row is from those that are computed from totals, in a query of any shape. */
final class KeyColumnClassifier {
    /** A value that is made of several has the last of their kinds. */
    private enum Kind {
        KEY,
        UNTRACED,
        COMPUTED
    }

    private final ColumnLineage lineage;
    private final Map<ColumnLineage.Input, Kind> ofInputs = new IdentityHashMap<>();

    KeyColumnClassifier(ColumnLineage lineage) {
        this.lineage = lineage;
    }

    /**
     * For each of the query's columns, whether it is a key. A text that cannot be traced counts as one, since it may well be all that tells rows apart,
     * unless it may be made from a total.
     */
    List<Boolean> of(JsonNode query, List<TypedColumn> columns) {
        Optional<List<ColumnLineage.Output>> outputs =
                lineage.outputsOf(query).filter(all -> all.size() == columns.size());
        return IntStream.range(0, columns.size())
                .mapToObj(place -> switch (outputs.map(all -> of(all.get(place).definitions()))
                        .orElseGet(() -> besideStars(query, place, columns.size()))) {
                    case KEY -> true;
                    case UNTRACED ->
                        columns.get(place).type().equals("VARCHAR") && !contains(query, this::hidesUseOfTotal);
                    case COMPUTED -> false;
                })
                .toList();
    }

    /** Whether an item of an aggregation needs only those terms of its GROUP BY, which may have subqueries. */
    static boolean isOfGroups(JsonNode item, List<JsonNode> groups) {
        return BoundsSqlWriter.isOfKeysOnly(withoutGroups(item, groups));
    }

    /** The expression with a constant in the place of each of those terms of GROUP BY. */
    static JsonNode withoutGroups(JsonNode expression, List<JsonNode> groups) {
        return rewrite(
                expression,
                node -> isExpression(node) && groups.stream().anyMatch(group -> same(group, node)) ? integer(0) : null);
    }

    /** @param value one whose names are traced */
    boolean isKey(JsonNode value) {
        return of(value, false) == Kind.KEY;
    }

    /** An item before the first star or after the last has a known place, however many columns those give. */
    private Kind besideStars(JsonNode query, int place, int width) {
        List<JsonNode> written = elements(query.path("select_list"));
        int fromEnd = width - place;
        if (place < written.size() && areSingle(written.subList(0, place + 1))) {
            return ofItem(lineage.selectOf(query), place);
        }
        if (fromEnd <= written.size() && areSingle(written.reversed().subList(0, fromEnd))) {
            return ofItem(
                    lineage.selectOf(query), lineage.selectOf(query).items().size() - fromEnd);
        }
        return Kind.UNTRACED;
    }

    private Kind ofItem(ColumnLineage.Select select, int place) {
        return of(List.of(new ColumnLineage.Definition(select.items().get(place).value(), select)));
    }

    private static boolean areSingle(List<JsonNode> items) {
        return !hasStar(array(items)) && !containsOwn(array(items), Trees::isUnnest);
    }

    private static boolean hasStar(JsonNode tree) {
        return containsOwn(tree, node -> is(node, "STAR"));
    }

    /** Whether it is a SELECT that computes from totals where no name is traced: over COLUMNS, or in a lateral table. */
    private boolean hidesUseOfTotal(JsonNode query) {
        if (!is(query, "SELECT_NODE")) {
            return false;
        }
        List<JsonNode> tables = ColumnLineage.tablesOf(query.get("from_table")).toList();
        List<String> totals = tables.stream()
                .filter(ColumnLineage::readsRecords)
                .flatMap(table -> lineage.fieldsOf(table).stream())
                .filter(field -> !isKey(field.value()))
                .map(field -> lower(field.name()))
                .toList();
        return (!totals.isEmpty()
                        && query.get("select_list")
                                .valueStream()
                                .anyMatch(
                                        item -> !is(item, "STAR") && hasStar(item) && lineage.mayGiveText(item, query)))
                || tables.stream()
                        .filter(table -> !ColumnLineage.readsRecords(table))
                        .anyMatch(table -> contains(
                                table,
                                node -> is(node, "COLUMN_REF")
                                        && totals.contains(lower(namesOf(node).getLast()))));
    }

    private Kind of(List<ColumnLineage.Definition> definitions) {
        // What an aggregation groups by is its key, even if that is a count.
        return last(definitions.stream()
                .map(one -> one.select()
                                .groups()
                                .filter(groups -> isOfGroups(one.value(), groups))
                                .isPresent()
                        ? Kind.KEY
                        : of(one.value(), false)));
    }

    /** @param isInLambda a name that is not traced is then a parameter */
    private Kind of(JsonNode node, boolean isInLambda) {
        if (Builtins.isAggregate(node) || isWindow(node) || isSubquery(node)) {
            return Kind.COMPUTED;
        }
        if (lineage.inputOf(node).orElse(null) instanceof ColumnLineage.Input input) {
            Kind kind = ofInputs.get(input) instanceof Kind known ? known : of(input.definitions());
            ofInputs.put(input, kind);
            return kind;
        }
        return is(node, "STAR") || is(node, "POSITIONAL_REFERENCE") || (is(node, "COLUMN_REF") && !isInLambda)
                ? Kind.UNTRACED
                : last(node.valueStream().map(child -> of(child, isInLambda || is(node, "LAMBDA"))));
    }

    private static Kind last(Stream<Kind> kinds) {
        return kinds.max(Comparator.naturalOrder()).orElse(Kind.KEY);
    }
}
