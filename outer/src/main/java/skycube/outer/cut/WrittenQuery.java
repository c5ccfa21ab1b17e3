package skycube.outer.cut;

import static java.nio.charset.StandardCharsets.UTF_8;
import static skycube.outer.tree.Trees.find;
import static skycube.outer.tree.Trees.isExpression;
import static skycube.outer.tree.Trees.same;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skycube.duckdb.DuckDbException;
import skycube.duckdb.DuckDbSession;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.UnsupportedQueryException;

/**
 * A query as its author wrote it, but for {@link PostgresFunctions}.
 *
 * @param translated the text that DuckDB can bind. It is {@code sql} itself if no function had to be translated
 */
record WrittenQuery(DuckDbSyntaxService syntax, String sql, String translated, JsonNode tree) {
    private static final Set<String> RESERVED_NAMES = Set.of("_bounds", "_maybe");
    private static final Pattern QUOTED = Pattern.compile("[\"']([^\"'(]+)");

    static WrittenQuery parse(String sql, DuckDbSyntaxService syntax) {
        JsonNode written;
        try {
            written = syntax.parse(sql);
        } catch (UnsupportedQueryException refusal) {
            throw ErrorMessageRewriter.ofKnownConstruct(sql, String.valueOf(refusal.getMessage()))
                    .orElse(refusal);
        }
        JsonNode tree = new PostgresFunctions(syntax).translate(written);
        return new WrittenQuery(syntax, sql, tree.equals(written) ? sql : syntax.print(tree), tree);
    }

    /** DuckDB's own binder checks the names and types, and says what the columns are called. The session must have the query's tables. */
    List<String> columnNames(DuckDbSession session, RecordColumns columns) {
        try {
            var taken = new HashSet<>(RESERVED_NAMES);
            return session.describe(translated).stream()
                    .map(column -> CutQuery.freeName(column.name(), taken))
                    .toList();
        } catch (DuckDbException e) {
            if (e.kind() != DuckDbException.Kind.INVALID) {
                throw e;
            }
            String complaint = String.valueOf(e.getMessage()).strip();
            throw ErrorMessageRewriter.ofKnownConstruct(sql, complaint)
                    .orElseGet(() -> refusalAt(e.position(), ErrorMessageRewriter.on(complaint, columns)));
        }
    }

    /** @param position in the translated text, where it leads to an expression that the author's tree has too */
    private UnsupportedQueryException refusalAt(OptionalInt position, String problem) {
        if (position.isEmpty() || translated.equals(sql)) {
            return new UnsupportedQueryException(position.orElseGet(() -> placeOfQuotedWord(problem)), problem);
        }
        JsonNode place = find(
                        syntax.parse(translated),
                        node -> isExpression(node)
                                && node.path("query_location").asLong() == position.getAsInt())
                .flatMap(faulty -> find(tree, node -> isExpression(node) && same(node, faulty)))
                .orElse(tree);
        return new UnsupportedQueryException(place, problem);
    }

    /** Where DuckDB gives no place, the first thing that it quotes usually stands in the query. */
    private int placeOfQuotedWord(String problem) {
        Matcher quoted = QUOTED.matcher(problem);
        return sql.substring(0, quoted.find() ? Math.max(0, sql.indexOf(quoted.group(1))) : 0)
                .getBytes(UTF_8)
                .length;
    }
}
