package skycube.shipper.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One of nginx's {@code log_format}s, run backwards. Lines come as ISO 8859-1, a character for each byte. */
final class NginxTemplate {
    private static final Pattern VARIABLE = Pattern.compile("\\$(?:(\\w+)|\\{(\\w+)})");
    /** The first is {@code escape=default}'s; the others are {@code escape=json}'s. */
    private static final Pattern ESCAPE = Pattern.compile("\\\\(?:(?:x|u00)(\\p{XDigit}{2})|([\"\\\\bfnrt]))");
    /** nginx escapes every quote in a value, so no value can run past one, whatever a client puts in its headers. */
    private static final String QUOTED = "(?:[^\"\\\\]++|\\\\.)*+";

    private static final String UNQUOTED = "[^\"]*?";
    private static final String WHOLE = "\\d{1,15}";
    private static final String DECIMAL = "\\d{1,11}\\.\\d{3}";
    private static final Map<String, String> SHAPES = Map.of(
            "remote_addr", "[^\\s\"]+?",
            "host", "[^\\s\"]*?",
            "status", WHOLE,
            "body_bytes_sent", WHOLE,
            "bytes_sent", WHOLE,
            "msec", DECIMAL,
            "request_time", DECIMAL,
            "time_local", "\\d\\d/\\w{3}/\\d{4}:[\\d:]{8} [-+]\\d{4}",
            "time_iso8601", "[-\\d]{10}T[\\d:]{8}[-+]\\d\\d:\\d\\d");

    private final Map<String, Integer> groups = new HashMap<>();
    private final Pattern pattern;

    NginxTemplate(String logFormat) {
        String format = new String(logFormat.getBytes(UTF_8), ISO_8859_1);
        var regex = new StringBuilder();
        int at = 0;
        int group = 0;
        for (Matcher variable = VARIABLE.matcher(format); variable.find(); at = variable.end()) {
            String name = Objects.requireNonNullElse(variable.group(1), variable.group(2));
            String shape = SHAPES.getOrDefault(name, format.startsWith("\"", variable.end()) ? QUOTED : UNQUOTED);
            regex.append(Pattern.quote(format.substring(at, variable.start())))
                    .append('(')
                    .append(shape)
                    .append(')');
            groups.putIfAbsent(name, ++group);
        }
        pattern = Pattern.compile(regex + Pattern.quote(format.substring(at)), Pattern.DOTALL);
    }

    boolean has(String variable) {
        return groups.containsKey(variable);
    }

    Optional<MatchResult> match(String line) {
        Matcher matcher = pattern.matcher(line);
        return matcher.matches() ? Optional.of(matcher) : Optional.empty();
    }

    /**
     * What nginx had before it escaped it. Bytes that are not UTF-8 become U+FFFD, so that the request still counts.
     */
    String valueOf(String variable, MatchResult line) {
        String value = line.group(requireNonNull(groups.get(variable)));
        if (value.indexOf('\\') >= 0) {
            value = ESCAPE.matcher(value).replaceAll(escape -> Matcher.quoteReplacement(meaningOf(escape)));
        }
        return new String(value.getBytes(ISO_8859_1), UTF_8);
    }

    private static String meaningOf(MatchResult escape) {
        return escape.group(1) != null
                ? Character.toString(HexFormat.fromHexDigits(escape.group(1)))
                : escape.group().translateEscapes();
    }
}
