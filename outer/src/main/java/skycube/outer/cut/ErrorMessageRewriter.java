package skycube.outer.cut;

import static java.util.stream.Collectors.joining;

import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skycube.duckdb.TypedColumn;

/** Rewrites DuckDB's complaints about a query, so that they name something that works here. */
final class ErrorMessageRewriter {
    /** By the functions of PostgreSQL, Athena and ClickHouse that CDNs' manuals use, how DuckDB says the same. */
    private static final Map<String, String> EQUIVALENTS = Map.of(
            "date_bin|tostartof\\w+|time_bucket_gapfill", "time_bucket(INTERVAL 5 MINUTE, ts)",
            "to_char|date_format|format_?datetime", "strftime(ts, '%Y-%m-%d %H:%M')",
            "from_unixtime|todatetime", "to_timestamp(seconds)",
            "to_?unix_?time(stamp)?|unix_timestamp", "epoch(ts)",
            "uniq(exact)?|approx_distinct|dcount", "count(DISTINCT x)",
            "approx_percentile|percentile(_approx)?", "quantile_disc(x, 0.95)",
            "(sum|avg|min|max)if", "sum(x) FILTER (WHERE condition)",
            "width_bucket", "floor(x / width)");

    private static final Pattern NO_COLUMN = Pattern.compile("(?s)Referenced column \"(.*?)\" (was )?not found.*");
    private static final Pattern NO_FUNCTION = Pattern.compile("(?s)Scalar Function with name (\\w+) does not exist.*");

    private ErrorMessageRewriter() {}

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
                .replaceFirst("use \"ANY_VALUE\\(", "use \"min(")
                .replaceFirst(
                        "^(Cannot \\w+ values of type TIMESTAMP and (type )?(INTEGER|BIGINT).*)",
                        "$1. Write a time as epoch_ms(1799000000000) or '2027-01-31 12:00'");
    }
}
