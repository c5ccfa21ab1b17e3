package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.EAST;

import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skycube.hub.Answer;
import skycube.hub.Hub;
import skycube.lab.sim.world.Seams;
import skycube.lab.sim.world.Timeline;
import skycube.site.uplink.OutboxBudget;
import skycube.site.uplink.Uplink;
import skycube.sql.Row;
import skycube.testing.KnownBug;

/** Sites that have no room for all the open windows of a query by the minute that slides by 5 s. */
class ThinnedWindowsTest {
    private static final String SQL = "SELECT domain, count(*) AS n FROM requests GROUP BY domain";
    private static final long MINUTE = 60_000;
    private static final long FROM = Timeline.EPOCH + MINUTE;

    private TwoHubs hubs;

    @Test
    void overlappingWindowsAreLeftOutSaySoAndBecomeFinalWithEveryRecord() {
        start(new OutboxBudget(1_500, () -> 1L << 30));

        hubs.run(100);

        assertThat(isSlowed(FROM)).isFalse();
        assertThat(isSlowed(FROM + 5_000)).isTrue();
        assertFinalsHaveEveryRecord();
    }

    @Test
    void withoutRoomForAnyOpenWindowAllStillBecomeFinalWithEveryRecord() {
        start(new OutboxBudget(1, () -> 0));

        hubs.run(100);

        assertFinalsHaveEveryRecord();
    }

    @Test
    @KnownBug(value = "a window that is left out misses the 15 s", failsWith = "the coverage")
    void aWindowThatThereIsNoRoomForStillCoversTheLatestBatches() {
        start(new OutboxBudget(1_500, () -> 1L << 30));
        hubs.run(85);
        long coveredAlready = read("sliding", FROM).sites().getFirst().through();

        hubs.run(15);

        assertThat(read("sliding", FROM + 5_000).sites().getFirst().through())
                .as("the coverage")
                .isGreaterThanOrEqualTo(coveredAlready);
    }

    private void start(OutboxBudget budget) {
        hubs = new TwoHubs(new Seams() {
            @Override
            public Uplink.Parts uplink(Uplink.Parts parts) {
                return Tampering.replace(parts, OutboxBudget.class, budget);
            }
        });
        var request = new Hub.Request("sliding", SQL, MINUTE, 5_000, 5_000, false, OptionalLong.empty(), "test");
        hubs.call(EAST, (hub, now) -> hub.register(request, now));
        hubs.put(EAST, "slices", "SELECT count(*) AS n FROM requests");
    }

    private boolean isSlowed(long start) {
        return read("sliding", start).sites().stream()
                .allMatch(site -> site.degradedBy().contains(Answer.Degradation.TIME));
    }

    private void assertFinalsHaveEveryRecord() {
        hubs.run(100);
        for (long start = FROM; start < FROM + MINUTE; start += 5_000) {
            long bySlices = LongStream.range(start / 5_000, (start + MINUTE) / 5_000)
                    .map(slice -> finalRecords("slices", 5_000 * slice))
                    .sum();
            assertThat(finalRecords("sliding", start)).isPositive().isEqualTo(bySlices);
        }
    }

    private long finalRecords(String query, long start) {
        Answer answer = read(query, start);
        assertThat(answer.isFinal()).isTrue();
        return answer.rows().page(0, 1_000).stream()
                .mapToLong(row -> (Long) ((Row.Exact) row.values().getLast()).value())
                .sum();
    }

    private Answer read(String query, long start) {
        return ((Hub.Found) hubs.call(EAST, (hub, now) -> hub.answer(query, start, null, now))).answer();
    }
}
