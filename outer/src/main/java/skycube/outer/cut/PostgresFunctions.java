package skycube.outer.cut;

import static skycube.outer.tree.Trees.childrenOf;
import static skycube.outer.tree.Trees.functionOf;
import static skycube.outer.tree.Trees.is;
import static skycube.outer.tree.Trees.rewrite;
import static skycube.outer.tree.Trees.rewriteChildren;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import skycube.duckdb.Quoting;
import skycube.outer.tree.DuckDbSyntaxService;
import skycube.outer.tree.Trees;
import skycube.outer.tree.UnsupportedQueryException;

/** Writes PostgreSQL's common functions in DuckDB's SQL. It touches only calls that would fail in DuckDB, or that mean the same there. */
record PostgresFunctions(DuckDbSyntaxService syntax) {
    /** By a function's name and its number of arguments. */
    private static final Map<String, String> TEMPLATES = Map.ofEntries(
            Map.entry("~*/2", "regexp_matches(_0, _1, 'i')"),
            Map.entry("!~*/2", "NOT regexp_matches(_0, _1, 'i')"),
            Map.entry("regexp_like/2", "regexp_matches(_0, _1)"),
            Map.entry("regexp_like/3", "regexp_matches(_0, _1, _2)"),
            Map.entry("btrim/1", "trim(_0, ' ')"),
            Map.entry("btrim/2", "trim(_0, _1)"),
            Map.entry("date_bin/3", "time_bucket(CAST(_0 AS INTERVAL), _1, CAST(_2 AS TIMESTAMP))"),
            Map.entry("date_trunc/3", "timezone(_2, date_trunc(_0, timezone(_2, CAST(_1 AS TIMESTAMPTZ))))"),
            Map.entry("pg_size_pretty/1", "format_bytes(CAST(_0 AS BIGINT))"),
            Map.entry(
                    "width_bucket/4",
                    "CASE WHEN (_0 - _1) / (_2 - _1) < 0 THEN 0 WHEN (_0 - _1) / (_2 - _1) >= 1 THEN _3 + 1"
                            + " ELSE CAST(floor((_0 - _1) * _3 / (_2 - _1)) AS INTEGER) + 1 END"));

    private static final Map<String, String> TIME_FIELDS = Map.ofEntries(
            Map.entry("YYYY", "%Y"),
            Map.entry("YY", "%y"),
            Map.entry("IYYY", "%G"),
            Map.entry("IW", "%V"),
            Map.entry("MM", "%m"),
            Map.entry("Mon", "%b"),
            Map.entry("DDD", "%j"),
            Map.entry("DD", "%d"),
            Map.entry("Dy", "%a"),
            Map.entry("HH24", "%H"),
            Map.entry("HH12", "%I"),
            Map.entry("HH", "%I"),
            Map.entry("AM", "%p"),
            Map.entry("PM", "%p"),
            Map.entry("MI", "%M"),
            Map.entry("SS", "%S"),
            Map.entry("MS", "%g"),
            Map.entry("US", "%f"),
            Map.entry("%", "%%"));

    /** Quoted text or a field. The letters that it does not know match too, so that they are refused and not copied. */
    private static final Pattern FORMAT_PIECE =
            Pattern.compile("\"([^\"]*)\"|%|HH(24|12)?|I?Y+|D{2,}|S+|M[MIS]|[AP]M|US|IW|\\p{L}+");

    private static final String ISO_FORMAT = "YYYY-MM-DD( HH24:MI:SS(\\.[UM]S)?)?";

    JsonNode translate(JsonNode query) {
        return rewrite(query, this::translateCall);
    }

    private @Nullable JsonNode translateCall(JsonNode node) {
        if (!is(node, "FUNCTION")) {
            return null;
        }
        JsonNode call = rewriteChildren(node, this::translateCall);
        return templateOf(call)
                .map(template -> syntax.template(template, childrenOf(call).toArray(JsonNode[]::new)))
                .map(Trees::ofBoundedSize)
                .orElse(call);
    }

    private static Optional<String> templateOf(JsonNode call) {
        List<JsonNode> arguments = childrenOf(call);
        Optional<String> text =
                Optional.ofNullable(call.at("/children/1/value/value").textValue());
        String signature = functionOf(call) + "/" + arguments.size();
        return switch (signature) {
            case "to_char/2" -> text.map(format -> "strftime(_0, " + timeFormat(format, call) + ")");
            case "to_timestamp/2" -> text.map(format -> parsedTime(format, call));
            case "to_date/2" -> text.map(format -> "CAST(" + parsedTime(format, call) + " AS DATE)");
            case "substring/2" ->
                text.filter(pattern -> !pattern.matches("\\s*[-+]?\\d[\\w.]*\\s*"))
                        .map(PostgresFunctions::firstMatch);
            default -> Optional.ofNullable(TEMPLATES.get(signature));
        };
    }

    private static String parsedTime(String format, JsonNode call) {
        return format.matches(ISO_FORMAT) ? "CAST(_0 AS TIMESTAMP)" : "strptime(_0, " + timeFormat(format, call) + ")";
    }

    /** PostgreSQL gives the first group if the pattern has one, and otherwise the whole match. */
    private static String firstMatch(String pattern) {
        boolean hasGroup = pattern.replaceAll("\\\\.|\\[[^]]*]|\\(\\?", "").contains("(");
        return "CASE WHEN regexp_matches(_0, _1) THEN regexp_extract(_0, _1, " + (hasGroup ? 1 : 0) + ") END";
    }

    private static String timeFormat(String format, JsonNode call) {
        String advice = "(). For a time write strftime(ts, '%A %d %B'), and for a number format('{:,.2f}', x)";
        if (!FORMAT_PIECE.matcher(format).find()) {
            throw new UnsupportedQueryException(
                    call, "only formats of times are served in " + functionOf(call) + advice);
        }
        return Quoting.literal(FORMAT_PIECE.matcher(format).replaceAll(piece -> {
            String own = piece.group(1) != null ? piece.group(1).replace("%", "%%") : TIME_FIELDS.get(piece.group());
            if (own == null) {
                throw new UnsupportedQueryException(
                        call, piece.group() + " is not served in " + functionOf(call) + advice);
            }
            return Matcher.quoteReplacement(own);
        }));
    }
}
