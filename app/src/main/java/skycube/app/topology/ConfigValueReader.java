package skycube.app.topology;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * A place in a YAML or JSON document that a person wrote. Each reader throws {@link IllegalArgumentException} with a
 * message that begins with the key, such as {@code sites[2].nodes[0].log}.
 */
public record ConfigValueReader(JsonNode value, String key) {
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,62}");

    public static ConfigValueReader root(JsonNode document) {
        return new ConfigValueReader(document, "");
    }

    /** Names must be safe as file names, in URLs and in certificates. */
    public static String checkName(String text) {
        if (!NAME.matcher(text).matches()) {
            throw new IllegalArgumentException(
                    "a name is 1 to 63 letters, digits, '_', '.' or '-', and begins with a letter or digit; found \""
                            + text + "\"");
        }
        return text;
    }

    public ConfigValueReader get(String child) {
        return new ConfigValueReader(value.path(child), key.isEmpty() ? child : key + "." + child);
    }

    public boolean hasKeys() {
        return value.isObject();
    }

    public boolean isPresent() {
        return !value.isMissingNode() && !value.isNull();
    }

    /** Refuses any other key, so that a misspelt one is not silently ignored. */
    public ConfigValueReader allowing(String... keys) {
        require(!isPresent() || value.isObject(), "expected keys and values");
        value.fieldNames()
                .forEachRemaining(name -> get(name)
                        .require(
                                List.of(keys).contains(name),
                                "unknown key; expected one of: " + String.join(", ", keys)));
        return this;
    }

    /** None, if absent. */
    public List<ConfigValueReader> items() {
        require(!isPresent() || value.isArray(), "expected a list");
        return IntStream.range(0, value.size())
                .mapToObj(i -> new ConfigValueReader(value.get(i), key + "[" + i + "]"))
                .toList();
    }

    public String text() {
        require(isPresent(), "is missing");
        require(value.isValueNode(), "expected a single value");
        return value.asText();
    }

    public String name() {
        return as(ConfigValueReader::checkName);
    }

    public boolean flag(boolean otherwise) {
        return as(ConfigValueReader::parseFlag, otherwise);
    }

    private static boolean parseFlag(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true", "yes", "on" -> true;
            case "false", "no", "off" -> false;
            default -> throw new IllegalArgumentException("expected true or false");
        };
    }

    public <T> T as(Function<String, T> parser) {
        String text = text();
        try {
            return parser.apply(text);
        } catch (IllegalArgumentException e) {
            throw wrong(String.valueOf(e.getMessage()));
        }
    }

    public <T> T as(Function<String, T> parser, T otherwise) {
        return isPresent() ? as(parser) : otherwise;
    }

    public void require(boolean holds, String otherwise) {
        if (!holds) {
            throw wrong(otherwise);
        }
    }

    private IllegalArgumentException wrong(String how) {
        return new IllegalArgumentException(key.isEmpty() ? how : key + ": " + how);
    }
}
