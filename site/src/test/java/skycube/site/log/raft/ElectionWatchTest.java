package skycube.site.log.raft;

import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import org.junit.jupiter.api.Test;

class ElectionWatchTest {
    @Test
    void aVoteOfOneTermDoesNotMakeTheLeaderOfTheNext() {
        var elections = new ElectionWatch();
        elections.onVoteGranted(4);
        elections.onVoteGranted(3);

        elections.requireWon(4);
        assertThatIllegalStateException().isThrownBy(() -> elections.requireWon(5));
    }
}
