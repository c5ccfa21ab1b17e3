package skycube.formats;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;

/** W3C's extended format. A line's fields have the names of the latest {@code #Fields} line that names as many. */
final class W3cExtendedLayout implements LineLayout {
    static final String HEADER = "#Fields:";

    private final Map<Integer, List<String>> namesByCount = new ConcurrentSkipListMap<>();
    private final String usualNames;

    /** @param usualNames they hold until a header says otherwise */
    W3cExtendedLayout(String usualNames) {
        this.usualNames = usualNames;
        learn(usualNames);
    }

    @Override
    public List<String> headers() {
        return namesByCount.values().stream()
                .map(names -> HEADER + " " + String.join(" ", names))
                .toList();
    }

    @Override
    public LineLayout fresh() {
        return new W3cExtendedLayout(usualNames);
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
        List<String> names = namesByCount.get(values.length);
        return names == null
                ? ParsedLine.Misfit.ofLayout("no #Fields line names as many fields as the line has between its tabs")
                : mapping.apply(name -> names.contains(name) ? Escapes.NONE.undo(values[names.indexOf(name)]) : null);
    }

    private void learn(String header) {
        List<String> names = List.of(header.strip().split("\\s+", -1));
        namesByCount.put(names.size(), names);
    }
}
