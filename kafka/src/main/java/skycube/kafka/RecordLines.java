package skycube.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import java.io.IOException;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Reads a record's value as one line of a log. That holds even if it is JSON that is spread over several. */
final class RecordLines {
    /** It is as tolerant as the formats are. */
    private static final JsonFactory JSON = JsonFactory.builder()
            .enable(
                    JsonReadFeature.ALLOW_UNESCAPED_CONTROL_CHARS,
                    JsonReadFeature.ALLOW_BACKSLASH_ESCAPING_ANY_CHARACTER)
            .build();

    private RecordLines() {}

    /** It is empty for a tombstone. */
    static byte[] joined(ConsumerRecord<byte[], byte[]> record) {
        byte[] line = record.value() == null ? new byte[0] : record.value().clone();
        for (int at = 0; at < line.length; at++) {
            if (line[at] == '\n' || line[at] == '\r') {
                line[at] = ' ';
            }
        }
        return line;
    }

    /** Whether joining its lines might hide requests. */
    static boolean hasSeveral(ConsumerRecord<byte[], byte[]> record) {
        String text = record.value() == null
                ? ""
                : new String(record.value(), ISO_8859_1).strip().replace('\r', '\n');
        int firstEnd = text.indexOf('\n');
        if (firstEnd < 0) {
            return false;
        }
        int start = text.indexOf('{', 0, firstEnd);
        return start < 0 || !isOneObject(text.substring(start));
    }

    private static boolean isOneObject(String text) {
        try (JsonParser json = JSON.createParser(text)) {
            json.nextToken();
            return json.skipChildren().nextToken() == null;
        } catch (IOException _) {
            return false;
        }
    }
}
