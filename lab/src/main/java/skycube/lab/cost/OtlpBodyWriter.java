package skycube.lab.cost;

import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import skycube.lab.traffic.Request;
import skycube.lab.traffic.RequestSource;
import skycube.lab.traffic.StockLogWriter;

/** Writes requests as OTLP's protobuf: each with the five columns and five further attributes, which a site ignores. */
final class OtlpBodyWriter {
    private interface Members {
        void writeTo(CodedOutputStream out) throws IOException;
    }

    private OtlpBodyWriter() {}

    static void write(RequestSource source, int records, long fromMillis, long millis, ByteBuffer body)
            throws IOException {
        byte[] ignored = message(out -> {
            text("http.request.method", "GET", out);
            text("client.address", "203.0.113.77", out);
            text("url.scheme", "https", out);
            text("cache.status", "HIT", out);
            text("user_agent.original", StockLogWriter.AGENTS.getFirst(), out);
        });
        byte[] scope = message(out -> {
            for (int record = 0; record < records; record++) {
                long time = fromMillis + millis * record / records;
                out.writeByteArray(2, record(source.next(time), time, ignored));
            }
        });
        byte[] resource = message(out -> out.writeByteArray(2, scope));
        body.put(message(out -> out.writeByteArray(1, resource)));
    }

    private static byte[] record(Request request, long millis, byte[] ignored) throws IOException {
        return message(out -> {
            out.writeFixed64(1, millis * 1_000_000);
            attribute("domain", value -> value.writeByteArray(1, request.domain()), out);
            attribute("path", value -> value.writeByteArray(1, request.path()), out);
            attribute("status", value -> value.writeInt64(3, request.status()), out);
            attribute("bytes", value -> value.writeInt64(3, request.bytes()), out);
            attribute("latency_us", value -> value.writeInt64(3, request.latencyMicros()), out);
            out.writeRawBytes(ignored);
        });
    }

    private static void text(String key, String text, CodedOutputStream out) throws IOException {
        attribute(key, value -> value.writeString(1, text), out);
    }

    private static void attribute(String key, Members value, CodedOutputStream record) throws IOException {
        record.writeByteArray(6, message(out -> {
            out.writeString(1, key);
            out.writeByteArray(2, message(value));
        }));
    }

    private static byte[] message(Members members) throws IOException {
        var bytes = new ByteArrayOutputStream(64);
        CodedOutputStream out = CodedOutputStream.newInstance(bytes, 64);
        members.writeTo(out);
        out.flush();
        return bytes.toByteArray();
    }
}
