package skycube.site.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.nio.charset.CodingErrorAction;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** OTLP's JSON encoding, in which a 64-bit integer may be a number or a string. */
final class OtlpJson implements OtlpMessageReader {
    private static final JsonFactory JSON = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .disable(StreamReadFeature.AUTO_CLOSE_SOURCE)
            .build();
    private static final byte[] NOT_UTF_8 = {(byte) 0xff};

    /** JavaScript writes large whole numbers with an exponent. */
    private static final Pattern NUMBER = Pattern.compile("-?\\d++(\\.\\d++)?([eE][-+]?\\d++)?");

    /** The time that {@link BigDecimal} takes grows with the square of a number's length. */
    private static final int MAX_NUMBER_CHARS = 100;

    /** A longer text pays for its copies: the parser's characters, a string, and the bytes that are made of that. */
    private static final int FREE_CHARS = 64 << 10;

    private static final int COPY_BYTES_PER_CHAR = 6;

    private final JsonParser json;
    private final RequestMemoryBudget.Share share;

    /**
     * Bytes that are not UTF-8 become two first halves of a surrogate pair, so they spoil only the text that holds them.
     * One alone could be completed by an escape, and the JDK's own decoder allows no longer replacement.
     */
    private static final class MarkingDecoder extends CharsetDecoder {
        private final CharsetDecoder strict = UTF_8.newDecoder();

        MarkingDecoder() {
            super(UTF_8, 1, 2);
            onMalformedInput(CodingErrorAction.REPLACE).replaceWith("\uD800\uD800");
        }

        @Override
        protected CoderResult decodeLoop(ByteBuffer in, CharBuffer out) {
            return strict.decode(in, out, false);
        }
    }

    OtlpJson(InputStream body, RequestMemoryBudget.Share share) throws IOException {
        this.share = share;
        json = JSON.createParser(new InputStreamReader(body, new MarkingDecoder()));
    }

    @Override
    public void enterRequest() throws IOException {
        json.nextToken();
        enter();
    }

    @Override
    public void enter() throws IOException {
        require(json.hasToken(JsonToken.START_OBJECT), "an object");
    }

    @Override
    public @Nullable Member next(Member... members) throws IOException {
        while (true) {
            if (json.getParsingContext().inArray()) {
                Member member = (Member) json.currentValue();
                if (json.nextToken() != JsonToken.END_ARRAY) {
                    return member;
                }
            } else if (json.nextFieldName() instanceof String name) {
                Member member = named(name, members);
                JsonToken value = json.nextToken();
                if (member == null) {
                    json.skipChildren();
                } else if (value == JsonToken.START_ARRAY) {
                    json.assignCurrentValue(member);
                } else if (value != JsonToken.VALUE_NULL) {
                    return member;
                }
            } else {
                if (json.getParsingContext().inRoot()) {
                    require(json.nextToken() == null, "nothing after the request");
                    json.close();
                }
                return null;
            }
        }
    }

    @Override
    public byte[] text() throws IOException {
        require(json.hasToken(JsonToken.VALUE_STRING), "a string");
        payForLongText();
        return UTF_8.newEncoder().canEncode(json.getText()) ? json.getText().getBytes(UTF_8) : NOT_UTF_8;
    }

    /** A number that is no long is given as the least or the greatest one, which no field allows, and so costs only its record. */
    @Override
    public long integer() throws IOException {
        payForLongText();
        try {
            return Long.parseLong(json.getText());
        } catch (NumberFormatException _) {
            require(NUMBER.matcher(json.getText()).matches(), "an integer");
            return exactly(json.getText()).orElse(json.getText().startsWith("-") ? Long.MIN_VALUE : Long.MAX_VALUE);
        }
    }

    private static OptionalLong exactly(String number) {
        try {
            return number.length() > MAX_NUMBER_CHARS
                    ? OptionalLong.empty()
                    : OptionalLong.of(new BigDecimal(number).longValueExact());
        } catch (ArithmeticException | NumberFormatException _) {
            return OptionalLong.empty();
        }
    }

    @Override
    public boolean flag() throws IOException {
        require(json.currentToken().isBoolean(), "true or false");
        return json.getBooleanValue();
    }

    @Override
    public byte[] base64() throws IOException {
        return text();
    }

    @Override
    public long fixedInteger() throws IOException {
        return integer();
    }

    @Override
    public double real() throws IOException {
        require(json.currentToken().isScalarValue(), "a number");
        payForLongText();
        return json.getValueAsDouble(Double.NaN);
    }

    @Override
    public long bytesRead() {
        return json.currentLocation().getCharOffset();
    }

    /** Protobuf's own JSON allows {@code resource_logs} too, and passing over that would lose every record. */
    private static @Nullable Member named(String name, Member... members) {
        String joined = name.replace("_", "");
        for (Member member : members) {
            if (member.jsonName.equalsIgnoreCase(joined)) {
                return member;
            }
        }
        return null;
    }

    private void payForLongText() throws IOException {
        if (json.getTextLength() > FREE_CHARS) {
            share.growBy((long) COPY_BYTES_PER_CHAR * json.getTextLength());
        }
    }

    private void require(boolean condition, String expected) throws JsonParseException {
        if (!condition) {
            throw new JsonParseException(json, "expected " + expected);
        }
    }
}
