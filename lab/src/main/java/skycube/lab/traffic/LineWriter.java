package skycube.lab.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.NumberOutput;
import java.util.Arrays;
import java.util.HexFormat;

/** Writes requests as NDJSON, without the cost of a general JSON writer: load must be cheap beside what it loads. */
final class LineWriter {
    private static final byte[] TIME = ascii("{\"ts\":");
    private static final byte[] DOMAIN = ascii(",\"domain\":\"");
    private static final byte[] PATH = ascii("\",\"path\":\"");
    private static final byte[] STATUS = ascii("\",\"status\":");
    private static final byte[] BYTES = ascii(",\"bytes\":");
    private static final byte[] LATENCY = ascii(",\"latency_us\":");
    private static final byte[] PADDING = ascii(",\"user_agent\":\"");
    private static final byte[] END = ascii("}\n");
    private static final byte[] AGENT =
            ascii("Mozilla/5.0 (X11; Linux x86_64; rv:140.0) Gecko/20100101 Firefox/140.0 ");
    private static final int MAX_FIXED_BYTES = 200;
    private static final int MAX_ESCAPE_BYTES = 6;

    private final int lineBytes;
    private byte[] out;
    private int size;

    LineWriter(int expectedLines, int lineBytes) {
        this.lineBytes = lineBytes;
        out = new byte[expectedLines * Math.max(lineBytes, 140) + 2048];
    }

    void add(long timeMillis, Request request) {
        int room = MAX_FIXED_BYTES + lineBytes + MAX_ESCAPE_BYTES * (request.domain().length + request.path().length);
        if (size + room > out.length) {
            out = Arrays.copyOf(out, 2 * out.length + room);
        }
        int start = size;
        number(TIME, timeMillis);
        text(DOMAIN, request.domain());
        text(PATH, request.path());
        number(STATUS, request.status());
        number(BYTES, request.bytes());
        number(LATENCY, request.latencyMicros());
        pad(start + lineBytes - size - PADDING.length - 1 - END.length);
        put(END, END.length);
    }

    byte[] toArray() {
        return Arrays.copyOf(out, size);
    }

    private void number(byte[] label, long value) {
        put(label, label.length);
        size = NumberOutput.outputLong(value, out, size);
    }

    private void text(byte[] label, byte[] text) {
        put(label, label.length);
        for (byte next : text) {
            if (next == '"' || next == '\\' || (next >= 0 && next < ' ')) {
                put(ascii("\\u00" + HexFormat.of().toHexDigits(next)), MAX_ESCAPE_BYTES);
            } else {
                out[size++] = next;
            }
        }
    }

    private void pad(int length) {
        if (length >= 0) {
            put(PADDING, PADDING.length);
            for (int left = length; left > 0; left -= AGENT.length) {
                put(AGENT, Math.min(left, AGENT.length));
            }
            out[size++] = '"';
        }
    }

    private void put(byte[] bytes, int length) {
        System.arraycopy(bytes, 0, out, size, length);
        size += length;
    }

    private static byte[] ascii(String text) {
        return text.getBytes(UTF_8);
    }
}
