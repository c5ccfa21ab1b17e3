package skycube.outer.hub;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import skycube.cube.Schema;
import skycube.outer.Lookups;
import skycube.outer.cut.CutQuery;
import skycube.outer.cut.DerivedCut;
import skycube.outer.cut.RowLocations;
import skycube.outer.cut.SourceColumn;
import skycube.outer.cut.SourceTable;
import skycube.outer.cut.TableCatalog;
import skycube.outer.cut.TableName;
import skycube.outer.tree.Trees;
import skycube.sql.Plan;
import skycube.sql.ValueTrend;
import skycube.wire.QueryDefinition;
import skycube.wire.StoredQueryDecomposition;

/**
 * A standing query's cut, and the plans of its parts. It is made from the definition alone, without a child.
 *
 * @param fingerprint it is equal for queries whose outer SQL gives the same rows for a window, and names those rows on the disk
 */
public record CompiledQuery(
        QueryDefinition definition, CutQuery cut, List<Plan> plans, long fingerprint, Optional<DerivedCut> derived) {
    public static CompiledQuery of(Schema schema, QueryDefinition query) {
        List<Plan> plans = query.parts().stream()
                .map(part -> Plan.compileStored(schema, part.sql()))
                .toList();
        return new CompiledQuery(
                query,
                query.cut().map(CutQueryCodec::load).orElseGet(() -> CutQuery.of(plans.getFirst())),
                plans,
                query.cut().map(StoredQueryDecomposition::fingerprint).orElse(0L),
                query.cut().flatMap(CutQueryCodec::loadDerived));
    }

    /** The cut for the window with that end. */
    CutQuery cutAt(long end) {
        return derived.map(own -> cut.withOuter(sql -> own.at(end, sql))).orElse(cut);
    }

    /** The versions of the lookups that it was cut with. */
    TableCatalog lookupsIn(Lookups lookups) {
        return name -> uploadOf(name).map(lookups::upload);
    }

    Optional<Long> uploadOf(TableName lookup) {
        return Optional.of(cut.tables().indexOf(lookup))
                .filter(place -> place >= 0)
                .map(place -> definition.cut().orElseThrow().lookups().get(place));
    }

    /** Those of the present tables of answers that it reads, with the columns that they had when it was cut. */
    TableCatalog sourcesAmong(TableCatalog present) {
        return name -> placeOfSource(name)
                .map(place -> derived.orElseThrow().sources().get(place))
                .flatMap(source -> present.find(name)
                        .map(SourceTable.class::cast)
                        .filter(table -> table.query() == source.query())
                        .map(table -> table.withLayout(source.columns())));
    }

    /** The place among its sources of the one that it reads as that table. */
    Optional<Integer> placeOfSource(TableName table) {
        return derived.filter(_ -> table.schema().equalsIgnoreCase(AnswersTable.SCHEMA))
                .map(own -> own.sources().stream()
                        .map(DerivedCut.Source::name)
                        .toList()
                        .indexOf(table.name()))
                .filter(place -> place >= 0);
    }

    /** The columns of its {@code answers.NAME}. */
    List<SourceColumn> asSource() {
        return AnswersLayout.asSource(cut, plans, derived);
    }

    /** Whether it reads a value of that query whose trend, in that definition, is not the one that it was cut for. */
    public boolean expectsOtherTrendOf(CompiledQuery source) {
        List<SourceColumn> present = source.asSource();
        return derived.stream()
                .flatMap(own -> own.sources().stream())
                .filter(read -> read.query() == source.definition().queryId())
                .flatMap(read -> read.read().stream().map(read.columns()::get))
                .filter(wanted -> wanted.trend() != ValueTrend.UNKNOWN)
                .anyMatch(wanted -> present.stream()
                        .anyMatch(column -> wanted.canHold(column) && column.trend() != wanted.trend()));
    }

    /** Whether a row stays while those that it reads stay and their totals grow, as far as that is known. */
    boolean keepsItsRows() {
        return derived.map(own -> !own.totals().isEmpty())
                .orElseGet(() -> plans.size() == 1
                        && plans.getFirst().keepsItsRows()
                        && (!cut.hasOuter() || cut.membership().followsPart()));
    }

    /** The place of each column of the records that it shows as a group column, by that one's name in lower case. It is empty unless the query is shared. */
    Optional<Map<String, Integer>> sharedColumns() {
        if (!definition.options().isShared()) {
            return Optional.empty();
        }
        if (definition.cut().isPresent()) {
            return definition.cut().flatMap(CutQueryCodec::loadSharedColumns);
        }
        return groupColumnsOf(plans.getFirst());
    }

    /** The same for one plan. It is empty under a LIMIT, where each row depends on the others. */
    static Optional<Map<String, Integer>> groupColumnsOf(Plan plan) {
        var places = new HashMap<String, Integer>();
        plan.keyColumns()
                .forEach((name, column) ->
                        places.put(Trees.lower(column.name()), plan.outputs().indexOf(name)));
        return Optional.<Map<String, Integer>>of(places)
                .filter(_ -> plan.limit().isEmpty());
    }

    boolean hidesGroupColumn() {
        return hidesGroupColumn(cut, plans);
    }

    /** Whether its rows are known to be groups that its columns cannot all tell apart. */
    static boolean hidesGroupColumn(CutQuery cut, List<Plan> plans) {
        return cut.hasOuter()
                ? cut.membership().hidesGroup()
                : cut.keyNames().size() < plans.getFirst().groupBy().size();
    }

    /** As far as that can be told without a child. */
    public RowLocations locations() {
        return cut.hasOuter()
                ? derived.map(DerivedCut::locations).orElse(RowLocations.UNKNOWN)
                : RowLocations.of(plans.getFirst()).named(plans.getFirst().outputs(), cut.names());
    }

    /** Whether more records can make a row vanish, by raising a count or a sum over a limit. */
    public boolean hasUpperLimit() {
        return cut.hasOuter()
                ? cut.membership().hasUpperLimit()
                : plans.getFirst().hasUpperLimit();
    }
}
