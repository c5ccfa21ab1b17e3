package skycube.lab.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.sql.Plan;

class HarshQueryMixTest {
    private static final List<SiteLocation> PLACES =
            List.of(new SiteLocation("fra", "europe"), new SiteLocation("gru", "americas"));
    private static final List<Query> MIX = HarshQueryMix.mix(4_000, Profile.DEFAULT, PLACES, 400_000);

    @Test
    void aFifthSlideATenthArePercentilesByKeyAndAFifthAreRules() {
        assertThat(shareOf(query -> query.slideSeconds() < query.windowSeconds()))
                .isBetween(0.18, 0.22);
        assertThat(shareOf(query -> query.name().startsWith("percentiles"))).isBetween(0.085, 0.115);
        assertThat(shareOf(query -> query.name().startsWith("rule"))).isBetween(0.18, 0.22);
        assertThat(MIX)
                .startsWith(
                        HarshQueryMix.mix(100, Profile.DEFAULT, PLACES, 400_000).toArray(Query[]::new));
        MIX.forEach(query -> Plan.compileStanding(Schema.CDN, query.sql()));
    }

    @Test
    void aRuleOverAllDomainsHasDozensWithinATenthOfItsThreshold() {
        Query rule = HarshQueryMix.mix(4_000, Profile.DEFAULT, PLACES, 5_000).stream()
                .filter(query -> query.windowSeconds() == 60 && query.name().startsWith("rule"))
                .filter(query -> !query.sql().contains("WHERE"))
                .findFirst()
                .orElseThrow();
        long threshold = Long.parseLong(rule.sql().replaceFirst("(?s).*> ", ""));
        var traffic = new Traffic(Profile.DEFAULT, "fra");
        Map<String, Long> counts = Stream.generate(
                        () -> new String(traffic.next(0).domain(), StandardCharsets.UTF_8))
                .limit(60 * 5_000)
                .collect(Collectors.groupingBy(domain -> domain, Collectors.counting()));

        assertThat(counts.values().stream().filter(count -> Math.abs(count - threshold) < threshold / 10.0))
                .hasSizeGreaterThan(20);
    }

    private static double shareOf(Predicate<Query> test) {
        return (double) MIX.stream().filter(test).count() / MIX.size();
    }
}
