package skycube.shipper.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skycube.shipper.format.NginxShapes.Shape;

/**
 * One of nginx's {@code log_format}s, run backwards. Lines come as ISO 8859-1, a character for each byte.
 *
 * <p>A value without quotes may hold the format's own separators, so a line can fit in several ways. The lazy and the greedy
 * match are the two extremes, and a value is certain only if both find it in the same place.
 */
final class NginxTemplate {
    private static final Pattern VARIABLE = Pattern.compile("\\$(?:(\\w+)|\\{(\\w+)})");
    /** What nginx undoes when it reads a string of its configuration. */
    private static final Pattern CONFIGURATION_ESCAPE = Pattern.compile("\\\\[\"'\\\\t]");
    /** The first is {@code escape=default}'s; the others are {@code escape=json}'s. */
    private static final Pattern ESCAPE = Pattern.compile("\\\\(?:(?:x|u00)(\\p{XDigit}{2})|([\"\\\\bfnrt]))");

    private final List<String> variables = new ArrayList<>();
    /** For each variable, the pattern of a line up to and with it. They tell where a line stops fitting. */
    private final List<Pattern> beginnings = new ArrayList<>();

    private final Pattern lazy;
    private final Pattern greedy;
    private final Pattern garbled;

    NginxTemplate(String logFormat) {
        String format = normalized(logFormat);
        var lazyRegex = new StringBuilder();
        var greedyRegex = new StringBuilder();
        var garbledRegex = new StringBuilder();
        int at = 0;
        for (Matcher variable = VARIABLE.matcher(format); variable.find(); at = variable.end()) {
            variables.add(Objects.requireNonNullElse(variable.group(1), variable.group(2)));
            String before = format.substring(at, variable.start());
            Shape shape = NginxShapes.of(variables.getLast(), before, format.substring(variable.end()));
            lazyRegex.append(Pattern.quote(before) + "(" + shape.lazy() + ")");
            greedyRegex.append(Pattern.quote(before) + "(" + shape.regex() + ")");
            garbledRegex.append(Pattern.quote(before) + "(?:" + shape.garbled() + ")");
            beginnings.add(Pattern.compile(lazyRegex.toString(), Pattern.DOTALL));
        }
        String end = Pattern.quote(format.substring(at));
        lazy = Pattern.compile(lazyRegex + end, Pattern.DOTALL);
        greedy = Pattern.compile(greedyRegex + end, Pattern.DOTALL);
        garbled = Pattern.compile(garbledRegex + end, Pattern.DOTALL);
    }

    boolean has(String variable) {
        return variables.contains(variable);
    }

    /** Spaces at the end of a line count only if they belong to the format, as before an empty value. */
    Optional<Values> match(String line) {
        return matchWhole(line.stripTrailing())
                .or(() -> line.endsWith(" ") || line.endsWith("\t") ? matchWhole(line) : Optional.empty());
    }

    /** Whether a garbled request could have made nginx write the line in this layout. */
    boolean fitsWithAnyText(String line) {
        return garbled.matcher(new BoundedText(line)).matches();
    }

    /** Says where the line departs from the format, and quotes nothing of it. */
    String whyNot(String line) {
        int fitting = 0;
        while (fitting < beginnings.size()
                && beginnings.get(fitting).matcher(new BoundedText(line)).lookingAt()) {
            fitting++;
        }
        return fitting < variables.size()
                ? "the line stops fitting --log-format at $" + variables.get(fitting)
                : "the line does not end as --log-format does, after $" + variables.getLast();
    }

    private Optional<Values> matchWhole(String line) {
        Matcher first = lazy.matcher(new BoundedText(line));
        Matcher last = greedy.matcher(new BoundedText(line));
        return first.matches() && last.matches() ? Optional.of(new Values(first, last)) : Optional.empty();
    }

    private static String normalized(String logFormat) {
        String format = CONFIGURATION_ESCAPE
                .matcher(logFormat.stripTrailing().replace("$uri$is_args$args", "${request_uri}"))
                .replaceAll(escape -> Matcher.quoteReplacement(escape.group().translateEscapes()));
        return new String(format.getBytes(UTF_8), ISO_8859_1);
    }

    private static String meaningOf(MatchResult escape) {
        return escape.group(1) != null
                ? Character.toString(HexFormat.fromHexDigits(escape.group(1)))
                : escape.group().translateEscapes();
    }

    /** The variables of one line that fits. */
    final class Values {
        private final MatchResult first;
        private final MatchResult last;

        private Values(MatchResult first, MatchResult last) {
            this.first = first;
            this.last = last;
        }

        boolean isCertain(String variable) {
            int group = variables.indexOf(variable) + 1;
            return first.start(group) == last.start(group) && first.end(group) == last.end(group);
        }

        /**
         * What nginx had before it escaped it. Bytes that are not UTF-8 become U+FFFD, so that the request still
         * counts.
         */
        String of(String variable) {
            String value = first.group(variables.indexOf(variable) + 1);
            if (value.indexOf('\\') >= 0) {
                value = ESCAPE.matcher(value).replaceAll(escape -> Matcher.quoteReplacement(meaningOf(escape)));
            }
            return new String(value.getBytes(ISO_8859_1), UTF_8);
        }
    }
}
