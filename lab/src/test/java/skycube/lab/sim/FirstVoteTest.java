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
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.ByteWriter;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.HubDependencies;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.lab.sim.world.TestHooks;
import skycube.wire.Endpoint;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;
import skycube.wire.VoteRequest;

/** Both hubs start with a fleet as an earlier release stored it, without voters or claims. */
@Execution(CONCURRENT)
class FirstVoteTest {
    private final LostMotions motions = new LostMotions();

    @Test
    void theSitesVoteOnItAndAllThatHasEndedCountsAsClaimed() {
        var hubs = new TwoHubs(earlierRelease(fleet -> fleet, List.of()));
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

    @ParameterizedTest(name = "the hubs had noted that their disks lack finals: {0}")
    @ValueSource(booleans = {false, true})
    void aWindowThatItsWriteOffHadLeftOpenIsLostOnlyIfThatReleaseSuspectedAFinal(boolean isSuspected) {
        var note = new Store.Put(
                StoreTable.FORGOTTEN_FINALS.prefix(),
                new ByteWriter().signed(at(60)).toArray());
        var writeOff = new FleetSite.WriteOff(at(20), at(60));
        motions.lose(VoteRequest.Fence.class);
        var hubs = new TwoHubs(earlierRelease(
                fleet -> fleet.with(fleet.site("s1").orElseThrow().with(writeOff)),
                isSuspected ? List.of(note) : List.of()));
        hubs.put(EAST, "all", COUNT);
        hubs.runUntil(70);
        for (int hub : List.of(EAST, WEST)) {
            hubs.restartOn(hub, hubs.machine(hub).copyOfDisk());
        }
        motions.loseNone();
        hubs.runUntil(150);

        AnswerReply found = hubs.read(WEST, "all", 40);
        assertThat(found instanceof AnswerReply.Found(var answer) && answer.isFinal())
                .isEqualTo(!isSuspected);
        assertThat(found instanceof AnswerReply.Expired).isEqualTo(isSuspected);
    }

    private TestHooks earlierRelease(UnaryOperator<Fleet> edit, List<Store.Change> notes) {
        Set<String> started = new HashSet<>();
        return new TestHooks() {
            @Override
            public HubDependencies hub(HubDependencies parts) {
                if (started.add(parts.name())) {
                    Fleet file = edit.apply(parts.draft());
                    var out = new ByteWriter();
                    new Fleet(
                                    4,
                                    at(-3_600),
                                    file.schema(),
                                    file.hubs(),
                                    file.sites(),
                                    file.finalsMillis(),
                                    file.history())
                            .write(out);
                    parts.store().write(List.of(new Store.Put(StoreTable.FLEET.prefix(), out.toArray())));
                    parts.store().write(notes);
                }
                return parts;
            }

            @Override
            public Endpoint endpoint(Endpoint real) {
                return motions.endpoint(real);
            }
        };
    }
}
