package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import skycube.site.SiteLog.Health;
import skycube.site.SiteLog.Outcome;
import skycube.site.SiteLog.Receipt;
import skycube.site.SiteLog.Refusal;
import skycube.site.SiteLog.Role;
import skycube.site.SiteLog.Trouble;

/** The leader dies at time 0. Its followers notice that after a second. */
class LeaderChangeRetrierTest {
    private static final Outcome RECEIPT = new Receipt(7, 1, 0, 0, List.of(), 0);

    private long millis;
    private boolean isNamed = true;
    private long electedAt = 2_000;
    private final LeaderChangeRetrier wait = new LeaderChangeRetrier(() -> millis, next -> {
        millis += 100;
        next.run();
    });

    @Test
    void aBatchGetsItsReceiptFromTheNextLeader() {
        assertThat(submit(this::outcomeNow)).isEqualTo(RECEIPT);
        assertThat(millis).isEqualTo(electedAt + 100);
    }

    @Test
    void aBatchIsRefusedInTimeIfNoLeaderIsElected() {
        electedAt = Long.MAX_VALUE;

        assertThat(submit(this::outcomeNow)).isEqualTo(LeaderChangeRetrier.NO_LEADER);
        assertThat(millis).isEqualTo(LeaderChangeRetrier.LIMIT_MILLIS);
    }

    @Test
    void anUnnamedBatchIsSentAgainOnlyIfItIsSurelyUnsaved() {
        isNamed = false;
        assertThat(submit(this::outcomeNow)).isEqualTo(BatchAdmissionControl.UNCONFIRMED);

        millis = 1_000;
        assertThat(submit(this::outcomeNow)).isEqualTo(RECEIPT);
    }

    @Test
    void anyOtherRefusalComesAtOnce() {
        var overloaded = new Refusal(Trouble.OVERLOADED, "busy");

        assertThat(submit(() -> overloaded)).isEqualTo(overloaded);
        assertThat(millis).isZero();
    }

    @Test
    void aNewRequestWaitsOnlyDuringTheElection() {
        var _ = wait.awaitLeader(this::health);
        assertThat(millis).isZero();

        millis = 1_000;
        var _ = wait.awaitLeader(this::health);
        assertThat(millis).isEqualTo(electedAt);
    }

    private Outcome submit(Supplier<Outcome> log) {
        return wait.submitUntilLed(() -> CompletableFuture.completedFuture(log.get()), isNamed)
                .join();
    }

    private Outcome outcomeNow() {
        if (health().isElecting()) {
            return LeaderChangeRetrier.NO_LEADER;
        }
        return millis < electedAt
                ? BatchAdmissionControl.UNCONFIRMED
                : millis == electedAt ? Replica.NO_EPOCH : RECEIPT;
    }

    private Health health() {
        return new Health(Role.FOLLOWER, "", millis >= 1_000 && millis < electedAt);
    }
}
