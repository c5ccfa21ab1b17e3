package skycube.duckdb;

import static skycube.duckdb.DuckDbException.Kind.INVALID;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Has the child's own DuckDB parse a statement without binding it. The tree is made of maps, lists and texts. */
final class StatementParser {
    private static final JsonFactory JSON = JsonFactory.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .build();

    private final Connection connection;

    StatementParser(Connection connection) {
        this.connection = connection;
    }

    /** @throws DuckDbException unless the text is one SELECT or DESCRIBE */
    Map<?, ?> parse(String sql) throws SQLException, IOException {
        try (JsonParser json = JSON.createParser(serialized(sql))) {
            json.nextToken();
            Map<?, ?> reply = readObject(json);
            if (reply.get("statements") instanceof List<?> statements && statements.size() == 1) {
                return (Map<?, ?>) statements.getFirst();
            }
            throw new DuckDbException(
                    INVALID,
                    reply.containsKey("error_message") && !"not implemented".equals(reply.get("error_type"))
                            ? String.valueOf(reply.get("error_message"))
                            : "a query is one SELECT, and changes nothing");
        } catch (StreamConstraintsException _) {
            throw new DuckDbException(INVALID, "the query is nested too deeply; split it");
        }
    }

    private String serialized(String sql) throws SQLException {
        try (PreparedStatement statement =
                connection.prepareStatement("SELECT json_serialize_sql(?::VARCHAR)::VARCHAR")) {
            statement.setString(1, sql);
            try (ResultSet result = statement.executeQuery()) {
                result.next();
                return result.getString(1);
            }
        }
    }

    private static @Nullable Object read(JsonParser json) throws IOException {
        return switch (json.currentToken()) {
            case START_OBJECT -> readObject(json);
            case START_ARRAY -> {
                var elements = new ArrayList<@Nullable Object>();
                while (json.nextToken() != JsonToken.END_ARRAY) {
                    elements.add(read(json));
                }
                yield elements;
            }
            case VALUE_STRING -> json.getText();
            default -> null;
        };
    }

    private static Map<?, ?> readObject(JsonParser json) throws IOException {
        var members = new LinkedHashMap<String, Object>();
        while (json.nextFieldName() instanceof String name) {
            json.nextToken();
            if (read(json) instanceof Object value) {
                members.put(name, value);
            }
        }
        return members;
    }
}
