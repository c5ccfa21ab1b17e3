package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.columnRef;
import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.lower;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import skycube.cube.Column;
import skycube.outer.cut.ColumnLineage.Definition;
import skycube.outer.cut.ColumnLineage.Input;
import skycube.outer.tree.Builtins;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.Trees;

/** Follows the site and the region of a query's <em>reads</em>, which are its uses of the records or of answers, through its expressions. */
final class LocationTracer {
    /** The table with a row for each place, which stands for a read. */
    static final String PLACES = "_places";

    /** An expression, spelled out over {@link #PLACES} and the lookups of its own SELECT. */
    static final class Spelled {
        final Set<JsonNode> reads = byIdentity();
        final Set<JsonNode> lookups = byIdentity();

        /** Whether it needs more than those, so that {@link #tree} is of no use. */
        boolean needsMore;

        JsonNode tree = columnRef("");
    }

    private static final SiteScope OF_RECORDS = new SiteScope(
            List.of(Set.of()),
            true,
            Map.of("site", Column.Location.site, "region", Column.Location.region),
            Set.of("site", "region"));

    private final DuckDbSyntaxService syntax;
    private final Map<TableName, SiteScope> sources;
    private final ColumnLineage lineage;

    /** The lookups that are joined by a place, so that their columns depend on it too. */
    private final List<JsonNode> linked = new ArrayList<>();

    /** @param sources the scope of each table of answers */
    LocationTracer(DuckDbSyntaxService syntax, Map<TableName, SiteScope> sources) {
        this.syntax = syntax;
        this.sources = sources;
        lineage = new ColumnLineage(syntax, table -> !is(table, "BASE_TABLE") && contains(table, this::isRead));
    }

    ColumnLineage lineage() {
        return lineage;
    }

    boolean isRead(JsonNode table) {
        return scopeOf(table).isPresent();
    }

    Optional<SiteScope> scopeOf(JsonNode table) {
        return Normalizer.isRecords(table)
                ? Optional.of(OF_RECORDS)
                : is(table, "BASE_TABLE")
                        ? Optional.ofNullable(sources.get(Normalizer.nameOf(table)))
                        : Optional.empty();
    }

    /** Returns whether that lookup was not linked before. */
    boolean link(JsonNode lookup) {
        return aliasOf(lookup).isEmpty() && linked.add(lookup);
    }

    /** It is empty unless that lookup is linked. */
    Optional<String> aliasOf(JsonNode lookup) {
        return Optional.of(Lists.placeWhere(linked, known -> known == lookup))
                .filter(place -> place >= 0)
                .map(place -> "_lookup" + place);
    }

    /** A count of distinct places does not, since it favours none. A name that could not be traced goes by its spelling. */
    boolean dependsOnPlace(JsonNode tree) {
        if (Trees.functionOf(tree).equals("count")
                && tree.get("distinct").asBoolean()
                && Trees.childrenOf(tree).stream().allMatch(value -> is(value, "COLUMN_REF"))) {
            return dependsOnPlace(tree.path("filter"));
        }
        if (!is(tree, "COLUMN_REF")) {
            return tree.valueStream().anyMatch(this::dependsOnPlace);
        }
        if (!(lineage.inputOf(tree).orElse(null) instanceof Input input)) {
            String name = lower(Trees.namesOf(tree).getLast());
            return Lists.concat(List.of(OF_RECORDS), List.copyOf(sources.values())).stream()
                    .anyMatch(scope -> scope.dependentColumns().contains(name));
        }
        return scopeOf(input.table())
                .map(scope -> scope.dependentColumns().contains(ownName(input).replaceFirst("_(low|high)$", ""))
                        || scope.dependentColumns().contains(ownName(input)))
                .orElseGet(() -> aliasOf(input.table()).isPresent()
                        || input.definitions().stream().map(Definition::value).anyMatch(this::dependsOnPlace));
    }

    /** @param select the SELECT that has the expression */
    Spelled spell(JsonNode expression, JsonNode select) {
        var spelled = new Spelled();
        spelled.tree = spell(expression, select, true, spelled);
        return spelled;
    }

    /** Whether a test of that table's rows may be made before the joins of that FROM. */
    static boolean keeps(JsonNode from, JsonNode table) {
        if (from == table || !is(from, "JOIN") || from.get("ref_type").asText().matches("ASOF|POSITIONAL")) {
            return from == table;
        }
        String type = from.get("join_type").asText();
        return (type.matches("INNER|LEFT|SEMI|ANTI") && keeps(from.get("left"), table))
                || (type.equals("INNER") && keeps(from.get("right"), table));
    }

    /** Whether each row of that SELECT follows from the rows with its own values alone. */
    static boolean treatsRowsApart(JsonNode select) {
        return is(select, "SELECT_NODE")
                && select.get("group_sets").size() <= 1
                && select.valueStream().noneMatch(clause -> Trees.containsOwn(clause, RowLocations::relatesRows));
    }

    private JsonNode spell(JsonNode expression, JsonNode select, boolean isOutermost, Spelled found) {
        return Trees.rewrite(expression, node -> {
            if (Trees.isQuery(node) || Trees.isWindow(node) || Builtins.isAggregate(node)) {
                found.needsMore |= !Trees.isQuery(node) || !isOfLookups(node);
                return node;
            }
            if (!is(node, "COLUMN_REF")) {
                return null;
            }
            Optional<JsonNode> column =
                    lineage.inputOf(node).flatMap(input -> spell(input, select, isOutermost, found));
            found.needsMore |= column.isEmpty();
            return column.orElse(node);
        });
    }

    private Optional<JsonNode> spell(Input input, JsonNode select, boolean isOutermost, Spelled found) {
        JsonNode table = input.table();
        if (isOfLookups(table)) {
            found.lookups.add(table);
            return Optional.of(columnRef(aliasOf(table).orElse(""), input.name()))
                    .filter(_ -> isOutermost);
        }
        if (!keeps(select.path("from_table"), table)) {
            return Optional.empty();
        }
        if (scopeOf(table).orElse(null) instanceof SiteScope scope) {
            found.reads.add(table);
            return Optional.ofNullable(scope.columns().get(ownName(input)))
                    .map(location -> columnRef(PLACES, location.name()));
        }
        return Optional.of(input.definitions())
                .filter(all -> all.size() == 1
                        && treatsRowsApart(all.getFirst().select().node()))
                .map(all ->
                        spell(all.getFirst().value(), all.getFirst().select().node(), false, found));
    }

    /** The name that a read's column has before the query renames it. */
    private String ownName(Input input) {
        return lower(syntax.columnsOf(with(input.table(), "column_name_alias", List.of()))
                .map(columns -> columns.get(input.place()).name())
                .orElse(input.name()));
    }

    /** Whether that table or subquery has the same rows for every window, and needs no outer query. */
    private boolean isOfLookups(JsonNode tree) {
        return !contains(
                        tree,
                        node -> isRead(node) || node.path("table_name").asText().equals(CutQuery.NOW_TABLE))
                && (Trees.isQuery(tree) ? syntax.describe(tree) : syntax.columnsOf(tree)).isPresent();
    }

    static Set<JsonNode> byIdentity() {
        return Collections.newSetFromMap(new IdentityHashMap<>());
    }
}
