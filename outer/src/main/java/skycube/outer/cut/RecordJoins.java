package skycube.outer.cut;

import static skycube.outer.tree.Nodes.allOf;
import static skycube.outer.tree.Nodes.array;
import static skycube.outer.tree.Nodes.columnRef;
import static skycube.outer.tree.Nodes.comparison;
import static skycube.outer.tree.Nodes.selectFrom;
import static skycube.outer.tree.Nodes.subqueryTable;
import static skycube.outer.tree.Nodes.with;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.member;
import static skycube.outer.tree.Trees.namesOf;
import static skycube.outer.tree.Trees.tableAliasOf;
import static skycube.outer.tree.Trees.texts;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import skycube.duckdb.TypedColumn;
import skycube.outer.cut.Relation.Join;
import skycube.outer.cut.Relation.Records;
import skycube.outer.tree.Refusal;
import skycube.outer.tree.SqlEngine;
import skycube.outer.tree.Trees;

/** Adds a join with another table to the records. The hub makes it later, over the groups. */
final class RecordJoins {
    static final String UNNEST_AMONG_RECORDS =
            "unnest or a lateral join among records would multiply them. Group by the text in a subquery, and unnest above that";

    private final SqlEngine engine;
    private final RecordColumns columns;
    private final Map<TableName, TableCatalog.Entry> tables;
    private int joined;

    RecordJoins(SqlEngine engine, RecordColumns columns, Map<TableName, TableCatalog.Entry> tables) {
        this.engine = engine;
        this.columns = columns;
        this.tables = tables;
    }

    /** It is empty if neither side is records. */
    Optional<Records> join(JsonNode join, Optional<Records> left, Optional<Records> right) {
        if (left.isPresent() && right.isPresent()) {
            throw new Refusal(
                    right.get().place(),
                    "a join of records with records would haul them across the links. Aggregate one side in a subquery, and join that");
        }
        return left.or(() -> right).map(records -> join(join, records, left.isPresent()));
    }

    private Records join(JsonNode join, Records records, boolean isLeft) {
        String type = typeWithRecordsLeft(join, isLeft);
        JsonNode other = join.get(isLeft ? "right" : "left");
        String alias = "_j" + joined++;
        List<Field> theirs = fieldsOf(other, alias);
        List<String> using = usingColumns(join, records.fields(), theirs);
        List<Field> fields =
                isLeft ? merge(records.fields(), theirs, using, true) : merge(theirs, records.fields(), using, false);
        var conditions = new ArrayList<JsonNode>();
        using.forEach(name ->
                conditions.add(comparison("COMPARE_EQUAL", valueOf(name, records.fields()), valueOf(name, theirs))));
        member(join, "condition")
                .map(new Scope(engine, fields, List.of())::bind)
                .map(Trees::conjuncts)
                .ifPresent(conditions::addAll);

        boolean isAsOf = join.get("ref_type").asText().equals("ASOF");
        boolean movesConditions = type.equals("INNER") && !isAsOf;
        if (isAsOf && !using.isEmpty()) {
            conditions.set(
                    using.size() - 1, with(conditions.get(using.size() - 1), "type", "COMPARE_GREATERTHANOREQUALTO"));
        }
        ObjectNode node = with(
                        join,
                        "right",
                        subqueryTable(selectFrom(List.of(engine.template("*")), other), alias, List.of()))
                .put("join_type", type)
                .put("ref_type", isAsOf ? "ASOF" : movesConditions ? "CROSS" : "REGULAR")
                .<ObjectNode>set("using_columns", array(List.of()))
                .set(
                        "condition",
                        movesConditions ? null : conditions.isEmpty() ? engine.template("true") : allOf(conditions));
        boolean onlyFilters = type.equals("SEMI") || type.equals("ANTI");
        boolean matchesOnce = onlyFilters
                || isAsOf
                || conditions.stream().anyMatch(term -> isOnUniqueColumn(term, other, alias, records));
        List<Join> all = Stream.concat(records.joins().stream(), Stream.of(new Join(node, matchesOnce)))
                .toList();
        return new Records(
                        records.alias(),
                        onlyFilters ? records.fields() : fields,
                        records.filters(),
                        all,
                        records.order(),
                        records.place())
                .filteredBy(movesConditions ? conditions : List.of());
    }

    private static String typeWithRecordsLeft(JsonNode join, boolean isLeft) {
        String type = join.get("join_type").asText();
        if (!join.get("ref_type").asText().matches(isLeft ? "REGULAR|CROSS|NATURAL|ASOF" : "REGULAR|CROSS|NATURAL")
                || !type.matches(isLeft ? "INNER|LEFT|SEMI|ANTI" : "INNER|RIGHT")) {
            throw new Refusal(
                    join,
                    "records cannot be on the optional side of a join. Aggregate them by the join's columns in a subquery, and join that");
        }
        return type.equals("RIGHT") ? "LEFT" : type;
    }

    private List<Field> fieldsOf(JsonNode table, String alias) {
        if (is(table, "JOIN")) {
            throw new Refusal(table, "write the records first, and join the other tables to them one by one");
        }
        return engine.columnsOf(table).orElseThrow(() -> new Refusal(table, UNNEST_AMONG_RECORDS)).stream()
                .map(column -> new Field(tableAliasOf(table), column.name(), columnRef(alias, column.name())))
                .toList();
    }

    private static List<String> usingColumns(JsonNode join, List<Field> own, List<Field> theirs) {
        return join.get("ref_type").asText().equals("NATURAL")
                ? theirs.stream()
                        .map(Field::name)
                        .filter(name -> own.stream().anyMatch(field -> field.isCalled("", name)))
                        .toList()
                : texts(join.get("using_columns"));
    }

    /** A column of USING appears once, in the left side's place and with the records' value. */
    private static List<Field> merge(List<Field> left, List<Field> right, List<String> using, boolean areRecordsLeft) {
        var fields = new ArrayList<Field>();
        for (Field field : left) {
            boolean isMerged = using.stream().anyMatch(name -> field.isCalled("", name));
            if (isMerged && !areRecordsLeft) {
                fields.add(new Field("", field.name(), valueOf(field.name(), right)));
            }
            fields.add(new Field(
                    field.table(), field.name(), field.value(), field.isHidden() || (isMerged && !areRecordsLeft)));
        }
        for (Field field : right) {
            boolean isMerged = using.stream().anyMatch(field.name()::equalsIgnoreCase);
            fields.add(new Field(field.table(), field.name(), field.value(), field.isHidden() || isMerged));
        }
        return fields;
    }

    private static JsonNode valueOf(String name, List<Field> fields) {
        return fields.stream()
                .filter(field -> field.isCalled("", name))
                .findFirst()
                .orElseThrow()
                .value();
    }

    /** Both sides must have one type, since a cast could make two values equal. */
    private boolean isOnUniqueColumn(JsonNode condition, JsonNode other, String alias, Records records) {
        if (!is(condition, "COMPARE_EQUAL")
                || !is(other, "BASE_TABLE")
                || !other.get("column_name_alias").isEmpty()
                || !(tables.get(Normalizer.nameOf(other)) instanceof TableCatalog.Entry table)) {
            return false;
        }
        return Stream.of(List.of("left", "right"), List.of("right", "left")).anyMatch(sides -> {
            List<String> names = namesOf(condition.get(sides.getFirst()));
            return names.size() == 2
                    && names.getFirst().equals(alias)
                    && table.isUnique(names.getLast())
                    && columns.of(condition.get(sides.getLast()), records.alias())
                            .filter(own -> table.columns()
                                    .contains(new TypedColumn(names.getLast(), RecordColumns.typeOf(own))))
                            .isPresent();
        });
    }
}
