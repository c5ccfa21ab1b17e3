package skycube.lab.light;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import skycube.cube.PartialTotals;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.lab.traffic.Profile;
import skycube.lab.traffic.Traffic;
import skycube.sql.Plan;

/** A light site has cut a flooded window second by second, and then loads it for a new chain. */
final class PlaybackCubeTest {
    private static final int SECONDS = 5;
    private static final int RECORDS_PER_SECOND = 100;
    private static final Span WINDOW = new Span(0, 1_000 * SECONDS);
    private static final View LISTING = viewOf("GROUP BY domain");
    private static final View SMALL = viewOf("GROUP BY status");
    private static final View UNTOUCHED = viewOf("WHERE status = 200");

    private final AtomicInteger floodsMade = new AtomicInteger();
    private final AtomicLong clock = new AtomicLong();
    private final PlaybackCube cube = floodedCube();

    @BeforeEach
    void cutEverySecond() {
        cube.keep(Set.of(LISTING, SMALL, UNTOUCHED));
        for (int second = 0; second <= SECONDS; second++) {
            clock.set(1_000L * second);
            var _ = cube.cut();
        }
        floodsMade.set(0);
    }

    /** With thousands of views, doing so would keep the lab busy for minutes, and the hubs would seem never to recover. */
    @Test
    void theFloodIsNotMadeAgainForAViewWithFewOfItsGroups() {
        Stream.of(SMALL, UNTOUCHED).forEach(view -> cube.load(view, WINDOW).join());

        assertThat(floodsMade).hasValue(0);
    }

    @Test
    void loadsHaveWhatACubeFindsThatHasCutNothing() {
        PlaybackCube uncut = floodedCube();

        for (View view : List.of(LISTING, SMALL, UNTOUCHED)) {
            assertThat(counts(cube.load(view, WINDOW).join()))
                    .isEqualTo(counts(uncut.load(view, WINDOW).join()));
        }
        assertThat(counts(cube.load(SMALL, WINDOW).join()).stream()
                        .mapToLong(Long::longValue)
                        .sum())
                .isEqualTo(2 * SECONDS * RECORDS_PER_SECOND);
    }

    private PlaybackCube floodedCube() {
        var records = new ReelRecords(
                2,
                RECORDS_PER_SECOND,
                batch -> new Traffic(Profile.DEFAULT, "reel", batch),
                (site, second) -> {
                    floodsMade.incrementAndGet();
                    return Traffic.floodOfDomains(Profile.DEFAULT, site, second);
                },
                OptionalLong.empty());
        var playlist = new BatchSchedule(
                new TotalledBatches(records), new SiteLocation("fra", "europe"), new BatchSchedule.Order("order", 1));
        var made = new PlaybackCube(playlist, Runnable::run, clock::get);
        var _ = made.play(WINDOW);
        made.floodFrom(0, 1);
        return made;
    }

    private static List<Long> counts(PartialTotals totals) {
        return totals.groups().allRows().stream()
                .mapToObj(row -> totals.groups().get(row, 0))
                .sorted()
                .toList();
    }

    private static View viewOf(String rest) {
        return Plan.compile(Schema.CDN, "SELECT count(*) AS n FROM requests " + rest)
                .view();
    }
}
