package skycube.lab.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.COUNT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import skycube.cube.ByteWriter;
import skycube.cube.Now;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.HubDependencies;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.TestHooks;
import skycube.wire.Connection;
import skycube.wire.Endpoint;
import skycube.wire.MessageCodec;
import skycube.wire.PeerMessage;

/** A final that reaches an emptied hub from the other one is served, whatever the emptied hub had made of its lack. */
@Execution(CONCURRENT)
class LateCopiesTest implements TestHooks {
    private boolean isEndOfCatalogDelayed;
    private Runnable afterEastsSync = () -> {};
    private @Nullable SimulatedHubStore eastAfterCrash;
    private final TwoHubs hubs = new TwoHubs(this);

    @Test
    void aWindowThatWasGivenUpStaysFinalThroughACrashJustAfterItsCopy() {
        SimulatedHubStore withFinal = emptyBothHubsAfterAWriteOff();
        hubs.run(30);
        assertThat(hubs.read(EAST, "all", 30)).isInstanceOf(AnswerReply.Expired.class);
        hubs.restartOn(WEST, withFinal);

        crashEastOnceItHasSyncedTheFinal();
        hubs.run(30);

        assertThat(hubs.isFinal(EAST, "all", 30)).isTrue();
    }

    @Test
    void aStreamIsShownAFinalThatWasCopiedWhileItHadToBeWithheld() {
        hubs.runUntil(50);
        var since = new QueryRequest("old", COUNT, 5_000, 5_000, 5_000, false, OptionalLong.of(at(30)), "test");
        hubs.call(EAST, (hub, now) -> hub.register(since, now));
        hubs.run(20);
        hubs.cut(WEST, "east", "s2");
        hubs.reboot(EAST);
        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.stopSite(2);
        hubs.run(20);
        List<Answer> stream = hubs.follow(WEST, "old", OptionalLong.of(at(30)));
        hubs.run(5);

        isEndOfCatalogDelayed = true;
        hubs.join("east", "west");
        hubs.run(20);
        assertThat(hubs.read(WEST, "old", 30)).asString().contains("older than the query");
        isEndOfCatalogDelayed = false;
        hubs.run(5);

        assertThat(stream)
                .filteredOn(answer -> answer.isFinal() && answer.window().start() == at(30))
                .hasSize(1);
    }

    /** Returns the disk that west had, with a final that cannot be made again. */
    private SimulatedHubStore emptyBothHubsAfterAWriteOff() {
        hubs.put(EAST, "all", COUNT);
        hubs.runUntil(35);
        hubs.runWhile(() -> !hubs.isFinal(EAST, "all", 30));
        hubs.stopSite(1);
        hubs.runUntil(70);
        hubs.call(EAST, (hub, now) -> hub.writeOff("s1", at(30), now));
        SimulatedHubStore withFinal = hubs.machine(WEST).copyOfDisk();
        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.restartOn(EAST, new SimulatedHubStore());
        return withFinal;
    }

    /** East loses all that it writes after the sync that stores part 0, the heading, of the final from second 30. */
    private void crashEastOnceItHasSyncedTheFinal() {
        String inKey = HexFormat.of()
                .formatHex(new ByteWriter().fixed(at(30)).fixed(at(35)).fixed(0).toArray());
        afterEastsSync = () -> {
            SimulatedHubStore disk = hubs.machine(EAST).disk();
            disk.scan(StoreTable.FINALS.prefix(), (key, _) -> {
                if (eastAfterCrash == null && HexFormat.of().formatHex(key).contains(inKey)) {
                    eastAfterCrash = hubs.machine(EAST).copyOfDisk();
                }
            });
        };
        hubs.runWhile(() -> eastAfterCrash == null);
        requireNonNull(eastAfterCrash).markCurrent();
        hubs.restartOn(EAST, eastAfterCrash);
    }

    @Override
    public HubDependencies hub(HubDependencies parts) {
        Store watched = Tampering.around(Store.class, parts.store(), "sync", (_, sync) -> {
            Object nothing = sync.get();
            afterEastsSync.run();
            return nothing;
        });
        return parts.name().equals("east") ? Tampering.replace(parts, Store.class, watched) : parts;
    }

    @Override
    public Endpoint endpoint(Endpoint real) {
        var delayed = new ArrayList<Consumer<Now>>();
        return Tampering.around(Endpoint.class, real, "onMessage", (arguments, deliver) -> {
            byte[] message = (byte[]) arguments[1];
            if (!isEndOfCatalogDelayed) {
                delayed.forEach(delivery -> delivery.accept((Now) arguments[2]));
                delayed.clear();
            } else if (MessageCodec.decode(message) instanceof PeerMessage.LogsHeard) {
                return delayed.add(now -> real.onMessage((Connection) arguments[0], message, now));
            }
            return deliver.get();
        });
    }
}
