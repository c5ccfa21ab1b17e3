package skycube.app.hub;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.app.answers.Answers;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.SiteShares;
import skycube.outer.OneTimeSqlRunner.TypedAnswer;
import skycube.outer.cut.SiteScope;
import skycube.wire.ClusterLayout;
import skycube.wire.FleetSite;

/** The site "slow" has a tenth of all records, and nine tenths of Europe's. It has answered, but has not sealed the span. */
class PostgresCoverageTest {
    private static final SiteLocation LARGE = new SiteLocation("large", "asia");
    private static final SiteLocation SLOW = new SiteLocation("slow", "europe");
    private static final SiteLocation SMALL = new SiteLocation("small", "europe");
    private static final SiteShares SHARES =
            new SiteShares(Map.of("slow", Map.of("large", 89L, "slow", 10L, "small", 1L)));

    @Test
    void aSiteThatIsCoveredButNotCompleteIsLacking() {
        PostgresCoverage coverage = coverageUnder(SiteScope.ALL);

        assertThat(coverage.shortfall().orElseThrow()).endsWith("of slow (not sealed yet)");
        assertThat(coverage.isTolerated(SHARES, 0)).isFalse();
        assertThat(coverage.isTolerated(SHARES, 0.2)).isTrue();
    }

    @Test
    void aToleranceGoesByTheSitesThatCanBeInTheRows() {
        assertThat(coverageUnder(without(LARGE)).isTolerated(SHARES, 0.2)).isFalse();
        assertThat(coverageUnder(without(LARGE).or(SiteScope.ALL)).isTolerated(SHARES, 0.2))
                .isFalse();
        assertThat(coverageUnder(SiteScope.UNKNOWN).isTolerated(SHARES, 0.2)).isFalse();
        assertThat(coverageUnder(without(SLOW, SMALL)).shortfall()).isEmpty();
    }

    private static SiteScope without(SiteLocation... places) {
        return new SiteScope(List.of(Set.of(places)), true, Map.of(), Set.of());
    }

    private static PostgresCoverage coverageUnder(SiteScope scope) {
        var answer = new Answer(
                new Span(0, 5_000),
                "r",
                false,
                true,
                Stream.of(LARGE, SLOW, SMALL)
                        .map(place -> new Answer.Coverage(place.site(), 1, !place.equals(SLOW), 0, Set.of()))
                        .toList(),
                List.of(),
                List.of(),
                List.of("n"),
                Answers.listing(),
                null,
                List.of(),
                List.of());
        return new PostgresCoverage(
                new TypedAnswer(answer, List.of(), List.of(answer), List.of()),
                scope,
                Stream.of(LARGE, SLOW, SMALL)
                        .map(place -> FleetSite.of(new ClusterLayout.Site(place, "east", 0, Long.MAX_VALUE)))
                        .toList());
    }
}
