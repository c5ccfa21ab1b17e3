package skycube.formats;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The member of a JSON record from which a site takes the record's time.
 *
 * @param start where its value begins in the record's text, and {@code end} where that ends
 */
public record TimeMember(int start, int end) {
    /** The first of these that a record has is its time. After our own come those of Logstash, Vector and Fluent Bit. */
    public static final List<String> NAMES = List.of("ts", "@timestamp", "timestamp", "date");

    private static final String FRONT = "{\"ts\":";

    /** The usual record begins with its time, as a whole number. Finding that needs no parser. */
    private static @Nullable TimeMember atFront(String record) {
        int end = FRONT.length();
        while (end < record.length() && record.charAt(end) >= '0' && record.charAt(end) <= '9') {
            end++;
        }
        boolean isNumber = end > FRONT.length() && record.charAt(FRONT.length()) != '0' && record.startsWith(",", end);
        return isNumber && record.startsWith(FRONT) ? new TimeMember(FRONT.length(), end) : null;
    }

    /** Nested members do not count. A record that is torn is read as far as it goes. */
    static Optional<TimeMember> in(String record) {
        if (atFront(record) instanceof TimeMember first) {
            return Optional.of(first);
        }
        TimeMember found = null;
        List<String> better = NAMES;
        try (JsonParser json = JsonLayout.JSON.createParser(record)) {
            json.nextToken();
            while (!better.isEmpty() && json.nextToken() == JsonToken.FIELD_NAME) {
                int rank = better.indexOf(json.currentName());
                if (json.nextToken().isScalarValue() && rank >= 0) {
                    int start = (int) json.currentTokenLocation().getCharOffset();
                    int length = json.getTextLength();
                    boolean isQuoted = json.hasToken(JsonToken.VALUE_STRING);
                    found = new TimeMember(
                            start, isQuoted ? (int) json.currentLocation().getCharOffset() : start + length);
                    better = NAMES.subList(0, rank);
                }
                json.skipChildren();
            }
        } catch (IOException _) {
            // The site rejects such a record, and says why.
        }
        return Optional.ofNullable(found);
    }
}
