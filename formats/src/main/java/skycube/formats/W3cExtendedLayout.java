package skycube.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * W3C's extended format. A line's fields have the names of the latest {@code #Fields} line that names as many, or else the
 * format's own. A {@code #Fields} line without names cancels the earlier ones, and {@code #Fields: ?} the format's own.
 */
final class W3cExtendedLayout implements LineLayout {
    static final String HEADER = "#Fields:";
    static final String UNKNOWN_HEADER = HEADER + " ?";

    private record Header(List<String> names, boolean isSkipped, Map<String, Integer> columns) {
        Header(List<String> names, boolean isSkipped) {
            this(names, isSkipped, new HashMap<>());
            for (int column = 0; column < names.size(); column++) {
                columns.putIfAbsent(names.get(column), column);
            }
        }
    }

    private static final Header UNKNOWN = new Header(List.of("?"), false);

    private final Map<Integer, Header> headersByCount = new ConcurrentSkipListMap<>();
    private final Header usual;
    private final Escapes escapes;
    private final Optional<JsonLayout> json;
    private volatile boolean wasContradicted;

    /**
     * @param usualNames they hold until a header says otherwise
     * @param json reads the lines that begin with a brace, if the log may also be written as JSON
     */
    W3cExtendedLayout(String usualNames, Escapes escapes, Optional<JsonLayout> json) {
        usual = new Header(namesIn(usualNames), false);
        this.escapes = escapes;
        this.json = json;
    }

    @Override
    public List<String> headers() {
        return Stream.concat(
                        Stream.of(HEADER),
                        headersByCount.values().stream().map(header -> HEADER + " " + String.join(" ", header.names)))
                .toList();
    }

    @Override
    public LineLayout fresh() {
        return new W3cExtendedLayout(String.join(" ", usual.names), escapes, json);
    }

    @Override
    public boolean has(String name) {
        return true;
    }

    @Override
    public ParsedLine split(byte[] bytes, Function<Fields, ParsedLine> mapping) {
        var line = new String(bytes, ISO_8859_1);
        if (json.isPresent() && line.stripLeading().startsWith("{")) {
            return json.get()
                    .split(
                            bytes,
                            members -> mapping.apply(name -> members.get(name) instanceof String value
                                    ? escapes.undo(LinePattern.bytesOf(value))
                                    : null));
        }
        learn(line, false);
        if (line.startsWith("#")) {
            return new ParsedLine.NoRequest();
        }
        String[] values = valuesIn(line);
        var named = Optional.ofNullable(headersByCount.get(values.length)).filter(it -> !it.isSkipped);
        if (named.isEmpty() && UNKNOWN.equals(headersByCount.get(1))) {
            return ParsedLine.Misfit.ofLayout(
                    "the line's #Fields line is unknown. Send it with each batch, or among a shipper's kept lines put its names in place of the ?");
        }
        Header header = named.orElse(usual);
        Map<String, Integer> columns = header.columns;
        return header.names.size() != values.length
                ? ParsedLine.Misfit.ofLayout("no #Fields line names as many fields as the line has between its tabs")
                : mapping.apply(
                        name -> columns.get(name) instanceof Integer column ? escapes.undo(values[column]) : null);
    }

    /** A tab at the end may stand before an empty field, or after the last. */
    private String[] valuesIn(String line) {
        String[] values = line.split("\t", -1);
        values[values.length - 1] = values[values.length - 1].stripTrailing();
        return headersByCount.containsKey(values.length) || usual.names.size() == values.length
                ? values
                : line.stripTrailing().split("\t", -1);
    }

    @Override
    public boolean contradictsOwnNames() {
        return wasContradicted;
    }

    @Override
    public void onSkipped(byte[] line) {
        learn(new String(line, ISO_8859_1), true);
    }

    private void learn(String line, boolean isSkipped) {
        if (!line.startsWith(HEADER)) {
            return;
        }
        String header = Escapes.NONE.undo(line.substring(HEADER.length()));
        if (header.isBlank()) {
            headersByCount.clear();
        } else {
            List<String> names = namesIn(header);
            headersByCount.put(names.size(), new Header(names, isSkipped));
            if (names.size() == usual.names.size() && !names.equals(usual.names)) {
                wasContradicted = true;
            }
        }
    }

    private static List<String> namesIn(String header) {
        return List.of(header.strip().split("\\s+", -1));
    }
}
