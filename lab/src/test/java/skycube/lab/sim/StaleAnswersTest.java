package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import skycube.cube.Now;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.world.SimulatedProcess;
import skycube.lab.sim.world.TestHooks;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.site.Cube;
import skycube.site.uplink.Uplink;
import skycube.wire.Endpoint;
import skycube.wire.FrameMessage;
import skycube.wire.Message;
import skycube.wire.MessageCodec;
import skycube.wire.OrderMessage;
import skycube.wire.PeerMessage;
import skycube.wire.SessionMessage;

/** Whatever delays the batches of s0, an answer at west has all that are 15 s old, or names that site as missing. */
@Execution(CONCURRENT)
class StaleAnswersTest implements TestHooks {
    private static final long LIMIT_MILLIS = 15_000;
    private static final int WINDOW_START = 20;
    private static final long SLOW_MILLIS = 12_000;

    private boolean areCubesStuck;
    private boolean areFramesSlow;
    private boolean areClockReadingsLost;
    private boolean areAsksLost;
    private final TwoHubs hubs = new TwoHubs(this);
    private final VirtualTimeScheduler timeline = hubs.world().timeline();
    private final SimulatedProcess west = hubs.machine(WEST).machine();
    /** By time, the position of s0. */
    private final TreeMap<Long, Long> saved = new TreeMap<>();

    private int namings;

    @BeforeEach
    void putAQueryWithALongWindow() {
        put("count", "SELECT count(*) AS n FROM requests");
        hubs.runUntil(30);
    }

    @Test
    void aSiteIsNamedAsMissingOnALinkThatIsStarvedButCarriesFrames() {
        hubs.producer(0).setFlood(100);
        put("domains", "SELECT domain, count(*) AS n FROM requests GROUP BY domain");
        hubs.run(10);

        hubs.world().network().setRate("s0", "east", 1_500);

        readFor(60);
        assertThat(namings).isPositive();
    }

    @Test
    void aWindowThatHasBegunIsAnsweredThoughAllFramesTakeLongToCross() {
        hubs.put(EAST, "short", "SELECT count(*) AS n FROM requests");
        hubs.stopSite(1);
        hubs.stopSite(2);
        hubs.runUntil(50);

        areFramesSlow = true;

        for (int second = 55; second <= 90; second += 5) {
            hubs.runUntil(second + 1);
            assertThat(hubs.read(WEST, "short", second)).as("at %d s", second).isInstanceOf(AnswerReply.Found.class);
        }
    }

    @Test
    void aSiteWhoseTotalsFallBehindItsLogIsNamedAsMissing() {
        areCubesStuck = true;
        readFor(30);
        assertThat(namings).isPositive();

        areCubesStuck = false;
        hubs.run(6);
        assertThat(hubs.answer(WEST, "count", WINDOW_START).missing()).isEmpty();
    }

    @Test
    void aLateSiteInReachIsNamedAsMissingInAWindowThatItHasSealedAndLeftBehind() {
        hubs.put(EAST, "short", "SELECT count(*) AS n FROM requests");
        hubs.runUntil(40);
        areCubesStuck = true;
        hubs.runUntil(100);

        areAsksLost = true;
        areCubesStuck = false;
        hubs.world().sites().getFirst().leader().orElseThrow().kill();
        hubs.runUntil(115);

        assertThat(hubs.status(WEST).sites().getFirst().reachable()).isTrue();
        assertThat(hubs.answer(WEST, "short", 45).sites().getFirst().complete()).isFalse();
        assertThat(hubs.answer(WEST, "short", 45).missing()).contains("s0");
    }

    @Test
    void aSiteIsNotNamedAsMissingInTheBacklogOfAnOutage() {
        hubs.put(EAST, "short", "SELECT count(*) AS n FROM requests");
        hubs.runUntil(40);
        hubs.separate("s0", "east", "west");
        hubs.runUntil(200);

        areAsksLost = true;
        hubs.world().sites().getFirst().leader().orElseThrow().kill();
        hubs.join("s0", "east", "west");
        hubs.runUntil(220);

        assertThat(hubs.answer(WEST, "short", 45).sites().getFirst().complete()).isFalse();
        assertThat(hubs.answer(WEST, "short", 45).missing()).isEmpty();
    }

    @Test
    void aHealthySiteIsNeverNamedThoughItsClockJumps() {
        SimulatedProcess leader =
                hubs.world().sites().getFirst().leader().orElseThrow().machine();
        leader.setClockOff(400_000);
        readFor(10);
        leader.setClockOff(0);
        readFor(25);

        assertThat(namings).isZero();
    }

    @Test
    void atAHubThatIsCutOffJustAfterKeptFramesOvertookItsClockReading() {
        timeline.every(
                50,
                () -> saved.put(
                        timeline.now(), hubs.world().sites().getFirst().log().position()));
        hubs.cutOff(WEST);
        timeline.runFor(10_500);
        areClockReadingsLost = true;
        hubs.join("west", "s0");
        long joinedAt = timeline.now();
        hubs.runWhile(() -> hubs.world().network().deliveredAt("s0", "west") < joinedAt);
        timeline.runFor(300);
        hubs.cut(WEST, "s0");

        readFor(20);

        assertThat(namings).isPositive();
    }

    /** Checks a reader, one on another thread, and the newest answer of a stream. */
    private void readFor(int seconds) {
        List<Answer> streamed = hubs.follow(WEST, "count", OptionalLong.empty());
        for (long end = timeline.now() + 1_000L * seconds; timeline.now() < end; timeline.runFor(200)) {
            saved.put(timeline.now(), hubs.world().sites().getFirst().log().position());
            long askedAt = timeline.now();
            var answers = new ArrayList<Answer>();
            hubs.hub(WEST).peek("count", at(WINDOW_START), west.now()).ifPresent(answers::add);
            if (hubs.read(WEST, "count", WINDOW_START) instanceof AnswerReply.Found(Answer answer)) {
                answers.add(answer);
                answers.add(streamed.reversed().stream()
                        .filter(one -> one.window().equals(answer.window()))
                        .findFirst()
                        .orElse(answer));
            }
            answers.forEach(answer -> check(answer, askedAt));
        }
    }

    private void check(Answer answer, long askedAt) {
        Long owedAt = saved.floorKey(askedAt - LIMIT_MILLIS);
        if (answer.missing().contains("s0")) {
            namings++;
        } else if (owedAt != null) {
            assertThat(answer.sites().getFirst().through())
                    .as("the coverage at %s", VirtualTimeScheduler.format(askedAt))
                    .isGreaterThanOrEqualTo(saved.get(owedAt));
        }
    }

    private void put(String name, String sql) {
        var request = new QueryRequest(name, sql, 120_000, 20_000, 5_000, false, OptionalLong.empty(), "test");
        hubs.call(EAST, (hub, now) -> hub.register(request, now));
    }

    @Override
    public Uplink.Parts uplink(Uplink.Parts parts) {
        var last = new ArrayList<Cube.Cut>();
        Cube cube = Tampering.around(Cube.class, parts.cube(), "cut", (_, cut) -> {
            if (!areCubesStuck) {
                last.addFirst((Cube.Cut) cut.get());
                return last.getFirst();
            }
            return withoutIncrements(last.getFirst());
        });
        return Tampering.replace(parts, Cube.class, cube);
    }

    @Override
    public Endpoint endpoint(Endpoint real) {
        return Tampering.around(Endpoint.class, real, "onMessage", (arguments, deliver) -> {
            if (areFramesSlow && MessageCodec.decode((byte[]) arguments[1]) instanceof FrameMessage.EncodedFrame) {
                Now now = (Now) arguments[2];
                arguments[2] = new Now(now.elapsed() + SLOW_MILLIS, now.wall() + SLOW_MILLIS);
                timeline.after(SLOW_MILLIS, deliver::get);
                return "nothing is returned";
            }
            if (areClockReadingsLost
                    && MessageCodec.decode((byte[]) arguments[1]) instanceof SessionMessage.ElapsedTime) {
                return "nothing is returned";
            }
            if (areAsksLost && isOrders(MessageCodec.decode((byte[]) arguments[1]))) {
                return "nothing is returned";
            }
            return deliver.get();
        });
    }

    private static boolean isOrders(Message message) {
        return (message instanceof PeerMessage.Relayed relayed ? relayed.message() : message)
                instanceof OrderMessage.Orders;
    }

    private static Cube.Cut withoutIncrements(Cube.Cut cut) {
        var empty = new Cube.Cut(cut.position(), cut.sealedBefore(), new TreeMap<>(cut.increments()));
        empty.increments().replaceAll((_, _) -> new TreeMap<>());
        return empty;
    }
}
