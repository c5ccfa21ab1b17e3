package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Schema;
import skycube.cube.WindowSeries;
import skycube.hub.fleet.ChangeOutcome;
import skycube.wire.CatalogMessage;
import skycube.wire.FrameChainId;
import skycube.wire.FrameMessage;
import skycube.wire.FrameMessage.EncodedFrame;
import skycube.wire.FrameMessage.Progress;
import skycube.wire.LogHistory;
import skycube.wire.Message;
import skycube.wire.MessageCodec;
import skycube.wire.QueryDefinition;
import skycube.wire.SchemaFormat;
import skycube.wire.SessionMessage;
import skycube.wire.SignedEntry;

/** One site lies about the time, its log or its catalog. */
@Execution(CONCURRENT)
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FalseClaimsTest {
    private static final String COUNT = "SELECT count(*) AS n FROM requests";
    private static final long YEAR = Duration.ofDays(365).toMillis();

    private final LyingSite liar = new LyingSite();

    @ParameterizedTest
    @CsvSource({"2, 1", "2, -1", "3, 1", "3, -1"})
    void oneOfSeveralSitesDoesNotMoveTheTimeEvenWhileNoOtherIsInReach(int sites, int years) {
        var hubs = new TwoHubs(liar, sites);
        shiftTime(years * YEAR);
        hubs.run(20);
        assertKnowsTime(hubs);

        IntStream.range(1, sites).forEach(hubs::stopSite);
        hubs.run(30);
        assertKnowsTime(hubs);

        for (int hub : List.of(EAST, WEST)) {
            hubs.machine(hub).kill();
            hubs.machine(hub).start();
        }
        hubs.run(30);
        assertKnowsTime(hubs);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, -1})
    void anOnlySiteNeitherExpiresAFinalNorPutsTheTimeBack(int years) {
        var hubs = new TwoHubs(liar, 1);
        hubs.put(EAST, "all", COUNT);
        hubs.runUntil(40);
        shiftTime(years * YEAR);
        hubs.run(20);

        assertThat(hubs.answer(EAST, "all", 25).isFinal()).isTrue();
        assertThat(hubs.hub(EAST).time(hubs.machine(EAST).machine().now())).isGreaterThan(at(25));
    }

    @Test
    void aSealFarAheadDoesNotDateAChangeOfTheFleet() {
        var hubs = new TwoHubs(liar);
        shiftTime(YEAR);
        hubs.run(20);
        hubs.<ChangeOutcome>call(EAST, (hub, now) -> hub.writeOff("s1", now.wall(), now));

        assertThat(hubs.hub(EAST)
                        .fleet()
                        .site("s1")
                        .orElseThrow()
                        .writeOff()
                        .orElseThrow()
                        .agreedBy())
                .isLessThan(at(90));
    }

    @Test
    void aSiteThatDeclaresLossAfterLossDoesNotKeepTheFleetChanging() {
        var hubs = new TwoHubs(liar);
        var ids = new AtomicLong();
        liar.changeFacts(facts -> {
            var loss = new LogHistory.Epoch(ids.incrementAndGet(), 0, 0, at(0), true);
            return new EncodedFrame(
                    new FrameChainId(ids.get(), 0),
                    0,
                    FrameMessage.Role.LEAD,
                    facts.progress(),
                    Optional.of(new FrameMessage.Origin(
                            SchemaFormat.digest(Schema.CDN, LyingSite.NAME), LogHistory.EMPTY.with(loss), 0)),
                    facts.frame());
        });
        hubs.run(120);

        assertThat(hubs.hub(EAST).fleet().site(LyingSite.NAME).orElseThrow().losses())
                .hasSizeBetween(1, 7);
    }

    @Test
    void aCatalogThatNeverEndsDoesNotKeepAHubFromServing() {
        var hubs = new TwoHubs(liar, 1);
        liar.replaceMessages(message -> switch (message) {
            case SessionMessage.Hello hello ->
                List.of(new SessionMessage.Hello(hello.sender(), hello.term(), 1, 1, true));
            case EncodedFrame facts -> List.of(facts);
            default -> List.of();
        });
        hubs.machine(WEST).kill();
        hubs.machine(EAST).kill();
        hubs.machine(EAST).start();
        hubs.run(60);
        assertThat(hubs.machine(EAST).waitingFor()).contains("the rest of a site's catalog");
        hubs.run(260);

        assertThat(hubs.machine(EAST).waitingFor()).isEmpty();
    }

    @Test
    void aSiteThatSendsEntriesWithoutEndIsHungUpOn() {
        var hubs = new TwoHubs(liar, 1);
        var ids = new AtomicLong();
        Supplier<Message> piece = () -> new CatalogMessage.Definitions(
                SignedEntry.unsigned(List.of(new QueryDefinition(
                        ids.incrementAndGet(),
                        "q",
                        "x".repeat(4_000_000),
                        new WindowSeries(5_000, 5_000, 0),
                        5_000,
                        false,
                        "",
                        0,
                        false))),
                false);
        var heard = new ArrayList<Message>();
        hubs.world().network().addTap((_, to, message, _) -> {
            if (to.equals(LyingSite.NAME) && ids.get() > 0) {
                heard.add(MessageCodec.decode(message));
            }
        });
        liar.replaceMessages(message -> ids.get() > 0
                ? List.of(message)
                : Stream.generate(piece).limit(30).toList());
        hubs.run(20);

        // A hub that had kept the pieces would have gone on to check their proofs.
        assertThat(heard)
                .anyMatch(SessionMessage.Hello.class::isInstance)
                .noneMatch(CatalogMessage.Unproved.class::isInstance);
    }

    private void shiftTime(long millis) {
        liar.changeFacts(facts -> {
            Progress was = facts.progress();
            return Tampering.replace(
                    facts,
                    Progress.class,
                    new Progress(was.position(), 0, was.sealedBefore() + millis, was.clock() + millis, 250, 0));
        });
    }

    private static void assertKnowsTime(TwoHubs hubs) {
        for (int hub : List.of(EAST, WEST)) {
            assertThat(hubs.hub(hub).time(hubs.machine(hub).machine().now()))
                    .isCloseTo(hubs.world().timeline().now(), within(2_000L));
        }
    }
}
