package skycube.outer.tree;

import static java.nio.charset.StandardCharsets.UTF_8;
import static skycube.outer.tree.NodeFactory.aliased;
import static skycube.outer.tree.NodeFactory.noTable;
import static skycube.outer.tree.NodeFactory.selectFrom;
import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.namesOf;
import static skycube.outer.tree.Trees.ofBoundedSize;
import static skycube.outer.tree.Trees.rewrite;
import static skycube.outer.tree.Trees.visit;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skycube.cube.Digest;
import skycube.duckdb.DuckDbException;
import skycube.duckdb.DuckDbSession;
import skycube.duckdb.Quoting;
import skycube.duckdb.ResultTable;
import skycube.duckdb.TypedColumn;

/** Has a child's DuckDB parse, print, type and evaluate syntax trees. Even parsing and binding can run long, so none of it runs here. */
public final class DuckDbSyntaxService {
    private static final ObjectMapper JSON = new ObjectMapper();
    /** For all of one query's expressions together. It keeps the trees and their copies to some tens of megabytes. */
    private static final int MAX_SPELLED_OUT_BYTES = 18 << 20;

    /** A list of about 2,500 values has this size, as a tree or as JSON. With its copies it takes some 7 MB (journal/bugs/0.3.0/large-statements-fill-heap.md). */
    private static final int LARGE_BYTES = 512 << 10;

    private static final int MAX_CACHED_CHARACTERS = 8_000;

    /** A template can hold a type as the user wrote it, so they are weighed by their texts. */
    private static final Cache<String, JsonNode> TEMPLATES = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(100_000)
            .weigher((String expression, JsonNode _) -> expression.length())
            .build();

    /** By their text, the results of queries that read no table. A dashboard's panels and refreshes ask mostly the same ones. */
    private static final Cache<String, ResultTable> CONSTANT_RESULTS = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(4 << 20)
            .weigher((String sql, ResultTable result) -> 512 + sql.length() + (int) result.memoryBytes())
            .build();

    private final DuckDbSession session;
    private final Map<String, ResultTable> results = new HashMap<>();

    private final Map<String, Optional<List<TypedColumn>>> columns = new HashMap<>();
    private int bytesLeft = MAX_SPELLED_OUT_BYTES;

    public DuckDbSyntaxService(DuckDbSession session) {
        this.session = session;
        Builtins.load(session);
    }

    /** @throws UnsupportedQueryException unless the text is one SELECT */
    public JsonNode parse(String sql) {
        JsonNode reply;
        try {
            String json = text("json_serialize_sql(" + Quoting.literal(sql) + ")");
            awaitRoomFor(json.length());
            reply = JSON.readTree(json);
        } catch (JsonProcessingException _) {
            throw new UnsupportedQueryException(
                    0, "the query is nested too deeply, or holds a number that is too large");
        }
        if (reply.get("error").asBoolean() && reply.get("error_type").asText().equals("parser")) {
            // Unlike all other places, this one counts characters.
            int characters = Math.min(reply.path("position").asInt(), sql.codePointCount(0, sql.length()));
            int bytes = sql.substring(0, sql.offsetByCodePoints(0, characters)).getBytes(UTF_8).length;
            throw new UnsupportedQueryException(
                    bytes, reply.get("error_message").asText());
        }
        if (reply.path("statements").size() != 1) {
            throw new UnsupportedQueryException(
                    0,
                    "a query is one SELECT, and changes nothing. A PIVOT needs its values, as in ON status IN (200, 404)");
        }
        return reply.at("/statements/0/node");
    }

    /** The expression in which {@code _0}, {@code _1} and so on stand for the arguments. */
    public JsonNode template(String expression, JsonNode... arguments) {
        JsonNode tree = TEMPLATES.getIfPresent(expression);
        if (tree == null) {
            tree = parse("SELECT " + expression).at("/select_list/0");
            visit(tree, node -> ((ObjectNode) node).remove("query_location"));
            TEMPLATES.put(expression, tree);
        }
        return rewrite(
                tree,
                node -> namesOf(node).size() == 1 && namesOf(node).getFirst().matches("_\\d")
                        ? arguments[namesOf(node).getFirst().charAt(1) - '0']
                        : null);
    }

    /**
     * Counts an expression whose names have been spelled out against the query's limit, and returns it.
     *
     * @throws UnsupportedQueryException beyond that limit
     */
    public JsonNode counted(JsonNode expression) {
        bytesLeft -= Trees.sizeOf(expression, bytesLeft);
        awaitRoomFor(MAX_SPELLED_OUT_BYTES - bytesLeft);
        return ofBoundedSize(expression);
    }

    public JsonNode cast(JsonNode expression, String type) {
        return template("CAST(_0 AS " + type + ")", expression);
    }

    public String print(JsonNode query) {
        awaitRoomFor(Trees.sizeOf(ofBoundedSize(query), MAX_SPELLED_OUT_BYTES));
        return deserialized(rewrite(query, this::printable));
    }

    /** DuckDB prints no brackets around a join within another, or within a PIVOT. So such a join is printed by itself, and a name keeps its place. */
    private String deserialized(JsonNode query) {
        var joins = new TreeMap<String, JsonNode>();
        String tree = withNamesForInnerJoins(query, joins).toString();
        String sql =
                text("json_deserialize_sql(" + Quoting.literal("{\"statements\":[{\"node\":" + tree + "}]}") + ")");
        for (var join : joins.entrySet()) {
            String select = deserialized(selectFrom(List.of(template("*")), join.getValue()));
            sql = sql.replace(join.getKey(), "(" + select.substring("SELECT * FROM ".length()) + ")");
        }
        return sql;
    }

    /** Changes the tree, which must be a copy, and adds the joins by their names. A name is a digest, so that no other text has it. */
    private static JsonNode withNamesForInnerJoins(JsonNode tree, Map<String, JsonNode> joins) {
        for (String side : List.of("right", "source")) {
            if (is(tree.path(side), "JOIN")) {
                String name = "_join%016x".formatted(Digest.of(tree.get(side).toString()));
                joins.put(name, ((ObjectNode) tree).replace(side, NodeFactory.namedTable(name, "")));
            }
        }
        tree.forEach(child -> withNamesForInnerJoins(child, joins));
        return tree;
    }

    public String printExpression(JsonNode expression) {
        return print(selectFrom(List.of(aliased(expression, "")), noTable())).substring("SELECT ".length());
    }

    /** The columns of a query. It is empty if the query makes no sense alone, as one that refers to an outer query does not. */
    public Optional<List<TypedColumn>> describe(JsonNode query) {
        return unlessInvalid(() -> print(query))
                .flatMap(sql -> remembered(columns, sql, _ -> unlessInvalid(() -> session.describe(sql))));
    }

    public Optional<List<TypedColumn>> columnsOf(JsonNode table) {
        return describe(selectFrom(List.of(template("*")), table));
    }

    /** The value of an expression that reads no column, which is null if the expression fails. It is empty for any other. */
    public Optional<Constant> evaluate(JsonNode expression) {
        if (!Constant.isConstant(expression)) {
            return Optional.empty();
        }
        String type = expression.at("/value/type/id").asText();
        if (Set.of("INTEGER", "BIGINT", "VARCHAR").contains(type)
                && expression.get("value").has("value")) {
            return Optional.of(new Constant(type, expression.at("/value/value").asText()));
        }
        return constantQuery("SELECT typeof(v), CAST(v AS VARCHAR) FROM (SELECT try(" + printExpression(expression)
                        + ") AS v)")
                .map(rows -> new Constant(String.valueOf(rows.getFirst().get(0)), (String)
                        rows.getFirst().get(1)));
    }

    /** It is empty if DuckDB finds the text wrong. */
    public Optional<ResultTable> query(String sql) {
        return unlessInvalid(() -> remembered(results, sql, session::query));
    }

    /** As {@link #query}, for a text that reads no table. */
    public Optional<ResultTable> constantQuery(String sql) {
        return unlessInvalid(() -> constantResult(sql));
    }

    /** What DuckDB has against a text that reads no table, if anything. */
    public Optional<String> failureOfConstantQuery(String sql) {
        try {
            var _ = constantResult(sql);
            return Optional.empty();
        } catch (DuckDbException e) {
            if (e.kind() != DuckDbException.Kind.INVALID) {
                throw e;
            }
            return Optional.of(String.valueOf(e.getMessage()).strip());
        }
    }

    private void awaitRoomFor(int treeBytes) {
        if (treeBytes > LARGE_BYTES) {
            session.awaitRoomForLargeStatement();
        }
    }

    /** No lock is held while DuckDB works, so one slow text delays no other session. */
    private ResultTable constantResult(String sql) {
        ResultTable result = CONSTANT_RESULTS.getIfPresent(sql);
        if (result == null) {
            result = session.query(sql);
            CONSTANT_RESULTS.put(sql, result);
        }
        return result;
    }

    private static <T> T remembered(Map<String, T> known, String sql, Function<String, T> work) {
        return sql.length() > MAX_CACHED_CHARACTERS ? work.apply(sql) : known.computeIfAbsent(sql, work);
    }

    private String text(String expression) {
        ResultTable result = constantResult("SELECT CAST(" + expression + " AS VARCHAR)");
        return String.valueOf(result.getFirst().getFirst());
    }

    /**
     * Once a row has failed, DuckDB 1.5's {@code try} writes beyond a buffer if its argument is a CASE or a {@code coalesce}, or
     * is optimized into one. That spoils other tables of the child, so every argument is put into a list
     * (journal/decisions/try-corrupts-memory.md).
     */
    private @Nullable JsonNode printable(JsonNode node) {
        if (node.path("ref_type").asText().equals("CROSS")) {
            // DuckDB would print a comma, which binds more loosely than the joins beside it.
            return Trees.rewriteChildren(node, this::printable)
                    .put("ref_type", "REGULAR")
                    .set("condition", template("true"));
        }
        if (!is(node, "OPERATOR_TRY") || functionOf(childrenOf(node).getFirst()).equals("list_value")) {
            return keepingType(node);
        }
        return template("try([_0])[1]", rewrite(childrenOf(node).getFirst(), this::printable));
    }

    /** DuckDB would print the double 1e3 as a decimal, and the decimal 1. as an integer. */
    private @Nullable JsonNode keepingType(JsonNode node) {
        JsonNode type = node.at("/value/type");
        if (!is(node, "VALUE_CONSTANT")) {
            return null;
        }
        String digits = Quoting.literal(node.at("/value/value").asText());
        return switch (type.path("id").asText()) {
            case "DOUBLE" -> template("CAST(" + digits + " AS DOUBLE)");
            case "DECIMAL" ->
                type.at("/type_info/scale").asInt() == 0
                        ? cast(node, "DECIMAL(" + type.at("/type_info/width") + ",0)")
                        : null;
            default -> null;
        };
    }

    private static <T> Optional<T> unlessInvalid(Supplier<T> work) {
        try {
            return Optional.of(work.get());
        } catch (DuckDbException e) {
            if (e.kind() != DuckDbException.Kind.INVALID) {
                throw e;
            }
            return Optional.empty();
        }
    }
}
