package skycube.formats;

import java.util.Map;
import java.util.Optional;

/**
 * What nginx can write for each of its variables, as a regular expression. The narrower a shape, the fewer lines are
 * ambiguous.
 */
final class NginxVariablePatterns {
    /** @param isOpen whether it ends in a run of almost any characters, which can be matched lazily or greedily */
    record Shape(String regex, boolean isOpen) {
        /** @param after the text of the format that follows the variable */
        String lazy(String after) {
            boolean mayRunOn = regex.endsWith(FURTHER_ITEMS) && (after.startsWith(",") || after.startsWith(" :"));
            return isOpen || mayRunOn ? regex + "?" : regex;
        }

        /** What a client that breaks the rules of HTTP can make of the value. */
        String garbled() {
            return isOpen ? ANY_TEXT.regex : regex;
        }
    }

    /** nginx escapes every quote in a value, so no value can run past one, whatever a client puts in its headers. */
    private static final Shape QUOTED = new Shape("(?:[^\"\\\\]++|\\\\.)*+", false);

    /** It escapes tabs too, but not spaces. */
    private static final Shape ANY_TEXT = new Shape("[^\"\\t]*", true);

    /** A list is matched lazily too, if the format follows it with one of the list's own separators. */
    private static final String FURTHER_ITEMS = "{0,200}";

    /** Each upstream server that was tried adds an item, after a comma, or after a colon if the request was redirected. */
    private static final String LIST = "%1$s(?:(?:, | : )%1$s)" + FURTHER_ITEMS;

    /** These decide whether a line fits, so they hold between quotes too. */
    private static final Map<String, String> NUMBERS_AND_TIMES = Map.of(
            "status|body_bytes_sent|bytes_sent", "\\d{1,15}",
            "msec|request_time", "\\d{1,11}\\.\\d{3}",
            "time_local", "\\d\\d/\\w{3}/\\d{4}:[\\d:]{8} [-+]\\d{4}",
            "time_iso8601", "[-\\d]{10}T[\\d:]{8}[-+]\\d\\d:\\d\\d");

    private static final Map<String, Shape> UNQUOTED = Map.of(
            "(remote|realip_remote|server|proxy_protocol)_addr",
            new Shape("[-\\w.:%]*", false),
            "pipe|connection(_requests|_time)?|request_(length|id|method)|(remote|server)_port|pid|gzip_ratio|scheme|https"
                    + "|upstream_cache_status|ssl_(protocol|cipher|session_reused)",
            new Shape("[-\\w.]*", false),
            "upstream_((connect|header|response|queue)_time|status|response_length|bytes_(sent|received))",
            new Shape(LIST.formatted("[-\\d.]*"), false),
            "upstream_addr",
            new Shape(LIST.formatted("[-\\w.:/\\[\\]]*"), false),
            "host|http_host",
            new Shape("[^\\s\"/]*", true),
            "server_name|hostname|server_protocol|args|query_string",
            new Shape("[^\\s\"]*", true),
            "request_uri",
            new Shape("-|\\*||[/?][^\\s\"]*", true),
            "uri",
            new Shape("-|\\*||/[^\"\\t]*", true));

    private NginxVariablePatterns() {}

    /** @param before the text of the format that precedes the variable, and {@code after} the text that follows it */
    static Shape of(String variable, String before, String after) {
        boolean endsAtQuote = after.startsWith("\"");
        return find(NUMBERS_AND_TIMES, variable)
                .map(regex -> new Shape(regex, false))
                .or(() -> endsAtQuote && before.endsWith("\"") ? Optional.empty() : find(UNQUOTED, variable))
                .orElse(endsAtQuote ? QUOTED : ANY_TEXT);
    }

    private static <T> Optional<T> find(Map<String, T> byNames, String variable) {
        return byNames.entrySet().stream()
                .filter(entry -> variable.matches(entry.getKey()))
                .map(Map.Entry::getValue)
                .findFirst();
    }
}
