package skycube.lab.cost;

import static java.nio.charset.StandardCharsets.UTF_8;
import static skycube.lab.traffic.StockLogWriter.AGENTS;

import com.fasterxml.jackson.core.io.NumberOutput;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.traffic.Profile;
import skycube.lab.traffic.Request;
import skycube.lab.traffic.RequestSource;
import skycube.lab.traffic.Traffic;

/**
 * A million generated records, from which bodies are put together by copying. A long line has twelve more members, which a site
 * ignores, and about 500 bytes in all. Safe for any thread.
 */
final class RecordPool {
    static final int MAX_LINE_BYTES = 1_000;

    private static final int RECORDS = 1 << 20;
    private static final int ENDINGS = 20_011;
    private static final byte[] OPENING = "{\"ts\":".getBytes(UTF_8);

    private final Request[] requests = new Request[RECORDS];
    private final byte[][] members = new byte[RECORDS][];
    private final byte[][] endings = new byte[ENDINGS][];

    RecordPool(boolean hasLongLines) {
        var traffic = new Traffic(Profile.DEFAULT, "s0");
        var random = new SplittableRandom(Profile.DEFAULT.seed());
        long now = System.currentTimeMillis();
        Arrays.setAll(requests, _ -> traffic.next(now));
        Arrays.setAll(members, record -> membersOf(requests[record]).getBytes(UTF_8));
        Arrays.setAll(endings, _ -> ((hasLongLines ? ignoredMembers(random) : "") + "}\n").getBytes(UTF_8));
    }

    /** The records repeat, so any number names one. */
    RequestSource from(long number) {
        var next = new AtomicLong(number);
        return _ -> requests[(int) (next.getAndIncrement() % RECORDS)];
    }

    void writeLine(long number, long timeMillis, ByteBuffer out) {
        out.put(OPENING);
        out.position(NumberOutput.outputLong(timeMillis, out.array(), out.position()));
        out.put(members[(int) (number % RECORDS)]).put(endings[(int) (number % ENDINGS)]);
    }

    private static String membersOf(Request request) {
        return ",\"domain\":\"" + new String(request.domain(), UTF_8) + "\",\"path\":\""
                + new String(request.path(), UTF_8) + "\",\"status\":" + request.status() + ",\"bytes\":"
                + request.bytes() + ",\"latency_us\":" + request.latencyMicros();
    }

    private static String ignoredMembers(SplittableRandom random) {
        ObjectNode line = NodeHttpClient.JSON
                .createObjectNode()
                .put(
                        "client",
                        random.ints(4, 0, 256).mapToObj(Integer::toString).collect(Collectors.joining(".")))
                .put("method", random.nextInt(10) == 0 ? "POST" : "GET")
                .put("scheme", "https")
                .put("http_version", random.nextInt(4) == 0 ? "1.1" : "2.0")
                .put("cache_status", random.nextInt(5) == 0 ? "MISS" : "HIT")
                .put("country", random.nextBoolean() ? "DE" : "BR")
                .put("asn", random.nextInt(1, 150_000));
        line.putObject("tls").put("protocol", "TLSv1.3").put("resumed", random.nextInt(3) == 0);
        line.put("upstream_ms", random.nextInt(1_500) / 10.0)
                .put("referer", "https://www.example.org/" + "page/".repeat(random.nextInt(8)))
                .put("request_id", "%016x%016x".formatted(random.nextLong(), random.nextLong()))
                .put("user_agent", AGENTS.get(random.nextInt(AGENTS.size())));
        String json = line.toString();
        return "," + json.substring(1, json.length() - 1);
    }
}
