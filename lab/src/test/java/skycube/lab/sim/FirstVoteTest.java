package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.COUNT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import skycube.cube.ByteWriter;
import skycube.hub.model.HubParts;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.lab.sim.world.Seams;
import skycube.wire.Fleet;

/** Both hubs start with a fleet as an earlier release stored it, without voters or claims. */
@Execution(CONCURRENT)
class FirstVoteTest {
    private final Seams earlierRelease = new Seams() {
        private final Set<String> started = new HashSet<>();

        @Override
        public HubParts hub(HubParts parts) {
            if (started.add(parts.name())) {
                Fleet file = parts.draft();
                var out = new ByteWriter();
                new Fleet(4, at(-3_600), file.schema(), file.hubs(), file.sites(), file.finalsMillis(), file.history())
                        .write(out);
                parts.store().write(List.of(new Store.Put(StoreTable.FLEET.prefix(), out.toArray())));
            }
            return parts;
        }
    };

    @Test
    void theSitesVoteOnItAndAllThatHasEndedCountsAsClaimed() {
        var hubs = new TwoHubs(earlierRelease);
        hubs.put(EAST, "all", COUNT);
        hubs.runUntil(50);

        Fleet voted = hubs.hub(WEST).fleet();
        assertThat(voted.version()).isEqualTo(5);
        assertThat(voted.voting().orElseThrow().voters()).containsExactly("s0", "s1", "s2");
        assertThat(voted.claims().byClaimant().values())
                .as("the claims of each hub, and of the disks that they may have lost")
                .hasSize(3)
                .allMatch(frontier -> frontier.covers(voted.voters(), at(-5)));
        assertThat(hubs.answer(WEST, "all", 30).isFinal()).isTrue();
    }
}
