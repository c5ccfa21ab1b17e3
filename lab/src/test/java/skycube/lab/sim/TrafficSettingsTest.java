package skycube.lab.sim;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.SiteLocation;
import skycube.lab.sim.judge.LoggedRequest;

class TrafficSettingsTest {
    @ParameterizedTest
    @ValueSource(doubles = {0.5, 0.99, 1, 1.01})
    void everySkewSpreadsRequestsOverTheDomainsWithTheFirstAhead(double skew) {
        var traffic = new TrafficSettings(5, 12, skew, false, 45);
        var random = new SplittableRandom(1);

        Map<String, Long> hits = Stream.generate(() -> traffic.hit(0, new SiteLocation("s0", "europe"), random))
                .limit(10_000)
                .collect(groupingBy(LoggedRequest::domain, counting()));

        assertThat(hits).containsKeys("d0.c0.example", "d1.c0.example", "d4.c1.example", "d7.c1.example");
        assertThat(hits.get("d1.c0.example")).isGreaterThan(hits.get("d7.c1.example"));
    }
}
