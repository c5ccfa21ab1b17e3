package skycube.app.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.SocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.app.NodeSetup;
import skycube.app.ProcessLimits;
import skycube.app.SmallCluster;
import skycube.app.Web;
import skycube.app.security.SecretsFolder;
import skycube.app.security.Tls;
import skycube.app.security.Tokens;
import skycube.testing.Slow;

@Timeout(60)
@ParameterizedClass(name = "https: {0}")
@ValueSource(booleans = {false, true})
class HttpLimitsTest {
    private static final int ROOM = 40;
    private static final Duration LONG = Duration.ofMinutes(10);
    private static final Duration SHORT = Duration.ofSeconds(2);
    private static final String UNFINISHED = "GET /health HTTP/1.1\r\nHost: x\r\n";
    private static final byte[] LARGE = new byte[32 << 20];

    private final boolean https;
    private final List<Socket> sockets = new ArrayList<>();
    private final CountDownLatch release = new CountDownLatch(1);
    private final AtomicInteger scrapes = new AtomicInteger();
    private SmallCluster cluster;
    private HttpServer server;
    private Web operator;
    private SocketFactory tls;

    HttpLimitsTest(boolean https) {
        this.https = https;
    }

    @BeforeEach
    void provision(@TempDir Path folder) throws IOException {
        cluster = SmallCluster.in(folder, https);
        tls = Tls.forClients(cluster.secrets().authorityCertificate()).getSocketFactory();
        operator = Web.of(cluster, "east");
    }

    @AfterEach
    void stop() throws IOException {
        release.countDown();
        for (Socket socket : sockets) {
            socket.close();
        }
        if (server != null) {
            server.close();
        }
    }

    @Test
    void strangersDisplaceEachOtherButNeitherATokensHolderNorHealth() throws Exception {
        start(LONG);
        Socket stream = send(withToken("GET /stream"));
        Socket idle = send(withToken("GET /small"));
        assertThat(List.of(status(stream), status(idle))).containsOnly(200);

        var strangers = new ArrayList<Socket>();
        for (int i = 0; i < 3 * ROOM; i++) {
            strangers.add(i % 2 == 0 ? connect() : send(UNFINISHED));
        }

        assertThat(operator.as(null).get("/health").statusCode()).isEqualTo(200);
        assertThat(operator.get("/small").statusCode()).isEqualTo(200);
        awaitAtMostOpen(ROOM, strangers);
        assertThat(List.of(stream, idle, strangers.getLast())).allMatch(HttpLimitsTest::isOpen);
    }

    @Test
    void longHeadersCountForTheMemoryThatTheyTake() throws Exception {
        start(LONG);
        for (int i = 0; i < ROOM / 2; i++) {
            send(UNFINISHED + "a: " + "b".repeat(60_000));
        }

        awaitAtMostOpen(ROOM / 8, sockets);
    }

    @Test
    void aRequestMayHaveAHundredHeaderFields() throws Exception {
        start(LONG);

        assertThat(status(send(UNFINISHED + "a: b\r\n".repeat(99) + "\r\n"))).isEqualTo(200);
        assertThat(status(send(UNFINISHED + "a: b\r\n".repeat(100) + "\r\n"))).isEqualTo(431);
    }

    @Test
    @Slow
    void refusedRequestsNeverLeakIntoOthers() throws Exception {
        start(LONG);
        Web producer = operator.as(ingestToken());
        try (var threads = Executors.newFixedThreadPool(8)) {
            var results = new ArrayList<Future<?>>();
            for (int i = 0; i < 1_500; i++) {
                String body = ("batch " + i).repeat(100);
                results.add(threads.submit(this::sendTooManyFields));
                results.add(threads.submit(() ->
                        assertThat(producer.send("POST", "/save", body).body()).isEqualTo(body)));
            }
            for (Future<?> result : results) {
                result.get();
            }
        }
    }

    @Test
    @Slow
    void aStrangerGetsOneReplyOnAConnectionAndATokensHolderMany() throws Exception {
        start(LONG);
        String twice = withToken("GET /small") + withToken("GET /small", "Connection: close");

        assertThat(readAll(send((UNFINISHED + "\r\n").repeat(2)))).containsOnlyOnce("HTTP/1.1 200");
        assertThat(readAll(send(twice)).split("HTTP/1.1 200", -1)).hasSize(3);
    }

    @Test
    void whateverArrivesByteByByteIsCutOffButAStreamGoesOn() throws Exception {
        start(SHORT);
        Socket stream = send(withToken("GET /stream"));
        List<Socket> slow = List.of(
                send(UNFINISHED + "a: "),
                send("POST /save HTTP/1.1\r\nHost: x\r\nContent-Length: 100000\r\n\r\n"),
                send(withToken("GET /small") + UNFINISHED + "a: "),
                send(withToken("POST /save", "Content-Length: 100000").replace(operator.token(), ingestToken())));
        Socket silent = connect();

        while (slow.stream().filter(HttpLimitsTest::takesAByte).count() > 0) {
            Thread.sleep(100);
        }
        awaitAtMostOpen(0, List.of(silent));
        assertThat(isOpen(stream)).isTrue();
    }

    @Test
    void aTokenWithTooManyRequestsIsRefusedWhileOthersAreServed() throws Exception {
        start(LONG);
        int streams = 0;
        while (streams < 2 * ROOM && status(send(withToken("GET /stream"))) == 200) {
            streams++;
        }

        assertThat(streams).isBetween(ROOM / 2, ROOM * 3 / 4);
        assertThat(operator.get("/small").statusCode()).isEqualTo(429);
        assertThat(operator.get("/health").statusCode()).isEqualTo(200);
        assertThat(operator.as(ingestToken()).send("POST", "/save", "x").statusCode())
                .isEqualTo(200);

        release.countDown();
        while (operator.get("/small").statusCode() != 200) {
            Thread.sleep(20);
        }
    }

    @Test
    void revokingATokenEndsItsRequestsWhateverTheyWaitFor() throws Exception {
        start(LONG);
        Socket stream = send(withToken("GET /stream"));
        assertThat(status(stream)).isEqualTo(200);

        Files.delete(cluster.secrets().operatorToken());

        awaitAtMostOpen(0, List.of(stream));
    }

    @Test
    @Slow
    void aTokensIdleConnectionsAreBounded() throws Exception {
        start(LONG);
        for (int i = 0; i < 2 * ROOM; i++) {
            assertThat(status(send(withToken("GET /small")))).isEqualTo(200);
        }

        awaitAtMostOpen(ROOM, sockets);
    }

    @Test
    void aReplyThatIsNotReadCountsAgainstItsToken() throws Exception {
        start(LONG);

        assertThat(status(send(withToken("GET /large")))).isEqualTo(200);
        assertThat(status(send(withToken("GET /large")))).isEqualTo(429);
    }

    @Test
    void scrapesThatWaitTogetherShareOneCollection() throws Exception {
        start(LONG);
        for (int i = 0; i < ROOM / 2; i++) {
            send("GET /metrics HTTP/1.1\r\nHost: x\r\n\r\n");
        }
        operator.get("/health");
        release.countDown();

        for (Socket socket : sockets) {
            assertThat(status(socket)).isEqualTo(200);
        }
        assertThat(scrapes.get()).isLessThan(ROOM / 4);
    }

    @Test
    void theLimitsFollowTheScarcerOfHeapAndOpenFiles() {
        var fewFiles = HttpLimits.of(new ProcessLimits(8L << 30, 1_024));
        var smallHeap = HttpLimits.of(new ProcessLimits(256 << 20, 65_536));

        assertThat(fewFiles.strangers() + fewFiles.waiting() + fewFiles.requests())
                .isEqualTo(704);
        assertThat(smallHeap.requests()).isEqualTo(2_048);
    }

    private void start(Duration time) {
        NodeSetup node = cluster.open("east");
        Routes routes = new Routes()
                .health(() -> "hub")
                .metrics(node, _ -> {
                    scrapes.incrementAndGet();
                    awaitRelease();
                })
                .add("GET", "/small", Routes.Access.OPERATOR, call -> call.reply(200, Json.object()))
                .add("GET", "/large", Routes.Access.OPERATOR, call -> call.reply(200, "text/plain", LARGE))
                .add("POST", "/save", Routes.Access.INGEST, call -> call.reply(200, "text/plain", call.body(1 << 20)))
                .add("GET", "/stream", Routes.Access.OPERATOR, call -> {
                    call.stream("text/plain").write('x');
                    release.await();
                });
        server = new HttpServer(
                cluster.topology().httpOf("east"),
                node.credentials().httpsTls().map(Tls::context).orElse(null),
                new Tokens(cluster.secrets()),
                routes,
                new HttpLimits(ROOM, ROOM, ROOM, time, time, time));
    }

    private void awaitRelease() {
        try {
            release.await();
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    private String ingestToken() {
        return SecretsFolder.read(cluster.secrets().ingestToken());
    }

    private String withToken(String request, String... headers) {
        var lines =
                new ArrayList<>(List.of(request + " HTTP/1.1", "Host: x", "Authorization: Bearer " + operator.token()));
        lines.addAll(List.of(headers));
        return String.join("\r\n", lines) + "\r\n\r\n";
    }

    /** Opens a TCP connection, and begins no handshake. */
    private Socket connect() throws IOException {
        sockets.add(new Socket(
                InetAddress.getLoopbackAddress(),
                cluster.topology().httpOf("east").port()));
        return sockets.getLast();
    }

    private Socket send(String text) throws IOException {
        sockets.add(open());
        sockets.getLast().getOutputStream().write(text.getBytes(ISO_8859_1));
        return sockets.getLast();
    }

    private Socket open() throws IOException {
        var factory = https ? tls : SocketFactory.getDefault();
        return factory.createSocket(
                InetAddress.getLoopbackAddress(),
                cluster.topology().httpOf("east").port());
    }

    private void sendTooManyFields() {
        try (Socket socket = open()) {
            socket.setTcpNoDelay(true);
            socket.getOutputStream().write((UNFINISHED + "a:b\r\n".repeat(12_000)).getBytes(ISO_8859_1));
            socket.getInputStream().read();
        } catch (IOException _) {
            // The node may hang up before all is sent.
        }
    }

    private static int status(Socket socket) throws IOException {
        return Integer.parseInt(new String(socket.getInputStream().readNBytes(12), ISO_8859_1).substring(9));
    }

    private static String readAll(Socket socket) throws IOException {
        socket.setSoTimeout(20_000);
        return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }

    private static boolean takesAByte(Socket socket) {
        try {
            socket.getOutputStream().write('b');
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private static boolean isOpen(Socket socket) {
        try {
            socket.setSoTimeout(2);
            socket.getInputStream().readAllBytes();
            return false;
        } catch (IOException e) {
            return e instanceof SocketTimeoutException;
        }
    }

    /** It gives up well before Jetty's idle timeout would close them. */
    private static void awaitAtMostOpen(int most, List<Socket> sockets) throws InterruptedException {
        for (int tries = 0; tries < 50 && countOpen(sockets) > most; tries++) {
            Thread.sleep(100);
        }
        assertThat(countOpen(sockets)).isLessThanOrEqualTo(most);
    }

    private static long countOpen(List<Socket> sockets) {
        return sockets.stream().filter(HttpLimitsTest::isOpen).count();
    }
}
