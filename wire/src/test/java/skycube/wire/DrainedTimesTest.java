package skycube.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.SiteLocation;
import skycube.cube.Span;

class DrainedTimesTest {
    private static final long SLICE = Span.SLICE_MILLIS;

    @Test
    void aWindowIsDrainedIfEachOfItsSlicesWasFreeInSomeDrain() {
        var random = new SplittableRandom(1);
        for (int round = 0; round < 300; round++) {
            var free = new BitSet();
            FleetSite site = FleetSite.of(new ClusterLayout.Site(new SiteLocation("fra", "europe"), "east"));
            for (int drain = 0; drain < 3; drain++) {
                int from = random.nextInt(30);
                int to = from + random.nextInt(10);
                List<Long> booked = random.longs(random.nextInt(4), 0, 40)
                        .map(slice -> slice * SLICE)
                        .boxed()
                        .toList();
                IntStream.range(from, to)
                        .filter(slice -> !booked.contains(slice * SLICE))
                        .forEach(free::set);
                site = site.with(DrainedTimes.of(new Span(from * SLICE, to * SLICE), booked));
            }
            var out = new ByteWriter();
            site.with(new FleetSite.WriteOff(SLICE, SLICE)).write(out);
            FleetSite read = FleetSite.read(new ByteReader(out.toArray()));

            for (int start = 0; start < 40; start++) {
                int end = start + 1 + random.nextInt(6);
                assertThat(read.isDrainedIn(new Span(start * SLICE, end * SLICE)))
                        .isEqualTo(free.nextClearBit(start) >= end);
            }
        }
    }

    @Test
    void aDrainIsForgottenAMonthAfterItsEndOnceAnotherIsAdded() {
        long later = Duration.ofDays(31).toMillis();
        DrainedTimes next = DrainedTimes.of(new Span(later, later + SLICE), List.of());

        assertThat(DrainedTimes.of(new Span(0, SLICE), List.of()).with(next)).isEqualTo(next);
    }
}
