package skycube.outer.cut;

import static skycube.outer.tree.NodeFactory.allOf;
import static skycube.outer.tree.NodeFactory.array;
import static skycube.outer.tree.NodeFactory.columnRef;
import static skycube.outer.tree.NodeFactory.comparison;
import static skycube.outer.tree.NodeFactory.selectFrom;
import static skycube.outer.tree.NodeFactory.subqueryTable;
import static skycube.outer.tree.NodeFactory.with;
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
import java.util.function.Function;
import java.util.stream.Stream;
import skycube.duckdb.TypedColumn;
import skycube.outer.cut.RecordsRelation.Join;
import skycube.outer.cut.RecordsRelation.Records;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.Trees;
import skycube.outer.tree.UnsupportedQueryException;

/** Adds a join with another table to the records. The hub makes it later, over the groups. */
final class RecordJoins {
    static final String UNNEST_AMONG_RECORDS =
            "unnest or a lateral join among records would multiply them. Group by the text in a subquery, and unnest above that";

    private final DuckDbSyntaxService syntax;
    private final RecordColumns columns;
    private final Map<TableName, TableCatalog.Entry> tables;
    private int joined;

    RecordJoins(DuckDbSyntaxService syntax, RecordColumns columns, Map<TableName, TableCatalog.Entry> tables) {
        this.syntax = syntax;
        this.columns = columns;
        this.tables = tables;
    }

    /** It is empty if neither side is records. */
    Optional<Records> join(JsonNode join, Optional<Records> left, Optional<Records> right) {
        if (left.isPresent() && right.isPresent()) {
            throw new UnsupportedQueryException(
                    right.get().place(),
                    "a join of records with records would haul them across the links. Aggregate one side in a subquery, and join that");
        }
        return left.or(() -> right).map(records -> join(join, records, left.isPresent()));
    }

    private Records join(JsonNode join, Records written, boolean isLeft) {
        if (isPlainInnerJoin(join) && isPlainInnerJoin(join.get(isLeft ? "right" : "left"))) {
            return joinOneByOne(join, written, isLeft);
        }
        String type = typeWithRecordsLeft(join, written, isLeft);
        Records records = type.matches("RIGHT|FULL") ? withNullsWhenAbsent(written) : written;
        JsonNode other = join.get(isLeft ? "right" : "left");
        String alias = "_j" + joined++;
        List<Field> theirs = fieldsOf(other, alias);
        List<String> using = usingColumns(join, records.fields(), theirs);
        Function<String, JsonNode> merged =
                name -> mergedValue(syntax, type, valueOf(name, records.fields()), valueOf(name, theirs));
        List<Field> fields = isLeft
                ? merge(records.fields(), theirs, using, merged)
                : merge(theirs, records.fields(), using, merged);
        boolean isAsOf = join.get("ref_type").asText().equals("ASOF");
        List<JsonNode> conditions = conditionsOf(using, records.fields(), theirs, isAsOf);
        member(join, "condition")
                .map(new NameScope(syntax, fields, List.of())::bindCondition)
                .map(Trees::conjuncts)
                .ifPresent(conditions::addAll);

        boolean onlyFilters = type.matches("SEMI|ANTI");
        boolean matchesOnce = !type.matches("RIGHT|FULL")
                && (onlyFilters
                        || isAsOf
                        || conditions.stream().anyMatch(term -> isOnUniqueColumn(term, other, alias, records)));
        ObjectNode node = with(
                        join,
                        "right",
                        subqueryTable(selectFrom(List.of(syntax.template("*")), other), alias, List.of()))
                .put("join_type", type)
                .set("using_columns", array(List.of()));
        return withJoin(onlyFilters ? records : records.withFields(fields), node, conditions, matchesOnce);
    }

    private static boolean isPlainInnerJoin(JsonNode table) {
        return table.path("join_type").asText().equals("INNER")
                && table.get("ref_type").asText().matches("REGULAR|CROSS")
                && table.get("using_columns").isEmpty();
    }

    /** Joins the records to the nearer of two tables, and then to the other under all the conditions. The columns keep their order. */
    private Records joinOneByOne(JsonNode join, Records records, boolean isLeft) {
        String side = isLeft ? "right" : "left";
        JsonNode pair = join.get(side);
        JsonNode withNearer =
                with(join, side, pair.get(isLeft ? "left" : "right")).putNull("condition");
        JsonNode withOther = with(join, side, pair.get(side))
                .set(
                        "condition",
                        allOf(Stream.of(pair, join)
                                .flatMap(one -> member(one, "condition").stream())
                                .toList()));
        return join(withOther, join(withNearer, records, isLeft), isLeft);
    }

    /** A column of USING has the value of a side that is surely there. */
    static JsonNode mergedValue(DuckDbSyntaxService syntax, String type, JsonNode own, JsonNode theirs) {
        return switch (type) {
            case "RIGHT" -> theirs;
            case "FULL" -> syntax.template("coalesce(_0, _1)", own, theirs);
            default -> own;
        };
    }

    /** The last column of an ASOF join's USING need not match exactly. */
    private static List<JsonNode> conditionsOf(
            List<String> using, List<Field> own, List<Field> theirs, boolean isAsOf) {
        var conditions = new ArrayList<JsonNode>();
        for (String name : using) {
            String type =
                    isAsOf && conditions.size() == using.size() - 1 ? "COMPARE_GREATERTHANOREQUALTO" : "COMPARE_EQUAL";
            conditions.add(comparison(type, valueOf(name, own), valueOf(name, theirs)));
        }
        return conditions;
    }

    /** An inner join's conditions become filters. The filters so far come before a right join, and so become its conditions. */
    private Records withJoin(Records records, ObjectNode node, List<JsonNode> conditions, boolean matchesOnce) {
        String type = node.get("join_type").asText();
        boolean isAsOf = node.get("ref_type").asText().equals("ASOF");
        boolean isInner = type.equals("INNER") && !isAsOf;
        List<JsonNode> on = type.equals("RIGHT") ? Lists.concat(records.filters(), conditions) : conditions;
        List<JsonNode> filters = isInner
                ? Lists.concat(records.filters(), conditions)
                : type.equals("RIGHT") ? List.of() : records.filters();
        node.put("ref_type", isAsOf ? "ASOF" : isInner ? "CROSS" : "REGULAR");
        node.set("condition", isInner ? null : on.isEmpty() ? syntax.template("true") : allOf(on));
        List<Join> joins = Lists.concat(records.joins(), List.of(new Join(node, matchesOnce)));
        return new Records(records.alias(), records.fields(), filters, joins, records.order(), records.place());
    }

    private static String typeWithRecordsLeft(JsonNode join, Records records, boolean isLeft) {
        String written = join.get("join_type").asText();
        String type = isLeft
                ? written
                : Map.of("LEFT", "RIGHT", "RIGHT", "LEFT", "INNER", "INNER", "FULL", "FULL")
                        .getOrDefault(written, "");
        String kind = join.get("ref_type").asText();
        boolean isServed = type.matches("RIGHT|FULL")
                ? kind.matches("REGULAR|NATURAL")
                        && !records.areOptional()
                        && (type.equals("RIGHT") || records.filters().isEmpty())
                : type.matches("INNER|LEFT|SEMI|ANTI")
                        && kind.matches(isLeft ? "REGULAR|CROSS|NATURAL|ASOF" : "REGULAR|CROSS|NATURAL");
        if (!isServed) {
            throw new UnsupportedQueryException(
                    join,
                    "this kind of join with records is not served. Aggregate them by the join's columns in a subquery, and join that");
        }
        return type;
    }

    /** A column that a subquery has computed is null too where the join finds no record, even if it is a constant. */
    private Records withNullsWhenAbsent(Records records) {
        return records.withFields(records.fields().stream()
                .map(field -> is(field.value(), "COLUMN_REF")
                        ? field
                        : new Field(
                                field.table(),
                                field.name(),
                                syntax.template("CASE WHEN _0 THEN _1 END", records.isPresent(syntax), field.value()),
                                field.isHidden()))
                .toList());
    }

    private List<Field> fieldsOf(JsonNode table, String alias) {
        if (is(table, "JOIN")) {
            throw new UnsupportedQueryException(
                    table, "write the records first, and join the other tables to them one by one");
        }
        return syntax
                .columnsOf(table)
                .orElseThrow(() -> new UnsupportedQueryException(table, UNNEST_AMONG_RECORDS))
                .stream()
                .map(column -> new Field(tableAliasOf(table), column.name(), columnRef(alias, column.name())))
                .toList();
    }

    static List<String> usingColumns(JsonNode join, List<Field> own, List<Field> theirs) {
        return join.get("ref_type").asText().equals("NATURAL")
                ? theirs.stream()
                        .map(Field::name)
                        .filter(name -> own.stream().anyMatch(field -> field.isCalled("", name)))
                        .toList()
                : texts(join.get("using_columns"));
    }

    /** A column of USING appears once, in the left side's place. Each side's own can still be named with its table. */
    static List<Field> merge(
            List<Field> left, List<Field> right, List<String> using, Function<String, JsonNode> merged) {
        var fields = new ArrayList<Field>();
        for (int place = 0; place < left.size() + right.size(); place++) {
            Field field = place < left.size() ? left.get(place) : right.get(place - left.size());
            boolean isMerged = using.stream().anyMatch(name -> field.isCalled("", name));
            if (isMerged && place < left.size()) {
                fields.add(new Field("", field.name(), merged.apply(field.name())));
            }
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
