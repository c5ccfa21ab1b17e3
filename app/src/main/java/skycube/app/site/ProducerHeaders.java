package skycube.app.site;

import java.util.OptionalLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import skycube.app.http.HttpCall;
import skycube.app.http.Problem;
import skycube.site.SiteLog;
import skycube.site.ingest.IngestService;

/** Reads the headers in which a producer names itself, numbers its batch and says how far it has sent. A wrong one is a 400. */
final class ProducerHeaders {
    static final String PRODUCER = "Skycube-Producer";
    static final String SEQUENCE = "Skycube-Sequence";
    static final String SENT_THROUGH = "Skycube-Sent-Through";

    private static final Pattern NAME = Pattern.compile("[!-~]{1,128}");
    private static final Pattern NUMBER = Pattern.compile("\\d{1,19}");

    /** A lease's name is a segment of its URL, or an operator could not end it. */
    private static final Pattern UNFIT_FOR_PATH = Pattern.compile("[/\\\\%;?#]|^\\.{1,2}$");

    /** September 2001. An earlier time is one in seconds, which would hold the seal and mark every final. */
    private static final long EARLIEST_MILLIS = 1_000_000_000_000L;

    /** A later time is one in microseconds, which would hold nothing. */
    private static final long LATEST_MILLIS = 100 * EARLIEST_MILLIS;

    private ProducerHeaders() {}

    static boolean isNamed(HttpCall call) {
        return call.header(PRODUCER) != null;
    }

    /** Null for a producer without a name. */
    static IngestService.@Nullable Sequence ofBatch(HttpCall call) {
        String producer = call.header(PRODUCER);
        OptionalLong sequence = sequence(call);
        OptionalLong sentThrough = sentThrough(call);
        if (producer == null && sequence.isEmpty() && sentThrough.isEmpty()) {
            return null;
        }
        if (producer == null || sequence.isEmpty()) {
            throw new Problem(
                    400, "send both %s and %s, or neither. %s needs both".formatted(PRODUCER, SEQUENCE, SENT_THROUGH));
        }
        if (!NAME.matcher(producer).matches()) {
            throw new Problem(400, PRODUCER + ": expected 1 to 128 printable ASCII characters, without spaces");
        }
        return sentThrough.isEmpty() || producer.startsWith(SiteLog.Sender.MARK_PREFIX)
                ? new IngestService.Sequence(producer, sequence.getAsLong())
                : new IngestService.Sequence(leaseName(producer), sequence.getAsLong(), sentThrough);
    }

    static String leaseName(String name) {
        if (!NAME.matcher(name).matches() || UNFIT_FOR_PATH.matcher(name).find()) {
            throw new Problem(
                    400,
                    "a producer with a lease needs a name of 1 to 128 printable ASCII characters, without spaces or any of / \\ % ; ? #");
        }
        return name;
    }

    static OptionalLong sequence(HttpCall call) {
        return number(call, SEQUENCE, 0, Long.MAX_VALUE, "a number from 0 to 2^63 - 1");
    }

    static OptionalLong sentThrough(HttpCall call) {
        return number(call, SENT_THROUGH, EARLIEST_MILLIS, LATEST_MILLIS, "whole milliseconds since the epoch");
    }

    /** A header's value as a complaint may quote it, so that the reply stays short. */
    static String quoted(String value) {
        return '"' + (value.length() > 100 ? value.substring(0, 100) + "..." : value) + '"';
    }

    private static OptionalLong number(HttpCall call, String header, long least, long most, String expected) {
        String text = call.header(header);
        if (text == null) {
            return OptionalLong.empty();
        }
        long number = NUMBER.matcher(text).matches() ? Long.parseUnsignedLong(text) : -1;
        if (number < least || number > most) {
            throw new Problem(400, "%s: expected %s, found %s".formatted(header, expected, quoted(text)));
        }
        return OptionalLong.of(number);
    }
}
