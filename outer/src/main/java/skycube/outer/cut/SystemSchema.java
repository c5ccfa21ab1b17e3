package skycube.outer.cut;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.Trees;

/** DuckDB has a catalog named {@code system}, and so can have no such schema. There it has another name, of the same length so that errors keep their places. */
final class SystemSchema {
    static final String WRITTEN = "system";
    static final String IN_DUCKDB = "_systm";

    private SystemSchema() {}

    /** The same query with DuckDB's name for that schema. */
    static String respelled(DuckDbSyntaxService syntax, String sql) {
        if (!Trees.lower(sql).contains(WRITTEN)) {
            return sql;
        }
        byte[] text = sql.getBytes(UTF_8);
        Trees.visit(syntax.parse(sql), node -> {
            if (beginsWithIt(node)) {
                int place = node.path("query_location").asInt();
                place += text[place] == '"' ? 1 : 0;
                System.arraycopy(IN_DUCKDB.getBytes(UTF_8), 0, text, place, WRITTEN.length());
            }
        });
        return new String(text, UTF_8);
    }

    private static boolean beginsWithIt(JsonNode node) {
        return node.path("query_location").isInt()
                && Trees.is(node, "BASE_TABLE")
                && node.path("catalog_name").asText().isEmpty()
                && node.path("schema_name").asText().equalsIgnoreCase(WRITTEN);
    }
}
