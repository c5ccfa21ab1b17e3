package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.selectFrom;
import static skycube.outer.tree.Trees.aliasOf;
import static skycube.outer.tree.Trees.contains;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.isSubquery;
import static skycube.outer.tree.Trees.namesOf;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import skycube.cube.Column;

/**
 * The only values of a column that a read needs, where another read picks them, as in a chart of the top five domains.
 *
 * @param sql gives those values from the tables of other parts
 */
public record SemiJoinKeyFilter(Column column, String sql) {
    /** It is empty for a standing query, whose sites must know beforehand what to total. */
    static Optional<SemiJoinKeyFilter> of(RecordsRead read, UnaryOperator<JsonNode> cutSubqueries) {
        if (read.span().to() == Long.MAX_VALUE || read.records().areOptional()) {
            return Optional.empty();
        }
        return read.records().filters().stream()
                .flatMap(term -> candidatesIn(term, read))
                .filter(candidate -> candidate.isSound(read))
                .findFirst()
                .map(found -> new SemiJoinKeyFilter(
                        read.columnOf(found.own).orElseThrow(),
                        read.syntax().print(cutSubqueries.apply(found.values))));
    }

    /** A record counts only if that expression of it is among the values of that query. */
    private record Candidate(JsonNode own, JsonNode values) {
        /** Texts must compare by their bytes, and the values must depend on nothing but records. */
        boolean isSound(RecordsRead read) {
            return read.columnOf(own).filter(RecordColumns::isText).isPresent()
                    && contains(values, Normalizer::isRecords)
                    && !contains(
                            values,
                            node -> is(node, "COLLATE") || (is(node, "BASE_TABLE") && !Normalizer.isRecords(node)))
                    && read.syntax()
                            .describe(values)
                            .filter(columns -> columns.getFirst().type().equals("VARCHAR"))
                            .isPresent();
        }
    }

    private static Stream<Candidate> candidatesIn(JsonNode term, RecordsRead read) {
        if (isSubquery(term) && term.get("comparison_type").asText().equals("COMPARE_EQUAL")) {
            return Stream.of(new Candidate(term.get("child"), term.at("/subquery/node")));
        }
        return !is(term, "COMPARE_EQUAL")
                ? Stream.empty()
                : Stream.concat(
                        joined(term.get("left"), term.get("right"), read),
                        joined(term.get("right"), term.get("left"), read));
    }

    private static Stream<Candidate> joined(JsonNode own, JsonNode theirs, RecordsRead read) {
        return read.records().joins().stream()
                .map(join -> join.node().get("right"))
                .filter(table -> namesOf(theirs).size() == 2
                        && namesOf(theirs).getFirst().equals(aliasOf(table)))
                .map(table -> new Candidate(own, selectFrom(List.of(theirs), table)));
    }
}
