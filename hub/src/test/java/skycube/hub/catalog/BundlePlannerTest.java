package skycube.hub.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.cube.Schema;
import skycube.cube.WindowSeries;
import skycube.hub.catalog.BundlePlanner.Candidate;
import skycube.hub.model.BundleIndex;
import skycube.sql.BundleMember;
import skycube.sql.Plan;
import skycube.wire.Bundle;
import skycube.wire.QueryDefinition;

class BundlePlannerTest {
    private static final long MINUTE = 60_000;

    private final List<Candidate> queries = new ArrayList<>();
    private BundleIndex index = BundleIndex.EMPTY;
    private long time = 1_800_000_000_000L;
    private int customers;

    @Test
    void membersAreKeptWithThoseOfTheirRefreshAndWindows() {
        add(300, MINUTE, 5_000);
        add(20, MINUTE, 1_000);
        add(10, 10_000, 5_000);
        add(BundlePlanner.LEAST_MEMBERS - 1, MINUTE, 10_000);

        assertThat(planAfter(5_000)).isEmpty();
        assertThat(planAfter(5_000))
                .extracting(one -> "%d %s %d".formatted(one.members().size(), one.lengths(), one.refreshMillis()))
                .containsExactlyInAnyOrder("256 [60000] 5000", "44 [60000] 5000", "20 [60000] 1000", "10 [10000] 5000");
        assertThat(planAfter(MINUTE)).isEmpty();
    }

    @Test
    void queriesThatComeAndGoWithinSecondsChangeNoBundle() {
        add(100, MINUTE, 5_000);
        assertThat(planAfter(MINUTE)).hasSize(1);

        for (int round = 0; round < 50; round++) {
            add(25, MINUTE, 5_000);
            queries.add(candidate(round, MINUTE, 1_000));
            assertThat(planAfter(5_000)).isEmpty();
            queries.removeIf(one -> time - one.query().createdAt() == 20_000);
        }
    }

    @Test
    void aMemberThatGainsAFasterQueryLeavesTheOthersAtTheirPace() {
        add(100, MINUTE, 5_000);
        assertThat(planAfter(MINUTE)).hasSize(1);
        queries.add(candidate(7, MINUTE, 1_000));

        assertThat(planAfter(MINUTE)).extracting(Bundle::members).containsExactly(List.of(List.of("c7")));
        assertThat(planAfter(MINUTE)).isEmpty();
    }

    /** No bundle is deleted here, as while a site is away. */
    @Test
    void aMemberWhoseCompanyKeepsChangingIsInFewBundles() {
        add(1, MINUTE, 5_000);
        for (int round = 0; round < 50; round++) {
            queries.subList(1, queries.size()).clear();
            add(10, MINUTE, 5_000);
            assertThat(planAfter(MINUTE)).isNotEmpty();
        }

        assertThat(index.entriesOf("east", queries.getFirst().member())).hasSize(BundlePlanner.MAX_BUNDLES_OF_MEMBER);
    }

    private void add(int count, long length, long refreshMillis) {
        for (int added = 0; added < count; added++) {
            queries.add(candidate(customers++, length, refreshMillis));
        }
    }

    private Candidate candidate(int customer, long length, long refreshMillis) {
        String sql = "SELECT count(*) AS n FROM requests WHERE domain = 'c%d'".formatted(customer);
        return new Candidate(
                BundleMember.of(Plan.compile(Schema.CDN, sql).view()).orElseThrow(),
                new QueryDefinition(
                        customer,
                        "q",
                        sql,
                        new WindowSeries(length, length, 0),
                        refreshMillis,
                        false,
                        "",
                        time,
                        false));
    }

    private List<Bundle> planAfter(long millis) {
        time += millis;
        List<Bundle> bundles = new BundlePlanner("east", index, queries, time).plan(time + 15_000);
        for (Bundle bundle : bundles) {
            index = index.after(
                    List.of(), List.of(QueryDefinition.of(bundle, index.all().size(), time)));
        }
        return bundles;
    }
}
