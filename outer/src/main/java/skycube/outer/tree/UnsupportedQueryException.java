package skycube.outer.tree;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import skycube.sql.SqlException;

/** A query cannot be served. The message names the construct and the nearest thing that works. */
public final class UnsupportedQueryException extends RuntimeException {
    private final int position;

    /** @param position how many UTF-8 bytes of the text precede the construct */
    public UnsupportedQueryException(int position, String problem) {
        super(problem, null, false, false);
        this.position = position;
    }

    public UnsupportedQueryException(JsonNode construct, String problem) {
        this(positionOf(construct), problem);
    }

    /** The same with a line and a column in that text. */
    public SqlException in(String sql) {
        byte[] bytes = sql.getBytes(UTF_8);
        String before = new String(bytes, 0, Math.clamp(position, 0, bytes.length), UTF_8);
        int line = 1 + (int) before.chars().filter(c -> c == '\n').count();
        int column = 1 + before.codePointCount(before.lastIndexOf('\n') + 1, before.length());
        return new SqlException(String.valueOf(getMessage()), line, column);
    }

    /** DuckDB gives some nodes no place. The first place within such a node then stands for it. */
    private static int positionOf(JsonNode construct) {
        return Trees.find(construct, node -> node.path("query_location").isInt())
                .map(node -> node.get("query_location").asInt())
                .orElse(0);
    }
}
