package skycube.wire;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skycube.cube.SiteLocation;

class WitnessCommitteesTest {
    @ParameterizedTest(name = "{0} sites in {1} regions")
    @CsvSource({"6, 3", "60, 5", "60, 30", "300, 7"})
    void everyVoterWitnessesSixLogs(int count, int regions) {
        List<FleetSite> sites = sites(count, regions);
        var committees = new WitnessCommittees(sites);

        assertThat(sites.stream()
                        .flatMap(site -> committees.of(site).stream().distinct())
                        .collect(groupingBy(name -> name, counting())))
                .hasSize(count)
                .allSatisfy((_, logs) -> assertThat(logs).isEqualTo(6));
    }

    @Test
    void aLargeRegionNeedsNoWitnessElsewhere() {
        List<FleetSite> sites = sites(14, 2);

        assertThat(new WitnessCommittees(sites).of(sites.get(4))).containsExactly("s4", "s6", "s8", "s0", "s10", "s12");
    }

    @Test
    void aRetiredSiteHasWitnessesButOneVoterIsTooFew() {
        List<FleetSite> sites = sites(4, 1);

        assertThat(new WitnessCommittees(sites.subList(0, 3)).of(sites.get(3))).containsExactly("s0", "s1", "s2");
        assertThat(new WitnessCommittees(sites.subList(0, 2)).of(sites.get(0))).containsExactly("s0", "s1");
        assertThat(new WitnessCommittees(sites.subList(0, 1)).of(sites.get(0))).isEmpty();
    }

    private static List<FleetSite> sites(int count, int regions) {
        return IntStream.range(0, count)
                .mapToObj(i ->
                        FleetSite.of(new ClusterLayout.Site(new SiteLocation("s" + i, "r" + i % regions), "east")))
                .toList();
    }
}
