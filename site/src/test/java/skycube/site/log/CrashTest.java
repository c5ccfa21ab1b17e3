package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import skycube.testing.UsesProcesses;

/** Real processes are killed, paused and cut off, while their disks stay as they were. */
@Execution(ExecutionMode.CONCURRENT)
@UsesProcesses(nodes = 9)
class CrashTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void killingTheLeaderAndThenAllThreeLosesNothingAndMakesNothingLate() throws Exception {
        try (var site = new TestSite(folder)) {
            site.startLoad();
            NodeProcess leader = site.leader();
            leader.kill();
            site.awaitReceipts(30);
            leader.start();
            site.awaitAllServing();

            for (NodeProcess node : site.nodes) {
                node.powerOff();
            }
            Thread.sleep(5_000);
            long restartedAt = System.currentTimeMillis();
            site.startAll();
            site.awaitAllServing();
            site.await("sealing to resume", () -> Long.parseLong(leader.ask("sealed")) > restartedAt);

            site.assertEveryNodeHasEveryReceiptOnce();
            assertThat(site.lateRecords()).isZero();
        }
    }

    /** By default Ratis closes itself after a pause of 60 s. */
    @Test
    void aLeaderThatWasPausedForOverAMinuteGivesWayAndLaterFollows() throws Exception {
        try (var site = new TestSite(folder)) {
            site.startLoad();
            NodeProcess paused = site.leader();
            paused.signal("STOP");
            site.awaitReceipts(30);
            site.stopLoad();
            Thread.sleep(63_000);
            paused.signal("CONT");

            site.awaitHealth(paused, "FOLLOWER");
            site.assertEveryNodeHasEveryReceiptOnce();
            assertThat(site.lateRecords()).isZero();
        }
    }

    @Test
    void aLeaderThatIsCutOffGivesNoReceipts() throws Exception {
        try (var site = new TestSite(folder)) {
            site.startLoad();
            NodeProcess deposed = site.leader();
            site.isolate(deposed);

            assertThat(site.offer(deposed, 10, 40)).startsWith("UNAVAILABLE");
            site.awaitReceipts(30);
            site.awaitHealth(deposed, "cannot reach");
            site.heal();

            site.assertEveryNodeHasEveryReceiptOnce();
            assertThat(site.lateRecords()).isZero();
        }
    }

    @Test
    void theSiteGoesOnWhileItsLeaderCannotCallOutOrCannotBeCalled() throws Exception {
        try (var site = new TestSite(folder)) {
            site.startLoad();
            NodeProcess mute = site.leader();
            site.others(mute).forEach(other -> site.cut(mute, other));
            site.await("another leader", () -> site.leader() != mute);
            site.awaitReceipts(15);
            site.heal();
            site.awaitAllServing();

            NodeProcess deaf = site.leader();
            site.others(deaf).forEach(other -> site.cut(other, deaf));
            site.awaitReceipts(10);
            site.heal();

            site.assertEveryNodeHasEveryReceiptOnce();
            assertThat(site.lateRecords()).isZero();
        }
    }

    @Test
    void aFollowerThatHearsItsLeaderButCannotCallItDoesNotServe() throws Exception {
        try (var site = new TestSite(folder)) {
            NodeProcess mute = site.others(site.leader()).getFirst();

            site.others(mute).forEach(other -> site.cut(mute, other));
            site.awaitHealth(mute, "cannot reach");

            site.heal();
            site.awaitAllServing();
        }
    }

    @Test
    void aProcessRestartsWithoutTheThirdNodeButAMachineWaitsForIt() throws Exception {
        try (var site = new TestSite(folder)) {
            NodeProcess restarted = site.leader();
            NodeProcess away = site.others(restarted).getFirst();
            away.kill();
            site.save(5);

            restarted.kill();
            restarted.start();
            site.awaitHealth(restarted, "ER ");
            site.save(5);

            restarted.powerOff();
            restarted.start();
            site.awaitHealth(restarted, "waiting to hear from n" + away.number + " (");
            away.start();
            site.assertEveryNodeHasEveryReceiptOnce();
        }
    }

    @Test
    void aLeaderWhoseClockIsMinutesAheadSealsNothingEarly() throws Exception {
        try (var site = new TestSite(folder)) {
            NodeProcess leader = site.leader();
            long sealed = Long.parseLong(leader.ask("sealed"));
            leader.ask("skew 300000");

            site.await("two more seals", () -> Long.parseLong(leader.ask("sealed")) >= sealed + 10_000);
            assertThat(Long.parseLong(leader.ask("sealed"))).isLessThan(System.currentTimeMillis());
        }
    }
}
