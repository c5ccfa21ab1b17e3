package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skycube.hub.model.Answer;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.world.TestHooks;
import skycube.sql.Row;
import skycube.testing.KnownBug;
import skycube.testing.Slow;

/** Each cluster has two sites and one listing "q", with a refresh of 5 s. */
@Slow
class UnreadListingsTest {
    private static final TrafficSettings FLAT = new TrafficSettings(400, 700, 0, false, 45);

    /** The reader leaves in the middle of a window, so the hub knows every group when the query becomes unwatched. */
    @ParameterizedTest
    @CsvSource({"30, 0.7", "600, 0"})
    void aListingWhoseGroupsAreAllLargeCostsUnderHalfOnceItsReaderHasLeft(int windowSeconds, double skew) {
        assertCostsUnderHalfOnceUnread(cluster(new TrafficSettings(600, 2_000, skew, false, 45), windowSeconds, false));
    }

    @Test
    @KnownBug(value = "a listing of few slides never holds back its groups", failsWith = "to be less than")
    void aSlidingListingWhoseGroupsAreAllLargeCostsUnderHalfOnceItsReaderHasLeft() {
        assertCostsUnderHalfOnceUnread(cluster(FLAT, 60, 30, false));
    }

    @Test
    void theFirstReaderOfABoundedListingThatWasHeldBackGetsNarrowBoundsWithinTwoSeconds() {
        TwoHubs hubs = cluster(new TrafficSettings(1_000, 50_000, 0.7, false, 45), 30, true);
        hubs.runUntil(76);
        long askedAt = hubs.world().timeline().now();

        List<Row.Value> counts = countsIn(hubs.answer(WEST, "q", 60));

        assertThat(hubs.world().timeline().now() - askedAt).isLessThanOrEqualTo(2_000);
        assertThat(counts).hasSizeGreaterThan(5_000);
        double listedCount = 0.0002 * 2 * 1_000 * 16;
        assertThat(counts)
                .filteredOn(count -> count instanceof Row.Bounded)
                .allMatch(count -> ((Row.Bounded) count).high().longValue() < listedCount);
    }

    @Test
    void aSiteThatHeldBackAllGroupsAndIsCutOffStaysCoveredWithItsCaps() {
        TwoHubs hubs = cluster(FLAT, 30, false);
        hubs.runUntil(78);
        long saved = hubs.world().sites().getLast().log().position();
        hubs.runUntil(85);
        hubs.separate("s1", "east", "west");

        Answer first = hubs.answer(EAST, "q", 60);

        assertThat(first.missing()).isEmpty();
        assertThat(first.sites().getLast().through()).isGreaterThanOrEqualTo(saved);
        assertThat(countsIn(first))
                .hasSizeGreaterThan(FLAT.domains() / 2)
                .allMatch(count -> count instanceof Row.Bounded bounded && bounded.high() != null);
    }

    @Test
    void aSiteThatIsCutOffLateInALongWindowHasDeliveredMostOfIt() {
        TwoHubs hubs = cluster(new TrafficSettings(100, 300, 0, false, 45), 600, false);
        hubs.runUntil(260);
        hubs.separate("s0", "east", "west");
        hubs.separate("s1", "east", "west");

        assertThat(countsIn(hubs.answer(EAST, "q", 0)).stream()
                        .mapToLong(count -> ((Number) count.shown()).longValue())
                        .sum())
                .isGreaterThan(2 * 100 * (260 - 15 - 90));
    }

    @Test
    void whereFewGroupsAreLargeTheyAreExactEvenIfASiteDoesNotReplyToTheFirstReader() {
        TwoHubs hubs = cluster(new TrafficSettings(2_000, 200_000, 1.1, false, 45), 30, false);
        hubs.runUntil(87);
        hubs.separate("s1", "east", "west");

        assertThat(countsIn(hubs.answer(EAST, "q", 60)))
                .filteredOn(count -> ((Number) count.shown()).longValue() > 50)
                .hasSizeGreaterThan(50)
                .allMatch(count -> count instanceof Row.Exact);
    }

    private static TwoHubs cluster(TrafficSettings traffic, int windowSeconds, boolean isBounded) {
        return cluster(traffic, windowSeconds, windowSeconds, isBounded);
    }

    private static TwoHubs cluster(TrafficSettings traffic, int windowSeconds, int slideSeconds, boolean isBounded) {
        var hubs = new TwoHubs(TestHooks.UNTOUCHED, 2, traffic);
        String sql = "SELECT domain, count(*) AS n, sum(bytes) AS total FROM requests GROUP BY domain";
        var request = new QueryRequest(
                "q",
                sql,
                1_000L * windowSeconds,
                1_000L * slideSeconds,
                5_000,
                isBounded,
                OptionalLong.of(TwoHubs.at(0)),
                "test");
        hubs.call(EAST, (hub, now) -> hub.register(request, now));
        return hubs;
    }

    private static void assertCostsUnderHalfOnceUnread(TwoHubs hubs) {
        hubs.runUntil(45);
        hubs.answer(EAST, "q", 0);
        hubs.runUntil(75);
        long whileRead = bytesOfNinetySeconds(hubs);
        hubs.runUntil(195);

        assertThat(bytesOfNinetySeconds(hubs)).isLessThan(whileRead / 2);
    }

    private static List<Row.Value> countsIn(Answer answer) {
        return answer.rows().page(0, answer.rows().count()).stream()
                .map(row -> row.values().get(1))
                .toList();
    }

    /** Both ways between s0 and its home hub. */
    private static long bytesOfNinetySeconds(TwoHubs hubs) {
        LongSupplier carried = () -> hubs.world().network().way("s0", "east").carriedBytes()
                + hubs.world().network().way("east", "s0").carriedBytes();
        long before = carried.getAsLong();
        hubs.run(90);
        return carried.getAsLong() - before;
    }
}
