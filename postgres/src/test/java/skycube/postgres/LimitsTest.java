package skycube.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static skycube.postgres.RawClient.message;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import skycube.postgres.PostgresServer.Limits;

@Timeout(120)
class LimitsTest {
    private static final short NONE = 0;
    private static final byte[] SYNC = message('S');
    private static final byte[] QUESTION = message('Q', "SELECT 1");

    @Test
    void strangersMakeWayForEachOtherAndSessionsAreCounted() throws Exception {
        try (var port = new Port(new EchoDatabase(), new Limits(3, 2, 1 << 20, 600_000, 600_000, 600_000, 600_000))) {
            var strangers = new ArrayList<RawClient>();
            for (int i = 0; i < 10; i++) {
                strangers.add(new RawClient(port));
            }
            try (var first = RawClient.loggedIn(port);
                    var second = RawClient.loggedIn(port, "other");
                    var third = new RawClient(port)) {
                third.send(RawClient.LOGIN);

                assertThat(third.repliesUntil('Z')).isEqualTo("RE(53300).");
                assertThat(strangers.getFirst().repliesUntil('Z')).isEqualTo(".");
                assertThat(List.of(ask(first, QUESTION), ask(second, QUESTION))).containsOnly("TDCZ");
            }
            awaitNoSessions(port);
            try (var next = RawClient.loggedIn(port)) {
                assertThat(ask(next, QUESTION)).isEqualTo("TDCZ");
            }
        }
    }

    @Test
    void oneTokenLeavesSessionsForOthersAndLosesItsOwnWhenItIsRevoked() throws Exception {
        try (var port = new Port(new EchoDatabase(), new Limits(9, 4, 1 << 20, 600_000, 600_000, 600_000, 0));
                var idle = RawClient.loggedIn(port);
                var _ = RawClient.loggedIn(port);
                var _ = RawClient.loggedIn(port);
                var fourth = new RawClient(port)) {
            assertThat(ask(fourth, RawClient.LOGIN)).isEqualTo("RE(53300).");
            try (var other = RawClient.loggedIn(port, "other")) {
                port.tokens.remove(Port.TOKEN);

                assertThat(idle.repliesUntil('Z')).isEqualTo(".");
                assertThat(ask(other, QUESTION)).isEqualTo("TDCZ");
            }
            awaitNoSessions(port);
        }
    }

    @Test
    void oneTokenLeavesRoomForTheResultsOfOthers() throws IOException {
        try (var port = new Port(new EchoDatabase(), new Limits(9, 9, 200_100_000));
                var holder = RawClient.loggedIn(port);
                var other = RawClient.loggedIn(port, "other")) {
            ask(holder, message('Q', "BEGIN"));
            for (int cursor = 0; cursor < 5; cursor++) {
                ask(holder, portal("c" + cursor, "many"), message('E', "c" + cursor, 1), SYNC);
            }

            assertThat(ask(other, portal("", "many"), message('E', "", 1), SYNC))
                    .isEqualTo("12DsZ");
        }
    }

    @Test
    void aClientThatDoesNotLogInOrSaysNothingMoreIsDropped() throws IOException {
        try (var port = new Port(new EchoDatabase(), new Limits(9, 9, 1 << 20, 100, 600_000, 600_000, 600_000));
                var stranger = new RawClient(port)) {
            assertThat(stranger.repliesUntil('Z')).isEqualTo(".");
        }
        try (var port = new Port(new EchoDatabase(), new Limits(9, 9, 1 << 20, 600_000, 100, 600_000, 600_000));
                var idle = RawClient.loggedIn(port)) {
            assertThat(idle.repliesUntil('Z')).isEqualTo(".");
        }
    }

    @Test
    void aClientThatDoesNotReadIsDroppedAndItsResultsRoomIsFreeAgain() throws Exception {
        try (var port = new Port(new EchoDatabase(), new Limits(9, 9, 50 << 20, 600_000, 600_000, 2_000, 600_000))) {
            try (var deaf = RawClient.loggedIn(port)) {
                deaf.send(message('Q', "SELECT 'many " + "x".repeat(1_000) + "'"));
                awaitNoSessions(port);
            }
            try (var next = RawClient.loggedIn(port)) {
                assertThat(ask(next, portal("a", "many"), message('E', "a", 1), SYNC))
                        .isEqualTo("12DsZ");
            }
        }
    }

    @Test
    void resultsThatWaitShareABudgetWhichSmallOnesDoNotNeed() throws IOException {
        try (var port = new Port(new EchoDatabase(), new Limits(9, 9, 40_001_000));
                var holder = RawClient.loggedIn(port);
                var other = RawClient.loggedIn(port)) {
            ask(holder, message('Q', "BEGIN"));
            assertThat(ask(holder, portal("a", "many"), message('E', "a", 1), SYNC))
                    .isEqualTo("12DsZ");

            assertThat(ask(other, message('Q', "many"))).isEqualTo("E(53000)Z");
            assertThat(ask(other, message('Q', "SELECT 1" + " + 1".repeat(20)))).isEqualTo("TDCZ");
            ask(holder, message('Q', "COMMIT"));
            assertThat(ask(other, portal("", "many"), message('E', "", 1), SYNC))
                    .isEqualTo("12DsZ");
        }
    }

    @Test
    void aLargeStatementNeedsRoomBeforeItIsReadAndGivesItBack() throws IOException {
        byte[] large = message('P', "", "SELECT $1" + ", $1".repeat(15_000), NONE);
        try (var port = new Port(new EchoDatabase(), new Limits(9, 9, 45_000_000));
                var holder = RawClient.loggedIn(port);
                var other = RawClient.loggedIn(port)) {
            ask(holder, message('Q', "BEGIN"));
            ask(holder, portal("a", "many"), message('E', "a", 1), SYNC);

            assertThat(ask(other, large, SYNC)).isEqualTo("E(53000)Z");
            ask(holder, message('Q', "COMMIT"));
            for (int run = 0; run < 9; run++) {
                assertThat(ask(other, large, SYNC)).isEqualTo("1Z");
            }
        }
    }

    @Test
    void whatOneSessionMayHoldAndSendIsBounded() throws IOException {
        try (var port = new Port(new EchoDatabase(), Port.ROOMY);
                var client = RawClient.loggedIn(port);
                var stranger = new RawClient(port)) {
            for (int i = 0; i < 17; i++) {
                client.send(portal("p" + i, "SELECT 1"));
            }
            assertThat(ask(client, SYNC)).isEqualTo("12".repeat(16) + "1E(54000)Z");
            for (int i = 0; i < 9; i++) {
                client.send(message('P', "s" + i, "x".repeat(60_000), NONE));
            }
            assertThat(ask(client, SYNC)).isEqualTo("1".repeat(8) + "E(54000)Z");
            assertThat(ask(client, message('Q', "(".repeat(200_000)))).isEqualTo("E(54000)Z");
            assertThat(ask(
                            client,
                            message('P', "", "$1 ".repeat(5_000), NONE),
                            message(
                                    'B',
                                    "",
                                    "",
                                    NONE,
                                    (short) 1,
                                    1_000,
                                    "x".repeat(1_000).getBytes(UTF_8),
                                    NONE),
                            SYNC))
                    .isEqualTo("1E(54000)Z");

            assertThat(ask(client, new byte[] {'Q', 0x7f, 0, 0, 0})).isEqualTo("E(08P01).");
            assertThat(ask(stranger, new byte[] {0, 1, 0, 0})).isEqualTo("E(08P01).");
        }
    }

    private static byte[] portal(String name, String sql) {
        return RawClient.join(message('P', "", sql, NONE), message('B', name, "", NONE, NONE, NONE));
    }

    private static String ask(RawClient client, byte[]... messages) throws IOException {
        client.send(messages);
        return client.repliesUntil('Z');
    }

    private static void awaitNoSessions(Port port) throws InterruptedException {
        while (port.server.sessions() > 0) {
            Thread.sleep(20);
        }
    }
}
