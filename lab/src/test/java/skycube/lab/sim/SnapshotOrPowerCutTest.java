package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import skycube.cube.BatchBuilder;
import skycube.cube.Schema;
import skycube.hub.Answer;
import skycube.hub.Hub;
import skycube.lab.sim.world.Disk;
import skycube.lab.sim.world.Seams;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.SimulatedLog;
import skycube.lab.sim.world.SimulatedNode;
import skycube.lab.sim.world.SimulatedSite;
import skycube.lab.sim.world.Timeline;
import skycube.lab.sim.world.World;

/**
 * Shows the case that no hub can get right. West stops at 20 s and east at 45 s. In one past, s1 loses power at 22 s. In
 * the other, its disks are snapshotted at 22 s, it runs until 45 s, and the snapshots are put back. Then the sites and west
 * start, and east stays away. After the power cut west owes a final within 20 minutes. After the restore any final that
 * it can make differs from east's.
 */
class SnapshotOrPowerCutTest {
    private static final long WINDOW = at(30);

    /** What is left when every machine is off, and what east last showed. */
    private record Past(Disk westsDisk, List<SimulatedLog> logs, Answer atEast) {}

    private record Present(List<String> sentToWest, Answer atWest) {}

    @Test
    void westGetsTheSameBytesWhetherAFinalIsOwedOrForbidden() {
        Past powerCut = past(false);
        Past restore = past(true);

        Present afterPowerCut = present(powerCut);
        Present afterRestore = present(restore);

        assertThat(contents(restore.westsDisk)).isEqualTo(contents(powerCut.westsDisk));
        assertThat(afterRestore.sentToWest).isNotEmpty().isEqualTo(afterPowerCut.sentToWest);
        assertThat(powerCut.atEast.isFinal()).isFalse();
        assertThat(afterPowerCut.atWest.isFinal()).as("the final that is owed").isTrue();
        assertThat(restore.atEast.isFinal()).isTrue();
        assertThat(afterRestore.atWest.rows().page(0, 1))
                .as("all that west can know")
                .isNotEqualTo(restore.atEast.rows().page(0, 1));
    }

    private static Past past(boolean isRestored) {
        World world = newWorld();
        SimulatedHub east = world.hubs().getFirst();
        SimulatedHub west = world.hubs().getLast();
        SimulatedSite site = world.sites().get(1);
        runUntil(world, 15);
        String sql = "SELECT count(*) AS n FROM requests WHERE site = 's1'";
        var request = new Hub.Request("n", sql, 5_000, 5_000, 5_000, false, OptionalLong.empty(), "test");
        var _ = east.serving().orElseThrow().register(request, east.machine().now());
        runUntil(world, 20);
        west.kill();
        Disk westsDisk = west.copyOfDisk();
        runUntil(world, 22);
        List<SimulatedLog> logs =
                world.sites().stream().map(each -> each.log().copy()).toList();
        world.sites().stream()
                .filter(each -> each != site || !isRestored)
                .forEach(each -> each.nodes().forEach(SimulatedNode::kill));
        runUntil(world, 31);
        var batch = new BatchBuilder(Schema.CDN);
        batch.add(at(31), "example.org", "/", 200L, 1L, 1L);
        assertThat(site.save(null, batch.build()).isPresent()).isEqualTo(isRestored);
        runUntil(world, 44);
        return new Past(westsDisk, logs, answer(world, east));
    }

    /** A new world draws the same delays after either past, so only what the disks hold could make a difference. */
    private static Present present(Past past) {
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
            world.sites().get(i).replaceLog(past.logs.get(i));
            world.sites().get(i).nodes().forEach(SimulatedNode::start);
        }
        west.replaceDisk(past.westsDisk.afterCrash(new SplittableRandom(1)));
        west.start();
        runUntil(world, 50 + 20 * 60);
        return new Present(sentToWest, answer(world, west));
    }

    private static World newWorld() {
        return new World(
                Scenario.calm(new Load(0, 3, 0, false, 45)).layout(),
                64 << 20,
                new SplittableRandom(1),
                Seams.UNTOUCHED);
    }

    private static List<String> contents(Disk disk) {
        var entries = new ArrayList<String>();
        HexFormat hex = HexFormat.of();
        disk.scan(new byte[0], (key, value) -> entries.add(hex.formatHex(key) + " " + hex.formatHex(value)));
        return entries;
    }

    private static Answer answer(World world, SimulatedHub hub) {
        CompletableFuture<Hub.Lookup> reply = hub.serving()
                .orElseThrow()
                .answer("n", WINDOW, null, hub.machine().now());
        world.timeline().runFor(1_000);
        return ((Hub.Found) reply.getNow(null)).answer();
    }

    private static void runUntil(World world, int second) {
        world.timeline().runFor(at(second) - world.timeline().now());
    }

    private static long at(int second) {
        return Timeline.EPOCH + 1_000L * second;
    }
}
