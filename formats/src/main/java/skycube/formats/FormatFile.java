package skycube.formats;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/** The lines {@code name = value} that define a format, as docs/formats.md describes them. Nothing in a value is escaped. */
final class FormatFile {
    /** A column's name may follow this word, and must if it is also the name of a setting. */
    private static final String COLUMN = "column ";

    private static final Pattern SETTING = Pattern.compile("((?:column )?\\w+)\\s*=\\s*(.+)");
    private static final Pattern DEFAULT = Pattern.compile("(^|\\|)\\s*default\\s");
    private static final Set<String> NOT_COLUMNS = Set.of("layout", "escapes", "skip", "only_if", "envelope", "delay");

    /** With the time between a lease's renewals, a longer delay would make a site name the shipper as silent. */
    private static final int MAX_DELAY_SECONDS = 12;

    private final Map<String, String> settings = new LinkedHashMap<>();
    /** The columns for which the layout must have a field. */
    private final Set<String> required = new HashSet<>(Set.of(FieldMapping.TIME));

    /** Those of {@link #NOT_COLUMNS} that the user has written. */
    private final Set<String> usersSettings = new HashSet<>();

    private final StockFormats stock;

    FormatFile(String text) {
        this(text, StockFormats.PRESENT);
    }

    FormatFile(String text, StockFormats stock) {
        this.stock = stock;
        add(text);
    }

    /** A stock format serves many layouts, so none of them need have all its columns. */
    static FormatFile ofStock(String text, StockFormats stock) {
        var file = new FormatFile(text, stock);
        file.usersSettings.clear();
        file.required.retainAll(Set.of(FieldMapping.TIME));
        return file;
    }

    /** Those lines replace earlier ones. Returns the names that they set. */
    Set<String> add(String text) {
        var seen = new HashSet<String>();
        for (String line : text.replace("\uFEFF", "").lines().map(String::strip).toList()) {
            Matcher setting = SETTING.matcher(line);
            if (setting.matches() && seen.add(setting.group(1))) {
                set(setting.group(1), setting.group(2));
            } else if (!line.isEmpty() && !line.startsWith("#")) {
                throw new FormatException("expected NAME = VALUE in UTF-8, with each name once, but found " + line);
            }
        }
        return seen;
    }

    void set(String name, String value) {
        if (NOT_COLUMNS.contains(name)) {
            settings.put(name, value);
            usersSettings.add(name);
        } else if (!name.equals("like")) {
            setColumn(name.replace(COLUMN, ""), value);
        } else if (List.of(FormatResolver.STOCK.split(", ", -1)).contains(value)) {
            FormatResolver.read(value, stock).settings.forEach(settings::putIfAbsent);
        } else {
            throw new FormatException("like must name one of " + FormatResolver.STOCK);
        }
    }

    void setColumn(String column, String choices) {
        settings.put(COLUMN + column, choices);
        if (!DEFAULT.matcher(choices).find()) {
            required.add(column);
        }
    }

    LineFormat toFormat() {
        if (!settings.containsKey(COLUMN + FieldMapping.TIME)) {
            throw new FormatException("it does not say where ts comes from");
        }
        var asWritten = new FieldMapping(
                settings.entrySet().stream()
                        .filter(setting -> setting.getKey().startsWith(COLUMN))
                        .map(setting -> column(setting.getKey().substring(COLUMN.length()), setting.getValue()))
                        .toList(),
                settings.get("only_if") instanceof String text
                        ? RequestCondition.parse(text, usersSettings.contains("only_if"))
                        : RequestCondition.ALWAYS);
        LineLayout layout = layout(asWritten.fields());
        var mapping = new FieldMapping(
                asWritten.columns().stream()
                        .map(column -> fitted(column, layout))
                        .toList(),
                asWritten.condition().readableBy(layout));
        if (usersSettings.contains("only_if") && mapping.condition().choices().isEmpty()) {
            throw new FormatException("the layout has no field for only_if = " + settings.get("only_if"));
        }
        Optional<LinePattern> skip = Optional.ofNullable(settings.get("skip")).map(FormatFile::pattern);
        var format = new MappedFormat(
                settings.toString(),
                layout,
                usersSettings.contains("layout"),
                skip,
                usersSettings.contains("skip"),
                mapping,
                delay());
        return settings.get("envelope") instanceof String member ? new JsonWrappedFormat(member, format) : format;
    }

    private FieldMapping.Column fitted(FieldMapping.Column asWritten, LineLayout layout) {
        FieldMapping.Column column = asWritten.readableBy(layout);
        if (column.sources().isEmpty() && required.contains(column.name())) {
            throw new FormatException("the layout has no field for %s = %s"
                    .formatted(column.name(), settings.get(COLUMN + column.name())));
        }
        return column;
    }

    private Duration delay() {
        String text = settings.getOrDefault("delay", "0s");
        int seconds = text.matches("\\d{1,2}s") ? Integer.parseInt(text.replace("s", "")) : Integer.MAX_VALUE;
        if (seconds > MAX_DELAY_SECONDS) {
            throw new FormatException(
                    "delay must be 0s to %ds. For more, raise the site's lateness".formatted(MAX_DELAY_SECONDS));
        }
        return Duration.ofSeconds(seconds);
    }

    private LineLayout layout(Set<String> fields) {
        String[] words = (settings.getOrDefault("layout", "") + " ").split(" ", 2);
        Escapes escapes = named(Escapes.values(), settings.getOrDefault("escapes", "none"));
        return switch (words[0]) {
            case "json" -> new JsonLayout(fields);
            case "nginx" -> new NginxLineParser(words[1]);
            case "tabs" -> new W3cExtendedLayout(words[1], escapes, Optional.empty());
            case "tabs-or-json" -> new W3cExtendedLayout(words[1], escapes, Optional.of(new JsonLayout(fields)));
            case "regex" -> new RegexLayout(pattern(words[1].strip()), escapes);
            default -> throw new FormatException("layout must begin with json, nginx, tabs, tabs-or-json or regex");
        };
    }

    private static FieldMapping.Column column(String name, String choices) {
        var sources = new ArrayList<FieldMapping.Source>();
        Object otherwise = null;
        for (String choice : choices.split("\\|", -1)) {
            boolean needsAll = choice.strip().matches("all\\s.*");
            String[] words = choice.strip()
                    .substring(needsAll ? "all".length() : 0)
                    .strip()
                    .split("\\s+", 2);
            if (words.length < 2) {
                throw new FormatException(name + " needs a unit and a field, as in `text host`");
            } else if (words[0].equals("default")) {
                otherwise = words[1].matches("\\d{1,18}")
                        ? Long.valueOf(words[1])
                        : words[1].equals("null") ? null : words[1];
            } else if (words[1].matches(".*\\s#.*")) {
                throw new FormatException(
                        "a comment needs a line of its own, but found %s = %s".formatted(name, choices));
            } else {
                sources.add(new FieldMapping.Source(
                        named(Unit.values(), words[0]), List.of(words[1].split("\\s+", -1)), needsAll));
                otherwise = sources.getLast().unit().usualDefault();
            }
        }
        return new FieldMapping.Column(name, List.copyOf(sources), otherwise, !choices.endsWith("default null"));
    }

    private static <T extends Enum<T>> T named(T[] constants, String word) {
        List<String> words = Arrays.stream(constants)
                .map(one -> one.name().toLowerCase(Locale.ROOT).replace('_', '-'))
                .toList();
        if (!words.contains(word)) {
            throw new FormatException("expected one of " + words + ", found " + word);
        }
        return constants[words.indexOf(word)];
    }

    private static LinePattern pattern(String regex) {
        try {
            return new LinePattern(regex);
        } catch (PatternSyntaxException e) {
            throw new FormatException(e.getDescription() + " in " + regex);
        }
    }
}
