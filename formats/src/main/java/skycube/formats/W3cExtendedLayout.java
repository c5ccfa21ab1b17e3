package skycube.formats;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * W3C's extended format. A line's fields have the names of the latest {@code #Fields} line that names as many, or else the
 * format's own. A {@code #Fields} line without names cancels the earlier ones.
 */
final class W3cExtendedLayout implements LineLayout {
    static final String HEADER = "#Fields:";

    private final Map<Integer, List<String>> namesByCount = new ConcurrentSkipListMap<>();
    private final List<String> usualNames;

    /** @param usualNames they hold until a header says otherwise */
    W3cExtendedLayout(String usualNames) {
        this.usualNames = namesIn(usualNames);
    }

    @Override
    public List<String> headers() {
        return Stream.concat(
                        Stream.of(HEADER),
                        namesByCount.values().stream().map(names -> HEADER + " " + String.join(" ", names)))
                .toList();
    }

    @Override
    public LineLayout fresh() {
        return new W3cExtendedLayout(String.join(" ", usualNames));
    }

    @Override
    public boolean has(String name) {
        return true;
    }

    @Override
    public ParsedLine split(String line, Function<Fields, ParsedLine> mapping) {
        if (line.startsWith(HEADER)) {
            learn(Escapes.NONE.undo(line.substring(HEADER.length())));
        }
        if (line.startsWith("#")) {
            return new ParsedLine.NoRequest();
        }
        String[] values = line.stripTrailing().split("\t", -1);
        List<String> names = namesByCount.getOrDefault(values.length, usualNames);
        return names.size() != values.length
                ? ParsedLine.Misfit.ofLayout("no #Fields line names as many fields as the line has between its tabs")
                : mapping.apply(name -> names.contains(name) ? Escapes.NONE.undo(values[names.indexOf(name)]) : null);
    }

    private void learn(String header) {
        if (header.isBlank()) {
            namesByCount.clear();
        } else {
            List<String> names = namesIn(header);
            namesByCount.put(names.size(), names);
        }
    }

    private static List<String> namesIn(String header) {
        return List.of(header.strip().split("\\s+", -1));
    }
}
