package skycube.site.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.io.JsonEOFException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import skycube.cube.BatchBuilder;
import skycube.cube.Column;
import skycube.cube.Column.Field;
import skycube.cube.Schema;
import skycube.formats.JsonGrammar;
import skycube.formats.LogTimeParser;
import skycube.formats.LogValueParser;
import skycube.site.SiteTime;

/**
 * The slow, plain parser that defines which lines are good, and says what is wrong with any other. A retry's receipt
 * may be worked out again from its body, so each message must follow from the line, the schema and the given time
 * alone, in every release.
 */
final class ReferenceLineParser implements LineSyntax.CarefulReader {
    private static final int MAX_QUOTED_CHARACTERS = 60;
    private static final int MAX_SYNTAX_CHARACTERS = 150;
    private static final JsonFactory JSON = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(JsonGrammar.MAX_DEPTH)
                    .maxNumberLength(Integer.MAX_VALUE)
                    .maxNameLength(Integer.MAX_VALUE)
                    .build())
            .build();

    private final Schema schema;
    private final Map<String, Field> fields;
    private final boolean isLoose;
    private final List<String> timeMembers;

    private static final class Flaw extends Exception {
        Flaw(String message) {
            super(message, null, false, false);
        }
    }

    ReferenceLineParser(Schema schema, boolean isLoose) {
        this.isLoose = isLoose;
        this.timeMembers = isLoose ? LenientValueParser.TIME_MEMBERS : List.of(LineLimits.TIME_FIELD);
        this.schema = schema;
        this.fields = schema.fields().stream().collect(Collectors.toMap(Field::name, field -> field));
    }

    @Override
    public Optional<String> read(byte[] bytes, int from, int to, SiteTime now, BatchBuilder into) throws BodyException {
        // Jackson's own decoding would let overlong forms and encoded surrogates through.
        var strictly = new InputStreamReader(new ByteArrayInputStream(bytes, from, to - from), UTF_8.newDecoder());
        try (JsonParser json = JSON.createParser(strictly)) {
            add(readMembers(json, now), now, into);
            return Optional.empty();
        } catch (Flaw flaw) {
            return Optional.ofNullable(flaw.getMessage());
        } catch (CharacterCodingException _) {
            return Optional.of("the line is not valid UTF-8");
        } catch (StreamConstraintsException _) {
            return Optional.of("arrays and objects are nested more than " + JsonGrammar.MAX_DEPTH + " deep");
        } catch (JsonProcessingException e) {
            return Optional.of(describe(e));
        } catch (BodyException e) {
            throw e;
        } catch (IOException e) {
            throw new UncheckedIOException("reading from memory cannot fail", e);
        }
    }

    private Map<String, Object> readMembers(JsonParser json, SiteTime now) throws IOException, Flaw {
        if (json.nextToken() != JsonToken.START_OBJECT) {
            throw new Flaw("expected a JSON object, found " + found(json));
        }
        var values = new HashMap<String, Object>();
        for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
            json.nextToken();
            Field field = fields.get(name);
            if (field == null && !name.equals(LineLimits.TIME_FIELD)) {
                if (timeMembers.contains(name)) {
                    values.put(name, timeOrFlaw(json, name, now));
                }
                json.skipChildren();
            } else if (values.put(name, field == null ? time(json, name, now) : value(json, field)) != null) {
                throw new Flaw(name + ": given twice");
            }
        }
        if (json.nextToken() != null) {
            throw new Flaw("expected the line to end after its object, found " + found(json));
        }
        return values;
    }

    private void add(Map<String, Object> values, SiteTime now, BatchBuilder into) throws Flaw, BodyException {
        String timeMember = timeMembers.stream()
                .filter(name -> values.containsKey(name) && !fields.containsKey(name))
                .findFirst()
                .orElse(LineLimits.TIME_FIELD);
        if (values.get(timeMember) instanceof Flaw flaw) {
            throw flaw;
        }
        long time = (Long) required(values, timeMember);
        var record = new ArrayList<@Nullable Object>();
        for (Field field : schema.fields()) {
            Object value = field.isOptional() ? values.get(field.name()) : required(values, field.name());
            record.add(value == JsonToken.VALUE_NULL ? null : value);
        }
        if (!LineLimits.isTimely(time, now)) {
            throw BodyException.timeUnknown("a line");
        }
        into.add(time, record.toArray());
    }

    private static Object required(Map<String, Object> values, String name) throws Flaw {
        return Optional.ofNullable(values.get(name)).orElseThrow(() -> new Flaw(name + ": missing"));
    }

    private Object value(JsonParser json, Field field) throws IOException, Flaw {
        if (isLoose
                ? LenientValueParser.isMissing(json, field)
                : json.hasToken(JsonToken.VALUE_NULL) && field.canBeNull()) {
            return Objects.requireNonNullElse(LenientValueParser.standIn(field), JsonToken.VALUE_NULL);
        }
        return field.type() == Column.Type.TEXT ? text(json, field.name()) : integer(json, field.name());
    }

    /** A flaw in another member than {@code ts} counts only if the line's time is taken from that member. */
    private Object timeOrFlaw(JsonParser json, String name, SiteTime now) throws IOException {
        try {
            return time(json, name, now);
        } catch (Flaw flaw) {
            return flaw;
        }
    }

    private Long time(JsonParser json, String name, SiteTime now) throws IOException, Flaw {
        long time = Rfc3339.INVALID;
        if (json.hasToken(JsonToken.VALUE_STRING)) {
            byte[] utf8 = text(json, name).getBytes(UTF_8);
            time = Rfc3339.parse(utf8, 0, utf8.length);
        } else if (isLong(json)) {
            time = json.getLongValue();
        }
        time = isLoose ? LogTimeParser.millisOf(json.getText()).orElse(time) : time;
        if (time == Rfc3339.INVALID) {
            throw new Flaw(
                    name + ": expected whole milliseconds since the epoch or an RFC 3339 time, found " + found(json));
        }
        if (!LineLimits.isTimely(time, now) && !LineLimits.mayBeTimely(time, now)) {
            throw new Flaw(name + ": " + LineLimits.whyNotTimely(time, now));
        }
        return time;
    }

    private Long integer(JsonParser json, String name) throws IOException, Flaw {
        OptionalLong number = isLong(json)
                ? OptionalLong.of(json.getLongValue())
                : isLoose ? LogValueParser.wholeNumber(json.getText()) : OptionalLong.empty();
        if (number.isEmpty() && !json.hasToken(JsonToken.VALUE_NUMBER_INT)) {
            throw new Flaw(name + ": expected an integer, found " + found(json));
        }
        if (number.isEmpty() || number.getAsLong() < 0 || number.getAsLong() > Column.MAX_INTEGER) {
            throw new Flaw(name + ": expected 0 to 2^40, found " + found(json));
        }
        return number.getAsLong();
    }

    /** Looks at the length first, since converting millions of digits would take minutes. */
    private static boolean isLong(JsonParser json) throws IOException {
        return json.hasToken(JsonToken.VALUE_NUMBER_INT)
                && json.getTextLength() <= 20
                && json.getNumberType() != JsonParser.NumberType.BIG_INTEGER;
    }

    private String text(JsonParser json, String name) throws IOException, Flaw {
        if (isLoose ? !json.currentToken().isScalarValue() : !json.hasToken(JsonToken.VALUE_STRING)) {
            throw new Flaw(name + ": expected a string, found " + found(json));
        }
        String text = json.getText();
        if (!UTF_8.newEncoder().canEncode(text)) {
            throw new Flaw(name + ": has a \\u escape for half of a surrogate pair");
        }
        if (text.getBytes(UTF_8).length > LineLimits.MAX_TEXT_BYTES) {
            throw new Flaw(name + ": longer than " + LineLimits.MAX_TEXT_BYTES + " bytes");
        }
        return text;
    }

    private static String found(JsonParser json) throws IOException {
        return switch (json.currentToken()) {
            case null -> "nothing";
            case START_OBJECT -> "an object";
            case START_ARRAY -> "an array";
            case VALUE_STRING -> '"' + shorten(json.getText(), MAX_QUOTED_CHARACTERS) + '"';
            default -> shorten(json.getText(), MAX_QUOTED_CHARACTERS);
        };
    }

    private static String describe(JsonProcessingException flaw) {
        String why = flaw.getOriginalMessage();
        if (flaw instanceof JsonEOFException || why.startsWith("Unexpected end-of-input")) {
            return "malformed JSON: the line ends too soon";
        }
        // The rest of Jackson's message is about its own settings.
        String what = why.split(": enable `| \\(for \\w+ starting at| \\(not recognized as one since", 2)[0];
        return "malformed JSON near column %d: %s"
                .formatted(flaw.getLocation().getCharOffset() + 1, shorten(what, MAX_SYNTAX_CHARACTERS));
    }

    /** The round trip mends halves of surrogate pairs, which would make a stored receipt differ from the first. */
    private static String shorten(String text, int characters) {
        String start = text.length() <= characters ? text : text.substring(0, characters) + "...";
        return new String(start.getBytes(UTF_8), UTF_8);
    }
}
