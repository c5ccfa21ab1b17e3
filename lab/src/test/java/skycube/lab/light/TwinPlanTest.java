package skycube.lab.light;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skycube.cube.SiteLocation;
import skycube.lab.client.Fault;

class TwinPlanTest {
    private static final List<TwinPlan.Site> SITES = IntStream.range(0, 300)
            .mapToObj(site -> new TwinPlan.Site(
                    new SiteLocation("s" + site, "r" + site % 5),
                    site % 4 == 0 ? 1_000 : 1,
                    site < 30 ? List.of(Fault.parse("sites:cut@10+60")) : List.of(),
                    100L * (site % 3)))
            .toList();

    @ParameterizedTest
    @CsvSource({"1, 20", "32, 32", "1000, 300"})
    void aTwinHasItsOriginalsRegionSizeAndFaultsAndNoLongerRoundTrip(int wanted, int originals) {
        List<List<TwinPlan.Site>> groups = TwinPlan.groups(SITES, wanted);

        assertThat(groups).hasSize(originals);
        assertThat(groups.stream().flatMap(List::stream)).containsExactlyInAnyOrderElementsOf(SITES);
        for (List<TwinPlan.Site> group : groups) {
            TwinPlan.Site original = group.getFirst();
            assertThat(group)
                    .allMatch(twin ->
                            twin.place().region().equals(original.place().region())
                                    && twin.size() == original.size()
                                    && twin.faults().equals(original.faults())
                                    && twin.roundTripMillis() <= original.roundTripMillis());
        }
    }
}
