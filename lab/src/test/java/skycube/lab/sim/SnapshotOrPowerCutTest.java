package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import skycube.cube.BatchBuilder;
import skycube.cube.Schema;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.SimulatedLog;
import skycube.lab.sim.world.SimulatedNode;
import skycube.lab.sim.world.SimulatedSite;
import skycube.lab.sim.world.TestHooks;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.lab.sim.world.World;
import skycube.testing.Slow;

/**
 * Shows why finals wait after a power cut. West stops at 20 s and east at 45 s. In one past, both sites lose power at 22 s. In
 * the other, their disks are snapshotted at 22 s, they run until 45 s, and the snapshots are put back. Then the sites and west
 * start, and east stays away. After the restore any final that west can make differs from east's, and it cannot
 * tell that from the power cut.
 */
class SnapshotOrPowerCutTest {
    private static final long WINDOW = at(30);

    /** What is left when every machine is off, and what east last showed. */
    private record Past(SimulatedHubStore westsDisk, List<SimulatedLog> logs, Answer atEast) {}

    private record Present(List<String> sentToWest, AnswerReply old, Answer live) {}

    @Test
    @Slow
    void westGetsTheSameBytesAfterEitherAndKeepsOnlyItsLiveAnswersGoing() {
        Past powerCut = past(false);
        Past restore = past(true);

        Present afterPowerCut = present(powerCut, SimulatedLog::onCopiedFolders);
        Present afterRestore = present(restore, SimulatedLog::onCopiedFolders);

        assertThat(contents(restore.westsDisk)).isEqualTo(contents(powerCut.westsDisk));
        assertThat(afterRestore.sentToWest).isNotEmpty().isEqualTo(afterPowerCut.sentToWest);
        assertThat(powerCut.atEast.isFinal()).isFalse();
        assertThat(restore.atEast.isFinal()).isTrue();
        for (Present present : List.of(afterPowerCut, afterRestore)) {
            assertThat(present.old).as("the window that east may have final").isInstanceOf(AnswerReply.NotYet.class);
            assertThat(present.live.isFinal()).isFalse();
            assertThat(present.live.sites()).singleElement().matches(Answer.Coverage::complete);
        }
    }

    /** Finals must go on at one hub after processes were merely stopped, so they go on after such snapshots too. */
    @Test
    @Slow
    void snapshotsThatIncludeMemoryGiveWestTheSameBytesAsAStopOfTheProcesses() {
        Present afterStop = present(past(false), UnaryOperator.identity());
        Present afterRestore = present(past(true), UnaryOperator.identity());

        assertThat(afterRestore.sentToWest).isNotEmpty().isEqualTo(afterStop.sentToWest);
        assertThat(afterStop.live.isFinal()).isTrue();
    }

    private static Past past(boolean isRestored) {
        World world = newWorld();
        SimulatedHub east = world.hubs().getFirst();
        SimulatedHub west = world.hubs().getLast();
        SimulatedSite site = world.sites().get(1);
        runUntil(world, 15);
        String sql = "SELECT count(*) AS n FROM requests WHERE site = 's1'";
        var request = new QueryRequest("n", sql, 5_000, 5_000, 5_000, false, OptionalLong.empty(), "test");
        var _ = east.serving().orElseThrow().register(request, east.machine().now());
        runUntil(world, 20);
        west.kill();
        SimulatedHubStore westsDisk = west.copyOfDisk();
        runUntil(world, 22);
        List<SimulatedLog> logs =
                world.sites().stream().map(each -> each.log().copy()).toList();
        if (!isRestored) {
            world.sites().forEach(each -> each.nodes().forEach(SimulatedNode::kill));
        }
        runUntil(world, 31);
        var batch = new BatchBuilder(Schema.CDN);
        batch.add(at(31), "example.org", "/", 200L, 1L, 1L);
        assertThat(site.save(null, batch.build()).isPresent()).isEqualTo(isRestored);
        runUntil(world, 44);
        return new Past(westsDisk, logs, ((AnswerReply.Found) read(world, east, WINDOW)).answer());
    }

    /** A new world draws the same delays after either past, so only what the disks hold could make a difference. */
    private static Present present(Past past, UnaryOperator<SimulatedLog> start) {
        World world = newWorld();
        SimulatedHub west = world.hubs().getLast();
        runUntil(world, 5);
        world.hubs().forEach(SimulatedHub::kill);
        world.sites().forEach(site -> site.nodes().forEach(SimulatedNode::kill));
        runUntil(world, 50);
        var sentToWest = new ArrayList<String>();
        world.network().addTap((from, to, message, now) -> {
            if (to.equals(west.name())) {
                sentToWest.add(now + " " + from + " " + HexFormat.of().formatHex(message));
            }
        });
        for (int i = 0; i < past.logs.size(); i++) {
            world.sites().get(i).replaceLog(start.apply(past.logs.get(i)));
            world.sites().get(i).nodes().forEach(SimulatedNode::start);
        }
        west.replaceDisk(past.westsDisk.afterCrash(new SplittableRandom(1)));
        west.start();
        runUntil(world, 50 + 20 * 60);
        return new Present(
                sentToWest, read(world, west, WINDOW), ((AnswerReply.Found) read(world, west, at(20 * 60))).answer());
    }

    private static World newWorld() {
        return new World(
                new Scenario(0, 2, new TrafficSettings(0, 3, 0, false, 45), 64 << 20, List.of(), List.of(), List.of())
                        .layout(),
                64 << 20,
                new SplittableRandom(1),
                TestHooks.UNTOUCHED);
    }

    private static List<String> contents(SimulatedHubStore disk) {
        var entries = new ArrayList<String>();
        HexFormat hex = HexFormat.of();
        disk.scan(new byte[0], (key, value) -> entries.add(hex.formatHex(key) + " " + hex.formatHex(value)));
        return entries;
    }

    private static AnswerReply read(World world, SimulatedHub hub, long start) {
        CompletableFuture<AnswerReply> reply = hub.serving()
                .orElseThrow()
                .answer("n", start, null, hub.machine().now());
        for (int second = 0; second < 10 && !reply.isDone(); second++) {
            world.timeline().runFor(1_000);
        }
        return reply.getNow(null);
    }

    private static void runUntil(World world, int second) {
        world.timeline().runFor(at(second) - world.timeline().now());
    }

    private static long at(int second) {
        return VirtualTimeScheduler.EPOCH + 1_000L * second;
    }
}
