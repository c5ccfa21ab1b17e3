package skycube.outer.cut;

import static skycube.outer.tree.Trees.tableAliasOf;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A column that a query can name, with its value spelled out.
 *
 * @param table the alias of its table, or empty
 * @param isHidden whether USING has merged it into another, so that it can be named only with its table
 */
record Field(String table, String name, JsonNode value, boolean isHidden) {
    Field(String table, String name, JsonNode value) {
        this(table, name, value, false);
    }

    /** The columns of a subquery or table, as the query around it sees them. */
    static List<Field> seenAs(List<Field> fields, JsonNode table) {
        JsonNode aliases = table.path("column_name_alias");
        return IntStream.range(0, fields.size())
                .mapToObj(place -> new Field(
                        tableAliasOf(table),
                        aliases.path(place).asText(fields.get(place).name()),
                        fields.get(place).value()))
                .toList();
    }

    Field withValue(JsonNode other) {
        return new Field(table, name, other, isHidden);
    }

    static List<JsonNode> values(List<Field> fields) {
        return fields.stream().map(Field::value).toList();
    }

    /** @param qualifier empty if the reference has none */
    boolean isCalled(String qualifier, String column) {
        return name.equalsIgnoreCase(column) && (qualifier.isEmpty() ? !isHidden : table.equalsIgnoreCase(qualifier));
    }
}
