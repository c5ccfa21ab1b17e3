package skycube.formats;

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
    private static final Pattern SETTING = Pattern.compile("(\\w+)\\s*=\\s*(.+)");
    private static final Set<String> NOT_COLUMNS = Set.of("layout", "escapes", "skip");

    private final Map<String, String> settings = new LinkedHashMap<>();
    /** The columns for which the layout must have a field. */
    private final Set<String> required = new HashSet<>(Set.of(Mapping.TIME));

    FormatFile(String text) {
        var seen = new HashSet<String>();
        for (String line : text.replace("\uFEFF", "").lines().map(String::strip).toList()) {
            Matcher setting = SETTING.matcher(line);
            if (setting.matches() && seen.add(setting.group(1))) {
                set(setting.group(1), setting.group(2));
            } else if (!line.isEmpty() && !line.startsWith("#")) {
                throw new FormatException("expected NAME = VALUE in UTF-8, with each name once, but found " + line);
            }
        }
    }

    void set(String name, String value) {
        if (!name.equals("like")) {
            settings.put(name, value);
        } else if (List.of(Formats.STOCK.split(", ", -1)).contains(value)) {
            Formats.read(value).settings.forEach(settings::putIfAbsent);
        } else {
            throw new FormatException("like must name one of " + Formats.STOCK);
        }
    }

    void require(String column, String sources) {
        settings.put(column, sources);
        required.add(column);
    }

    LineFormat toFormat() {
        if (!settings.containsKey(Mapping.TIME)) {
            throw new FormatException("it does not say where ts comes from");
        }
        Layout layout = layout();
        List<Mapping.Column> columns = settings.entrySet().stream()
                .filter(setting -> !NOT_COLUMNS.contains(setting.getKey()))
                .map(setting -> column(setting.getKey(), setting.getValue(), layout))
                .toList();
        Optional<Pattern> skip = Optional.ofNullable(settings.get("skip")).map(FormatFile::pattern);
        return new MappedFormat(settings.toString(), layout, skip, new Mapping(columns));
    }

    private Layout layout() {
        String[] words = (settings.getOrDefault("layout", "") + " ").split(" ", 2);
        return switch (words[0]) {
            case "json" -> new JsonLayout();
            case "nginx" -> new NginxTemplate(words[1]);
            case "tabs" -> new TabLayout(words[1]);
            case "regex" ->
                new RegexLayout(
                        pattern(words[1].strip()), named(Escapes.values(), settings.getOrDefault("escapes", "none")));
            default -> throw new FormatException("layout must begin with json, nginx, tabs or regex");
        };
    }

    private Mapping.Column column(String name, String choices, Layout layout) {
        var sources = new ArrayList<Mapping.Source>();
        Object otherwise = null;
        for (String choice : choices.split("\\|", -1)) {
            String[] words = choice.strip().split("\\s+", 2);
            if (words.length < 2) {
                throw new FormatException(name + " needs a unit and a field, as in `text host`");
            } else if (words[0].equals("default")) {
                otherwise = words[1].matches("\\d{1,18}")
                        ? Long.valueOf(words[1])
                        : words[1].equals("null") ? null : words[1];
            } else {
                sources.add(new Mapping.Source(named(Unit.values(), words[0]), List.of(words[1].split("\\s+", -1))));
                otherwise = sources.getLast().unit().usualDefault();
            }
        }
        sources.removeIf(source -> !source.fields().stream().allMatch(layout::has));
        if (sources.isEmpty() && required.contains(name)) {
            throw new FormatException("the layout has no field for " + name + " = " + choices);
        }
        return new Mapping.Column(name, List.copyOf(sources), otherwise);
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

    private static Pattern pattern(String regex) {
        try {
            return Pattern.compile(regex, Pattern.DOTALL);
        } catch (PatternSyntaxException e) {
            throw new FormatException(e.getDescription() + " in " + regex);
        }
    }
}
