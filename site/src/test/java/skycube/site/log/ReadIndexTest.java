package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import skycube.site.log.ReadIndex.Report;

class ReadIndexTest {
    private static final CompletableFuture<Report> DOWN = CompletableFuture.failedFuture(new IOException("down"));

    @Test
    void aLeaderAndOneFollowerNeedNotWaitForTheThirdNode() {
        assertThat(ReadIndex.from(List.of(follower(3, 7), new CompletableFuture<>(), leader(3, 9))))
                .isCompletedWithValue(OptionalLong.of(9));
    }

    @Test
    void followersWithoutALeaderProveNothing() {
        assertThat(ReadIndex.from(List.of(follower(3, 7), follower(3, 7), DOWN)))
                .isCompletedWithValue(OptionalLong.empty());
    }

    @Test
    void aLeaderThatMayHaveBeenDeposedProvesNothing() {
        assertThat(ReadIndex.from(List.of(leader(3, 9), DOWN, DOWN))).isCompletedWithValue(OptionalLong.empty());
        assertThat(ReadIndex.from(List.of(leader(3, 9), follower(4, 9), DOWN)))
                .isCompletedWithValue(OptionalLong.empty());
    }

    @Test
    void ofTwoLeadersTheLaterIsBelieved() {
        assertThat(ReadIndex.from(List.of(leader(3, 9), leader(4, 12), DOWN)))
                .isCompletedWithValue(OptionalLong.of(12));
    }

    private static CompletableFuture<Report> leader(long term, long position) {
        return CompletableFuture.completedFuture(new Report(term, true, position));
    }

    private static CompletableFuture<Report> follower(long term, long position) {
        return CompletableFuture.completedFuture(new Report(term, false, position));
    }
}
