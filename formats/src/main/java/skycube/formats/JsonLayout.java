package skycube.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import java.io.IOException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A JSON object, perhaps after syslog's prefix. A nested member's name has dots, as in {@code request.host}. An array stands for its first element. */
final class JsonLayout implements LineLayout {
    static final JsonFactory JSON = JsonFactory.builder()
            .enable(JsonReadFeature.ALLOW_UNESCAPED_CONTROL_CHARS)
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(JsonGrammar.MAX_DEPTH)
                    .maxNumberLength(Integer.MAX_VALUE)
                    .maxNameLength(Integer.MAX_VALUE)
                    .build())
            .build();

    /** Without {@code escape=json}, nginx writes a byte in a way that JSON lacks. */
    private static final Pattern BYTE_ESCAPE = Pattern.compile("\\\\(?:x(\\p{XDigit}{2})|\\\\)");

    private static final ParsedLine NO_OBJECT = ParsedLine.Misfit.ofLayout("the line is not one JSON object");

    private final Set<String> wanted;
    private final QuickJsonFields quick;

    JsonLayout(Set<String> wanted) {
        this.wanted = wanted;
        quick = new QuickJsonFields(wanted);
    }

    @Override
    public boolean has(String name) {
        return true;
    }

    @Override
    public ParsedLine split(byte[] line, Function<Fields, ParsedLine> mapping) {
        int brace = 0;
        while (brace < line.length && line[brace] != '{') {
            brace++;
        }
        return brace < line.length && quick.read(line, brace) instanceof Fields fields
                ? mapping.apply(fields)
                : splitLeniently(new String(line, ISO_8859_1), mapping);
    }

    /** @param line has a character for each byte */
    ParsedLine splitLeniently(String line, Function<Fields, ParsedLine> mapping) {
        String object = line.substring(Math.max(0, line.indexOf('{')));
        if (object.contains("\\x")) {
            object = BYTE_ESCAPE.matcher(object).replaceAll(escape -> Matcher.quoteReplacement(inJson(escape)));
        }
        var fields = new HashMap<String, String>();
        try (JsonParser json = JSON.createParser(Escapes.NONE.undo(object))) {
            if (json.nextToken() != JsonToken.START_OBJECT) {
                return NO_OBJECT;
            }
            readMembers(json, "", fields);
            return json.nextToken() == null ? mapping.apply(fields::get) : NO_OBJECT;
        } catch (IOException _) {
            return NO_OBJECT;
        }
    }

    private void readMembers(JsonParser json, String prefix, Map<String, String> fields) throws IOException {
        for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
            json.nextToken();
            readValue(json, prefix.isEmpty() ? name : prefix + name, fields);
        }
    }

    private void readValue(JsonParser json, String name, Map<String, String> fields) throws IOException {
        switch (json.currentToken()) {
            case START_OBJECT -> readMembers(json, name + ".", fields);
            case START_ARRAY -> {
                while (json.nextToken() != JsonToken.END_ARRAY) {
                    readValue(json, name, fields);
                }
            }
            default -> {
                if (wanted.contains(name)) {
                    fields.putIfAbsent(name, json.hasToken(JsonToken.VALUE_NULL) ? "" : json.getText());
                }
            }
        }
    }

    private static String inJson(MatchResult escape) {
        if (escape.group(1) == null) {
            return escape.group();
        }
        int value = HexFormat.fromHexDigits(escape.group(1));
        return value < 0x80 ? "\\u00" + escape.group(1) : Character.toString(value);
    }
}
