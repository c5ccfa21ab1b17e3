package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.allOf;
import static skycube.outer.tree.NodeFactory.with;
import static skycube.outer.tree.Trees.conjuncts;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import skycube.outer.cut.RecordsRelation.Join;
import skycube.outer.cut.RecordsRelation.Records;

/**
 * Divides a read's conditions between the sites and the hub.
 *
 * @param where what the sites test
 * @param read it has only the conditions that are left to the hub
 */
record PredicatePushdown(RecordPredicate where, RecordsRead read) {
    static PredicatePushdown of(RecordsRead read) {
        var tests = new RecordPredicateTranslator(read);
        Records records = read.records();
        var where = new ArrayList<RecordPredicate>();
        var filters = new ArrayList<JsonNode>();
        for (JsonNode term : records.filters()) {
            tests.passingOnlyRecords(term).ifPresentOrElse(where::add, () -> filters.add(term));
        }
        if (records.areOptional() && !where.isEmpty()) {
            // The join would otherwise bring back, without a record, a row whose records the sites have left out.
            filters.add(records.isPresent(read.syntax()));
        }
        List<Join> joins = records.joins().stream()
                .map(join -> join.isRightJoin() ? withoutTestsOfSites(join, tests, where, read) : join)
                .toList();
        var left = new Records(records.alias(), records.fields(), filters, joins, records.order(), records.place());
        return new PredicatePushdown(RecordPredicate.allOf(where), read.of(left));
    }

    /** @param where it gains the terms of the join's condition that sites can test */
    private static Join withoutTestsOfSites(
            Join join, RecordPredicateTranslator tests, List<RecordPredicate> where, RecordsRead read) {
        var left = new ArrayList<>(List.of(read.syntax().template("true")));
        conjuncts(join.node().get("condition"))
                .forEach(term -> tests.passing(term).ifPresentOrElse(where::add, () -> left.add(term)));
        return new Join(with(join.node(), "condition", allOf(left)), join.matchesOnce());
    }
}
