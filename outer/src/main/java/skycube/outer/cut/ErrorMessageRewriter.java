package skycube.outer.cut;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skycube.duckdb.TypedColumn;
import skycube.outer.tree.UnsupportedQueryException;

/** Rewrites DuckDB's complaints about a query, so that they name something that works here. */
final class ErrorMessageRewriter {
    /** By the functions of PostgreSQL, Athena and ClickHouse that CDNs' manuals use, how DuckDB says the same. */
    private static final Map<String, String> EQUIVALENTS = Map.of(
            "tostartof\\w+|time_bucket_gapfill", "time_bucket(INTERVAL 5 MINUTE, ts)",
            "to_char|date_format|format_?datetime", "strftime(ts, '%Y-%m-%d %H:%M')",
            "from_unixtime|todatetime", "to_timestamp(seconds)",
            "to_?unix_?time(stamp)?|unix_timestamp", "epoch(ts)",
            "uniq(exact)?|approx_distinct|dcount", "count(DISTINCT x)",
            "approx_percentile|percentile(_approx)?", "quantile_disc(x, 0.95)",
            "(sum|avg|min|max)if", "sum(x) FILTER (WHERE condition)",
            "url_extract_\\w+|extracturlparameter|regexp_(match|substr)",
                    "regexp_extract(path, '[?&]name=([^&]*)', 1)");

    /**
     * A construct that DuckDB gives no place for, or advice that is of no use here.
     *
     * @param complaint a part of what DuckDB says
     * @param written a regular expression that finds the construct in the query
     */
    private record Construct(String complaint, String written, String advice) {}

    private static final List<Construct> CONSTRUCTS = List.of(
            new Construct(
                    "syntax error",
                    "\\$__\\w+|\\$\\{|\\{\\{",
                    "a dashboard fills in its macros and variables before it sends a query. Write the value here, as in ts >= now() - INTERVAL 1 HOUR"),
            new Construct(
                    "syntax error",
                    "\\bquantile\\w*\\([\\d., ]+\\)\\(",
                    "a percentile is written as in quantile_disc(x, 0.95)"),
            new Construct(
                    "for ANY/ALL",
                    "I?LIKE\\s+(ANY|ALL)\\b",
                    "LIKE takes no ANY or ALL. Write x LIKE 'a%' OR x LIKE 'b%'"),
            new Construct(
                    "one SELECT", "\\bEXPLAIN\\b", "EXPLAIN is not served. POST /v1/explain shows what runs where"),
            new Construct(
                    "one SELECT",
                    "\\bPIVOT\\b",
                    "a PIVOT needs its values, since they are the answer's columns. Write them as in ON status IN (200, 404)"),
            new Construct(
                    "inet extension",
                    "<<=|>>=|\\binet\\b|\\b(host|netmask|network)\\(",
                    "there is no type for addresses. Test the text, as in client_ip LIKE '10.9.%'"),
            new Construct(
                    "(HUGEINT)'",
                    "\\bformat_?(bytes|readable\\w+)\\(",
                    "a sum is a HUGEINT, which this function does not take. Write sum(x)::BIGINT"));

    private static final Pattern NO_COLUMN = Pattern.compile("(?s)Referenced column \"(.*?)\" (was )?not found.*");
    private static final Pattern NO_FUNCTION = Pattern.compile("(?s)Scalar Function with name (\\w+) does not exist.*");

    private ErrorMessageRewriter() {}

    static Optional<UnsupportedQueryException> ofKnownConstruct(String sql, String complaint) {
        return CONSTRUCTS.stream()
                .filter(known -> complaint.contains(known.complaint))
                .flatMap(known -> Pattern.compile(known.written, Pattern.CASE_INSENSITIVE)
                        .matcher(sql)
                        .results()
                        .map(found -> new UnsupportedQueryException(
                                sql.substring(0, found.start()).getBytes(UTF_8).length, known.advice)))
                .findFirst();
    }

    static String on(String complaint, RecordColumns columns) {
        if (NO_COLUMN.matcher(complaint) instanceof Matcher column && column.matches()) {
            String known = columns.typed().stream().map(TypedColumn::name).collect(joining(", "));
            String quotes = column.group(1).matches("[a-z_\\d]+") ? "" : ". A text needs single quotes";
            return "there is no column " + column.group(1) + "; the records' columns are " + known + quotes;
        }
        if (NO_FUNCTION.matcher(complaint) instanceof Matcher function && function.matches()) {
            return EQUIVALENTS.entrySet().stream()
                    .filter(known -> function.group(1).matches(known.getKey()))
                    .map(known -> "DuckDB's SQL has no " + function.group(1) + "(). Write it as in " + known.getValue())
                    .findFirst()
                    .orElse(complaint);
        }
        return complaint
                .replaceFirst("(?s)\\s*Please try installing.*", " No extension can be loaded here")
                .replaceFirst(
                        "(?s)^No function matches [^']*'!?~~\\*?\\((\\w+), STRING_LITERAL.*",
                        "LIKE takes a text, and not a $1. Write x::VARCHAR LIKE '5%', or a range")
                .replaceFirst("use \"ANY_VALUE\\(", "use \"min(")
                .replaceFirst(
                        "^(Cannot \\w+ values of type TIMESTAMP and (type )?(INTEGER|BIGINT).*)",
                        "$1. Write a time as epoch_ms(1799000000000) or '2027-01-31 12:00'");
    }
}
