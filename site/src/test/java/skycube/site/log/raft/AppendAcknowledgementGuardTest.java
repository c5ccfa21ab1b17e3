package skycube.site.log.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.site.log.TestKeys;

/** A real follower gets requests at the worst moments. Its pauses only give a wrong reply the time to appear. */
class AppendAcknowledgementGuardTest {
    private static final long PAUSE_MILLIS = 300;

    private static TestKeys keys;

    @TempDir
    Path folder;

    @BeforeAll
    static void makeKeys(@TempDir Path home) throws Exception {
        keys = TestKeys.load(TestKeys.make(home.resolve("keys.p12")));
    }

    @Test
    void aLongerRepeatOfAWaitingRequestIsConfirmedOnlyAsFarAsItIsWritten() throws Exception {
        try (var node = startWithOneEntry()) {
            stallOnEntryOne(node).send(2, 2);
            Thread.sleep(PAUSE_MILLIS);
            var repeat = node.feed().send(2, 3);
            Thread.sleep(PAUSE_MILLIS);
            node.disk.complete(null);

            assertThat(repeat.confirmed())
                    .isLessThanOrEqualTo(node.raft.mark().last().index());
        }
    }

    @Test
    void anEntryThatComesAgainIsNotConfirmedWhileItsFirstCopyIsBeingSynced() throws Exception {
        try (var node = startWithOneEntry()) {
            var first = stallOnEntryOne(node);
            var repeat = node.feed().send(1, 1);
            Thread.sleep(PAUSE_MILLIS);
            assertThat(repeat.hasConfirmed()).isFalse();

            node.disk.complete(null);
            assertThat(first.confirmed()).isEqualTo(1);
        }
    }

    @Test
    void anEntryWhoseWriteFailedIsNotConfirmedWhenItComesAgain() throws Exception {
        try (var node = startWithOneEntry()) {
            node.disk = CompletableFuture.failedFuture(new IOException());
            assertThat(node.feed().send(1, 1).confirmed()).isNegative();
            assertThat(node.failures).isNotEmpty();

            var repeat = node.feed().send(1, 1);
            Thread.sleep(PAUSE_MILLIS);
            assertThat(repeat.hasConfirmed()).isFalse();
        }
    }

    @Test
    void anEntryThatWaitsForTheDiskIsNotConfirmedAfterAVoteForALogWithoutIt() throws Exception {
        try (var node = startWithOneEntry()) {
            var feed = stallOnEntryOne(node).send(2, 2);
            Thread.sleep(PAUSE_MILLIS);
            var vote = node.askForVote(1);
            Thread.sleep(PAUSE_MILLIS);
            node.disk.complete(null);

            boolean isConfirmed = feed.confirmed() == 1 && feed.confirmed() == 2;
            assertThat(isConfirmed && vote.join()).isFalse();
        }
    }

    /** Ratis checks the term, and then waits for the node's own poll for votes to end before it appends. */
    @Test
    void aCandidateThatHearsItsOldLeaderDoesNotBothConfirmAnEntryAndVoteForALogWithoutIt() throws Exception {
        try (var node = startWithOneEntry()) {
            node.await("a candidacy", () -> node.raft.leader().isEmpty());
            Thread.sleep(PAUSE_MILLIS);
            var feed = node.feed().send(1, 1);
            node.await("the request to arrive", () -> node.raft.leader().isPresent());
            var vote = node.askForVote(0);

            assertThat(feed.confirmed() == 1 && vote.join()).isFalse();
        }
    }

    @Test
    void entriesOfATermThatRatisFailedToStoreOutliveARestart() throws Exception {
        Path obstacle = folder.resolve(RatisSettings.GROUP.getUuid() + "/current/raft-meta.tmp");
        try (var node = new LoneFollower(folder, keys)) {
            Files.createDirectory(obstacle);
            assertThat(node.feed().send(0, 2).confirmed()).isNegative();
            Files.deleteIfExists(obstacle);
            assertThat(node.feed().send(0, 2).confirmed()).isEqualTo(2);
        }
        try (var node = new LoneFollower(folder, keys)) {
            assertThat(node.raft.mark().last()).isEqualTo(new EntryId(1, 2));
        }
    }

    @Test
    void aNodeThatLacksRecordsTakesOnlyEntriesThatAreCommittedWithoutIt() throws Exception {
        try (var node = startWithOneEntry()) {
            node.hasAllRecords = false;
            var feed = node.feed();
            assertThat(feed.send(1, 4, 0).confirmed()).isNegative();
            assertThat(feed.send(1, 4, 2).confirmed()).isEqualTo(2);
            assertThat(node.raft.mark().last().index()).isEqualTo(2);

            node.hasAllRecords = true;
            assertThat(feed.send(3, 4, 2).confirmed()).isEqualTo(4);
        }
    }

    private LoneFollower startWithOneEntry() throws Exception {
        var node = new LoneFollower(folder, keys);
        assertThat(node.feed().send(0, 0).confirmed()).isZero();
        return node;
    }

    private static LoneFollower.Feed stallOnEntryOne(LoneFollower node) throws Exception {
        node.disk = new CompletableFuture<>();
        var feed = node.feed().send(1, 1);
        node.await("the flush to begin", () -> node.disk.getNumberOfDependents() > 0);
        return feed;
    }
}
