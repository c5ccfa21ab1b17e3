package skycube.hub.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.cube.Now;

class ViewMetersTest {
    @Test
    void theMetersOfAllSitesGiveTheSumOfEachSitesOwn() {
        var random = new SplittableRandom(1);
        var all = new ViewMeters();
        List<ViewMeters> sites = Stream.generate(ViewMeters::new).limit(3).toList();
        for (long millis = 0; millis < 600_000; millis += random.nextInt(50) == 0 ? 70_000 : random.nextInt(3_000)) {
            var now = new Now(millis, millis);
            ViewMeters speaking = sites.get(random.nextInt(3));
            speaking.addEndedStepsTo(all, now);
            speaking.add(random.nextInt(20), random.nextInt(1_000), now);
            if (random.nextInt(4) == 0) {
                long view = random.nextInt(20);
                sites.forEach(site -> site.addEndedStepsTo(all, now));
                assertThat(all.perMinute(view, now))
                        .isEqualTo(sites.stream()
                                .mapToLong(site -> site.perMinute(view, now))
                                .sum());
            }
        }
    }
}
