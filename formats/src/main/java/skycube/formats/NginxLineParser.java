package skycube.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skycube.formats.NginxVariablePatterns.Shape;
import skycube.formats.pattern.QuickMatch;
import skycube.formats.pattern.QuickPattern;

/**
 * Parses the lines that one of nginx's {@code log_format}s writes.
 *
 * <p>A value without quotes may hold the format's own separators, so a line can fit in several ways. The lazy and the greedy
 * match are the two extremes, and a value is certain only if both find it in the same place.
 */
final class NginxLineParser implements LineLayout {
    private static final Pattern VARIABLE = Pattern.compile("\\$(?:(\\w+)|\\{(\\w+)})");
    /** What nginx undoes when it reads a string of its configuration. */
    private static final Pattern CONFIGURATION_ESCAPE = Pattern.compile("\\\\[\"'\\\\t]");

    private final List<String> variables = new ArrayList<>();
    /** For each variable, the pattern of a line up to and with it. They tell where a line stops fitting. */
    private final List<Pattern> beginnings = new ArrayList<>();

    private final boolean writesJson;
    private final Pattern lazy;
    private final Pattern greedy;
    private final Pattern garbled;
    private final QuickPattern quick;
    private final Map<String, Integer> groups = new HashMap<>();

    NginxLineParser(String logFormat) {
        String format = normalized(logFormat);
        writesJson = format.stripLeading().startsWith("{");
        var lazyRegex = new StringBuilder();
        var greedyRegex = new StringBuilder();
        var garbledRegex = new StringBuilder();
        int at = 0;
        for (Matcher variable = VARIABLE.matcher(format); variable.find(); at = variable.end()) {
            variables.add(Objects.requireNonNullElse(variable.group(1), variable.group(2)));
            groups.putIfAbsent(variables.getLast(), variables.size());
            String before = format.substring(at, variable.start());
            String after = format.substring(variable.end());
            Shape shape = NginxVariablePatterns.of(variables.getLast(), before, after);
            lazyRegex.append(Pattern.quote(before) + "(" + shape.lazy(after) + ")");
            greedyRegex.append(Pattern.quote(before) + "(" + shape.regex() + ")");
            garbledRegex.append(Pattern.quote(before) + "(?:" + shape.garbled() + ")");
            beginnings.add(Pattern.compile(lazyRegex.toString(), Pattern.DOTALL));
        }
        String end = Pattern.quote(format.substring(at));
        lazy = Pattern.compile(lazyRegex + end, Pattern.DOTALL);
        greedy = Pattern.compile(greedyRegex + end, Pattern.DOTALL);
        garbled = Pattern.compile(garbledRegex + end, Pattern.DOTALL);
        quick = new QuickPattern(lazy);
    }

    @Override
    public boolean has(String variable) {
        return variables.contains(variable);
    }

    /**
     * One shipper may follow logs of records beside nginx's. If nginx writes JSON itself, though, such a line is a
     * layout that has changed.
     */
    @Override
    public ParsedLine split(byte[] line, Function<Fields, ParsedLine> mapping) {
        QuickMatch only = quick.matchesOneWay(LineBoundaries.withoutTrailingSpace(line));
        return only.outcome() == QuickMatch.Outcome.MATCHED
                ? mapping.apply(variable -> Escapes.BACKSLASH.undo(only.group(groups.getOrDefault(variable, 0))))
                : splitBothWays(new String(line, ISO_8859_1), mapping);
    }

    /** @param line has a character for each byte */
    ParsedLine splitBothWays(String line, Function<Fields, ParsedLine> mapping) {
        if (match(line).orElse(null) instanceof Values values) {
            return mapping.apply(values);
        }
        return !writesJson
                        && LineFormat.json().parseText(line.getBytes(ISO_8859_1)) instanceof ParsedLine.Request record
                ? record
                : new ParsedLine.Misfit(whyNot(line), !fitsWithAnyText(line));
    }

    /** Spaces at the end of a line count only if they belong to the format, as before an empty value. */
    private Optional<Values> match(String line) {
        return matchWhole(line.stripTrailing())
                .or(() -> line.endsWith(" ") || line.endsWith("\t") ? matchWhole(line) : Optional.empty());
    }

    /** Whether a garbled request could have made nginx write the line in this layout. */
    private boolean fitsWithAnyText(String line) {
        return garbled.matcher(new RegexReadLimiter(line)).matches();
    }

    /** Says where the line departs from the format, and quotes nothing of it. */
    private String whyNot(String line) {
        int fitting = 0;
        while (fitting < beginnings.size()
                && beginnings.get(fitting).matcher(new RegexReadLimiter(line)).lookingAt()) {
            fitting++;
        }
        return fitting < variables.size()
                ? "the line stops fitting --log-format at $" + variables.get(fitting)
                : "the line does not end as --log-format does, after $" + variables.getLast();
    }

    private Optional<Values> matchWhole(String line) {
        Matcher first = lazy.matcher(new RegexReadLimiter(line));
        Matcher last = greedy.matcher(new RegexReadLimiter(line));
        return first.matches() && last.matches() ? Optional.of(new Values(first, last)) : Optional.empty();
    }

    private static String normalized(String logFormat) {
        String format = CONFIGURATION_ESCAPE
                .matcher(logFormat.stripTrailing().replace("$uri$is_args$args", "${request_uri}"))
                .replaceAll(escape -> Matcher.quoteReplacement(escape.group().translateEscapes()));
        return new String(format.getBytes(UTF_8), ISO_8859_1);
    }

    /** The variables of one line that fits. */
    private final class Values implements Fields {
        private final MatchResult first;
        private final MatchResult last;

        private Values(MatchResult first, MatchResult last) {
            this.first = first;
            this.last = last;
        }

        @Override
        public String get(String variable) {
            int group = groups.getOrDefault(variable, 0);
            if (first.start(group) != last.start(group) || first.end(group) != last.end(group)) {
                throw new BadValue("the line leaves in doubt where $" + variable
                        + " is. Put the variables that can hold spaces between quotes in nginx's log_format");
            }
            return Escapes.BACKSLASH.undo(first.group(group));
        }
    }
}
