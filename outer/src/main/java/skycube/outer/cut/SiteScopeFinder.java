package skycube.outer.cut;

import static skycube.outer.cut.LocationTracer.PLACES;
import static skycube.outer.tree.NodeFactory.allOf;
import static skycube.outer.tree.NodeFactory.columnRef;
import static skycube.outer.tree.NodeFactory.selectFrom;
import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.is;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import skycube.cube.Column;
import skycube.cube.SiteLocation;
import skycube.outer.cut.ColumnLineage.Definition;
import skycube.outer.cut.ColumnLineage.Output;
import skycube.outer.cut.ColumnLineage.Select;
import skycube.outer.cut.LocationTracer.Spelled;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.NodeFactory;
import skycube.outer.tree.Trees;

/**
 * Finds a query's {@link SiteScope}. For each SELECT, DuckDB runs the conditions that need only a read's site and region, and lookups, over a table
 * of all places. Any other condition that depends on a place leaves the scope in doubt. An instance is used once.
 */
final class SiteScopeFinder {
    private final DuckDbSyntaxService syntax;
    private final LocationTracer tracer;
    private final Function<JsonNode, Optional<Set<SiteLocation>>> placesLeftOutBy;
    private final Map<JsonNode, Set<SiteLocation>> ruledOut = new IdentityHashMap<>();
    private final List<JsonNode> reads = new ArrayList<>();
    private boolean isSure = true;

    /** @param placesLeftOutBy runs a query for sites and regions, and gives the places that are not among its rows. It is empty if the query fails */
    SiteScopeFinder(
            DuckDbSyntaxService syntax,
            Map<TableName, SiteScope> sources,
            Function<JsonNode, Optional<Set<SiteLocation>>> placesLeftOutBy) {
        this.syntax = syntax;
        this.placesLeftOutBy = placesLeftOutBy;
        tracer = new LocationTracer(syntax, sources);
    }

    /** @param names those of the query's columns */
    SiteScope find(JsonNode normalized, List<String> names) {
        JsonNode query = normalized.deepCopy(); // Each use of a WITH must have nodes of its own.
        visit(query);
        if (reads.isEmpty()) {
            return SiteScope.ALL;
        }
        var columns = new HashMap<String, Column.Location>();
        var dependent = new HashSet<String>();
        Optional<List<Output>> outputs =
                tracer.lineage().outputsOf(query).filter(known -> known.size() == names.size());
        for (int place = 0; place < names.size(); place++) {
            String name = Trees.lower(names.get(place));
            List<Definition> values =
                    outputs.isPresent() ? outputs.get().get(place).definitions() : List.of();
            if (values.isEmpty() || values.stream().map(Definition::value).anyMatch(tracer::dependsOnPlace)) {
                dependent.add(name);
                locationIn(values).ifPresent(location -> columns.put(name, location));
            }
        }
        return new SiteScope(reads.stream().map(ruledOut::get).toList(), isSure, columns, dependent);
    }

    private Optional<Column.Location> locationIn(List<Definition> values) {
        if (reads.size() > 1
                || values.size() != 1
                || !LocationTracer.treatsRowsApart(values.getFirst().select().node())) {
            return Optional.empty();
        }
        JsonNode value = tracer.spell(
                        values.getFirst().value(), values.getFirst().select().node())
                .tree;
        return Stream.of(Column.Location.values())
                .filter(location -> Trees.namesOf(value).equals(List.of(PLACES, location.name())))
                .findAny();
    }

    /** From the inside out, since a SELECT must know which lookups those within it have linked. */
    private void visit(JsonNode tree) {
        tree.forEach(this::visit);
        tracer.scopeOf(tree).ifPresent(scope -> {
            reads.add(tree);
            ruledOut.put(tree, scope.ruledOut());
            isSure &= scope.isSureAndAlikeInAllReads();
        });
        if (is(tree, "SELECT_NODE") && Trees.contains(tree.get("from_table"), tracer::isRead)) {
            narrowBy(tracer.lineage().selectOf(tree));
        }
    }

    private void narrowBy(Select select) {
        JsonNode node = select.node();
        boolean isHavingOfEachGroup =
                !node.hasNonNull("qualify") && node.get("group_sets").size() <= 1;
        var terms = new ArrayList<>(select.where());
        var outerJoins = new ArrayList<JsonNode>();
        addJoins(node.get("from_table"), node.get("from_table"), terms, outerJoins);
        if (isHavingOfEachGroup) {
            terms.addAll(select.having());
        } else {
            doubtIfAboutPlaces(select.having());
        }

        List<JsonNode> all = Lists.concat(
                terms, outerJoins.stream().flatMap(this::conditionsOf).toList());
        while (linkLookupsIn(all, node)) {
            // A lookup may be joined by a column of another.
        }
        Set<JsonNode> tested = LocationTracer.byIdentity();
        all.stream().filter(tracer::dependsOnPlace).forEach(term -> tested.addAll(tracer.spell(term, node).reads));
        if (tested.isEmpty()) {
            doubtIfAboutPlaces(all);
        }
        for (JsonNode read : tested) {
            JsonNode probe = with(
                    selectFrom(
                            List.of(columnRef(PLACES, "site"), columnRef(PLACES, "region")),
                            placesWithLookups(node, outerJoins, read, tested.size() == 1)),
                    "where_clause",
                    allOf(terms.stream().map(term -> implied(term, node, read)).toList()));
            placesLeftOutBy
                    .apply(probe)
                    .ifPresentOrElse(
                            places -> ruledOut.computeIfPresent(read, (_, known) -> union(known, places)),
                            () -> isSure = false);
        }
    }

    /** An inner join's conditions are like those of WHERE. */
    private void addJoins(JsonNode table, JsonNode from, List<JsonNode> terms, List<JsonNode> outerJoins) {
        if (!is(table, "JOIN")) {
            return;
        }
        addJoins(table.get("left"), from, terms, outerJoins);
        addJoins(table.get("right"), from, terms, outerJoins);
        if (LocationTracer.keeps(from, table.get("right"))) {
            terms.addAll(conditionsOf(table).toList());
        } else {
            outerJoins.add(table);
        }
    }

    private Stream<JsonNode> conditionsOf(JsonNode join) {
        return tracer.lineage().conditionsOf(join).stream();
    }

    /** Returns whether any was new. */
    private boolean linkLookupsIn(List<JsonNode> terms, JsonNode select) {
        boolean isAnyNew = false;
        for (JsonNode term : terms.stream().filter(tracer::dependsOnPlace).toList()) {
            for (JsonNode lookup : tracer.spell(term, select).lookups) {
                isAnyNew |= tracer.link(lookup);
            }
        }
        return isAnyNew;
    }

    /** The table of places, joined to the linked lookups as the read is. */
    private JsonNode placesWithLookups(JsonNode select, List<JsonNode> outerJoins, JsonNode read, boolean isOnlyRead) {
        JsonNode from = select.get("from_table");
        JsonNode joined = NodeFactory.namedTable(PLACES, "");
        JsonNode cross = syntax.parse("FROM a, b").get("from_table");
        for (JsonNode lookup : ColumnLineage.tablesOf(from).toList()) {
            if (tracer.aliasOf(lookup).isPresent() && LocationTracer.keeps(from, lookup)) {
                joined = with(with(cross, "left", joined), "right", aliased(lookup));
            }
        }
        for (JsonNode join : outerJoins) {
            List<JsonNode> conditions = conditionsOf(join).toList();
            List<Spelled> on =
                    conditions.stream().map(term -> tracer.spell(term, select)).toList();
            if (isOnlyRead
                    && LocationTracer.keeps(from, join.get("left"))
                    && tracer.aliasOf(join.get("right")).isPresent()
                    && on.stream().allMatch(term -> needsOnly(read, term))) {
                joined = with(
                                with(with(cross, "left", joined), "right", aliased(join.get("right"))),
                                "ref_type",
                                "REGULAR")
                        .<ObjectNode>set("join_type", join.get("join_type"))
                        .set(
                                "condition",
                                allOf(on.stream().map(term -> term.tree).toList()));
            } else {
                doubtIfAboutPlaces(conditions);
            }
        }
        return joined;
    }

    private JsonNode aliased(JsonNode lookup) {
        return NodeFactory.subqueryTable(
                selectFrom(List.of(syntax.template("*")), lookup),
                tracer.aliasOf(lookup).orElseThrow(),
                List.of());
    }

    /** A test of that read's place which holds wherever the condition does. */
    private JsonNode implied(JsonNode condition, JsonNode select, JsonNode read) {
        if (is(condition, "CONJUNCTION_AND") || is(condition, "CONJUNCTION_OR")) {
            return with(
                    condition,
                    "children",
                    Trees.childrenOf(condition).stream()
                            .map(term -> implied(term, select, read))
                            .toList());
        }
        if (tracer.dependsOnPlace(condition)) {
            Spelled test = tracer.spell(condition, select);
            if (needsOnly(read, test)) {
                return test.tree;
            }
            isSure &= !test.needsMore && test.reads.size() == 1 && test.lookups.isEmpty();
        }
        return syntax.template("true");
    }

    private static boolean needsOnly(JsonNode read, Spelled test) {
        return !test.needsMore && test.reads.stream().allMatch(other -> other == read);
    }

    private void doubtIfAboutPlaces(List<JsonNode> conditions) {
        isSure &= conditions.stream().noneMatch(tracer::dependsOnPlace);
    }

    private static Set<SiteLocation> union(Set<SiteLocation> some, Set<SiteLocation> others) {
        var all = new HashSet<>(some);
        all.addAll(others);
        return all;
    }
}
