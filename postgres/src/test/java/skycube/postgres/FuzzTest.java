package skycube.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static skycube.postgres.RawClient.message;

import java.io.IOException;
import java.net.SocketException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import skycube.postgres.protocol.ParameterDecoder;
import skycube.postgres.protocol.PgType;
import skycube.postgres.text.Statement;
import skycube.postgres.text.Token;
import skycube.testing.Slow;

/** Random and damaged messages get replies or errors, and never make the server fail or hang. {@code -Dseeds=N} runs more. */
@Timeout(600)
class FuzzTest {
    private static final List<String> WORDS = List.of(
            ("SELECT 1 ( ) ( ) , , ; . . ' \" '' E' \\ $ $1 $2 $0 $99999999999 $a$ -- /* */ \n :: ~ !~* = é \ud83d\ude00"
                            + " SET SHOW RESET LOCAL TIME ZONE TO DEFAULT ALL on 'on' '5s' skycube partial timeout statement_timeout BEGIN COMMIT ROLLBACK"
                            + " DEALLOCATE DISCARD LIMIT FROM public to_timestamp 'YYYY-MM-DD' OPERATOR COLLATE regclass")
                    .split(" "));

    private static final List<String> CATALOG_WORDS = List.of(
            "pg_catalog.",
            "information_schema.",
            "pg_class",
            "pg_index",
            "format_type(",
            "version(",
            "OPERATOR(pg_catalog.",
            "current_user");

    private final SplittableRandom random = new SplittableRandom(Integer.getInteger("seed", 1));

    @Test
    @Slow
    void noConversationMakesTheServerFail() throws IOException {
        try (var port = new Port(new EchoDatabase(), Port.ROOMY)) {
            var replies = new StringBuilder();
            for (int round = 0; round < Integer.getInteger("seeds", 3_000); round++) {
                byte[] requests = RawClient.join(Stream.generate(this::request)
                        .limit(random.nextInt(1, 12))
                        .toArray(byte[][]::new));
                byte[] bytes = round % 10 == 0
                        ? damaged(RawClient.join(RawClient.LOGIN, requests))
                        : RawClient.join(RawClient.LOGIN, round % 3 == 0 ? damaged(requests) : requests);
                replies.append(converse(port, bytes));
                assertThat(port.server.failures())
                        .as("after %s", new String(bytes, UTF_8))
                        .isZero();
            }
            assertThat(replies)
                    .contains("TDC", "2DC", "tT", "E(08P01)", "E(22021)", "E(22P03)", "E(42601)", "E(42000)");
        }
    }

    @Test
    void aParameterIsOneStringWhateverItHolds() {
        for (int round = 0; round < 20_000; round++) {
            String value = sql();

            List<Statement> read = Statement.allIn(
                    ParameterDecoder.decode(value.getBytes(UTF_8), 0, false).sql());

            assertThat(read.stream()
                            .flatMap(statement -> statement.tokens().stream())
                            .map(Token::value))
                    .containsExactly("(", value, ")");
        }
    }

    private static String converse(Port port, byte[] bytes) throws IOException {
        try (var client = new RawClient(port)) {
            try {
                client.send(bytes);
                client.socket.shutdownOutput();
            } catch (SocketException _) {
                // The server has hung up on an earlier part.
            }
            return client.repliesUntil('\uffff');
        }
    }

    private byte[] request() {
        return switch (random.nextInt(9)) {
            case 0, 1 -> message('Q', sql());
            case 2 -> message('P', name(), sql(), (short) 1, oid());
            case 3, 4 ->
                RawClient.join(
                        message('P', "", pick(List.of("SELECT $1", "LIMIT $1", "1 = ANY($1)")), (short) 1, oid()),
                        bind(""),
                        message('E', "", 0),
                        message('S'));
            case 5 -> bind(name());
            case 6 -> message(random.nextBoolean() ? 'D' : 'C', random.nextBoolean() ? 'S' : 'P', name());
            case 7 -> message('E', name(), random.nextInt(-1, 3));
            default -> message(random.nextBoolean() ? 'S' : 'H');
        };
    }

    private byte[] bind(String statement) {
        byte[] value = new byte[pick(List.of(0, 1, 2, 4, 8, 8, 10, 12, 16))];
        for (int at = 0; at < value.length; at++) {
            value[at] = (byte) (int) pick(List.of(0, 0, 0, 1, 2, 0x7f, 0x80, 0xff, random.nextInt(256)));
        }
        if (random.nextInt(4) == 0) {
            value = random.ints(random.nextInt(8), 0, 7)
                    .mapToObj(at -> "{},\"\\a ".substring(at, at + 1))
                    .collect(Collectors.joining("", "{", "}"))
                    .getBytes(UTF_8);
        }
        return message(
                'B',
                "",
                statement,
                (short) 1,
                (short) random.nextInt(2),
                (short) 1,
                value.length,
                value,
                (short) 1,
                (short) random.nextInt(2));
    }

    private String sql() {
        boolean isAboutCatalog = random.nextInt(12) == 0;
        return Stream.generate(() -> pick(isAboutCatalog && random.nextInt(3) == 0 ? CATALOG_WORDS : WORDS)
                        + pick(List.of(" ", " ", "")))
                .limit(random.nextInt(9))
                .collect(Collectors.joining("", pick(List.of("", "SELECT ", "SET ", "SHOW ")), ""));
    }

    private byte[] damaged(byte[] bytes) {
        byte[] copy = Arrays.copyOf(bytes, random.nextInt(4) == 0 ? random.nextInt(1, bytes.length + 9) : bytes.length);
        for (int left = random.nextInt(1, 4); left > 0; left--) {
            copy[random.nextInt(copy.length)] = (byte) (int) pick(List.of(0, 1, 0xff, random.nextInt(256)));
        }
        return copy;
    }

    private int oid() {
        return random.nextInt(8) == 0
                ? pick(List.of(0, -1, 2950))
                : pick(List.of(PgType.values())).oid();
    }

    private String name() {
        return pick(List.of("", "", "a"));
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
