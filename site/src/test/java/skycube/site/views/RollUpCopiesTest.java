package skycube.site.views;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.site.views.Rig.START;
import static skycube.site.views.ThreeCubes.HOUR;
import static skycube.site.views.ThreeCubes.MINUTE;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.BatchBuilder;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.site.PaneCopySource;
import skycube.site.Retention;
import skycube.site.views.ThreeCubes.Node;
import skycube.testing.Slow;

class RollUpCopiesTest {
    private static final Span SECOND_MINUTE = new Span(START + MINUTE, START + 2 * MINUTE);

    private final ThreeCubes site = new ThreeCubes();
    private final Node leader = site.nodes.get(0);
    private final Node second = site.nodes.get(1);
    private final Node third = site.nodes.get(2);

    @Test
    void theLeaderMakesEachFileAndTheOthersCopyIt() {
        site.live(HOUR + 5 * MINUTE);

        assertThat(site.records.keptFrom()).isEqualTo(START + HOUR + 3 * MINUTE);
        assertThat(site.nodes).map(node -> node.cube.stats().scannedMillis()).containsExactly(64 * MINUTE, 0L, 0L);
        site.nodes.forEach(node -> site.assertAnswers(node, new Span(START - 9 * HOUR, START + HOUR + MINUTE)));
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    @Slow
    void itSurvivesAnyNumberOfLostDisksOneAtATime(int seed) throws IOException {
        var random = new SplittableRandom(seed);
        var backups = Stream.generate(MemoryPaneStore::new).limit(3).toList();
        for (int round = 0; round < 40; round++) {
            site.live(random.nextBoolean() ? 0 : random.nextInt(60) * 20_000L);
            int number = random.nextInt(3);
            Node node = site.nodes.get(number);
            node.isUp = false;
            site.live(random.nextBoolean() ? 0 : random.nextInt(10) * MINUTE);
            spoil(node, backups.get(number), random);
            node.start();
            site.runTasks();
            assertThat(node.cube.rollUpObstacle()).isEmpty();
        }

        assertThat(site.records.horizon().minutesFrom()).isGreaterThan(START);
        site.nodes.forEach(node -> node.isUp = false);
        for (Node node : site.nodes) {
            for (long hour = START; hour + HOUR <= site.sealedBefore; hour += HOUR) {
                site.assertAnswers(node, new Span(hour, hour + HOUR));
            }
            for (long at = site.records.horizon().minutesFrom(); at + MINUTE <= site.sealedBefore; at += MINUTE) {
                site.assertAnswers(node, new Span(at, at + MINUTE));
            }
        }
    }

    @ParameterizedTest(name = "the third node is up: {0}")
    @ValueSource(booleans = {true, false})
    void recordsThatWereGivenUpCostOnlyTheirOwnMinuteAndKeepNothingFromExpiring(boolean isThirdUp) {
        third.isUp = isThirdUp;
        site.lostAt = SECOND_MINUTE.start();
        site.live(2 * MINUTE);
        assertThat(site.failureOf(leader, SECOND_MINUTE)).isInstanceOf(ExpiredException.class);

        site.live(HOUR + 10 * MINUTE);

        assertThat(site.records.keptFrom()).isEqualTo(site.sealedBefore - 2 * MINUTE);
        assertThat(leader.isHealthy()).isTrue();
        site.assertAnswers(leader, new Span(SECOND_MINUTE.end(), START + HOUR + 5 * MINUTE));
        assertThat(site.failureOf(leader, new Span(START, START + HOUR))).isInstanceOf(ExpiredException.class);
    }

    @Test
    void recordsWaitUntilASecondNodeHasTheirRollUp() {
        third.isUp = false;
        second.startOn(new FullDisk());
        site.live(30 * MINUTE);
        assertThat(site.records.keptFrom()).isLessThanOrEqualTo(START);

        second.start();
        site.live(MINUTE);
        assertThat(site.records.keptFrom()).isEqualTo(START + 29 * MINUTE);
    }

    @Test
    void aLeaderThatCannotWriteDoesNotKeepRecordsFromExpiring() {
        leader.startOn(new FullDisk());
        site.live(30 * MINUTE);

        assertThat(site.records.keptFrom()).isGreaterThan(START + 15 * MINUTE);
        assertThat(leader.isHealthy()).isFalse();
        site.assertAnswers(second, SECOND_MINUTE);
    }

    @Test
    void anEmptiedNodeRefusesADamagedCopyAndWaitsForTheNodeWithASoundOne() throws IOException {
        site.live(10 * MINUTE);
        leader.flipBit(leader.fileOf(SECOND_MINUTE), 3);
        second.isUp = false;
        third.disk = new MemoryPaneStore();
        third.start();
        assertThat(third.isHealthy()).isFalse();
        site.live(5 * MINUTE);

        assertThat(third.cube.rollUpObstacle().orElseThrow()).contains("lacks 1 of its files");
        assertThat(site.failureOf(third, SECOND_MINUTE)).isInstanceOf(RollUpPendingException.class);
        assertThat(site.records.keptFrom()).isEqualTo(START + 13 * MINUTE);

        second.start();
        third.cube.retryRollUp();
        site.runTasks();
        assertThat(third.isHealthy()).isTrue();
        site.assertAnswers(third, SECOND_MINUTE);
    }

    @ParameterizedTest(name = "the third disk is lost: {0}")
    @ValueSource(booleans = {true, false})
    void copiesThatAreEachDamagedInAnotherPlaceMakeASoundOne(boolean isThirdLost) throws IOException {
        site.live(10 * MINUTE);
        byte[] sound = leader.read(leader.fileOf(SECOND_MINUTE));
        for (int offset = 0; offset < sound.length; offset += 7) {
            for (Node node : site.nodes) {
                node.flipBit(node.fileOf(SECOND_MINUTE), offset + 9 * site.nodes.indexOf(node));
            }
            if (isThirdLost) {
                third.disk.delete(third.fileOf(SECOND_MINUTE));
            }
            site.nodes.forEach(Node::start);

            site.nodes.forEach(node -> site.assertAnswers(node, SECOND_MINUTE));
            for (Node node : site.nodes) {
                assertThat(node.read(node.fileOf(SECOND_MINUTE)))
                        .as("damage from byte %d", offset)
                        .isEqualTo(sound);
            }
        }
    }

    @Test
    void aQuestionThatMeetsDamageGetsTheFileFromAnotherNode() throws IOException {
        site.live(10 * MINUTE);
        leader.flipBit(leader.fileOf(SECOND_MINUTE), 3);

        site.assertAnswers(leader, SECOND_MINUTE);
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aNodeThatCannotReadItsFilesTurnsQuestionsAwayAndKeepsOneCopyOfEach() throws IOException {
        site.live(10 * MINUTE);
        second.startOn(new UnreadableDisk(second.disk));
        for (int question = 0; question < 5; question++) {
            site.live(MINUTE);
            assertThat(site.failureOf(second, SECOND_MINUTE)).isInstanceOf(RollUpPendingException.class);
        }

        assertThat(filesOf(second, SECOND_MINUTE)).hasSize(1);
    }

    @Test
    void aFileThatCannotBeReadAndHasNoCopyStaysUntilItExpires() throws IOException {
        site.live(10 * MINUTE);
        leader.disk.delete(leader.fileOf(SECOND_MINUTE));
        third.disk.delete(third.fileOf(SECOND_MINUTE));
        second.startOn(new UnreadableDisk(second.disk));
        site.live(5 * MINUTE);
        assertThat(filesOf(second, SECOND_MINUTE)).hasSize(1);

        while (site.records.horizon().minutesFrom() < SECOND_MINUTE.end()) {
            site.live(10 * MINUTE);
        }
        site.live(MINUTE);
        assertThat(filesOf(second, SECOND_MINUTE)).isEmpty();
    }

    @Test
    void theOnlyCopyIsGivenToTheOthersOnceAnErrorInReadingItHasPassed() throws IOException {
        site.live(10 * MINUTE);
        var isFailing = new AtomicBoolean(true);
        leader.disk.delete(leader.fileOf(SECOND_MINUTE));
        third.disk.delete(third.fileOf(SECOND_MINUTE));
        second.startOn(new UnreadableDisk(second.disk, isFailing::get));
        site.failureOf(second, SECOND_MINUTE);

        isFailing.set(false);
        leader.start();

        site.assertAnswers(leader, SECOND_MINUTE);
    }

    private static List<String> filesOf(Node node, Span span) throws IOException {
        return node.disk.list().keySet().stream()
                .filter(name -> name.startsWith("standing-" + span.start() + "-" + span.length() + "-"))
                .toList();
    }

    @Test
    @Slow
    void damageThatNobodyReadsIsRepairedWithinADayAndADeletedFileWithinAMinute() throws IOException {
        site.live(HOUR + 10 * MINUTE);
        var hour = new Span(START, START + HOUR);
        byte[] sound = second.read(second.fileOf(hour));
        second.flipBit(second.fileOf(hour), 3);
        third.disk.delete(third.fileOf(hour));

        site.live(MINUTE);
        assertThat(third.read(third.fileOf(hour))).isEqualTo(sound);
        site.live(24 * HOUR);
        assertThat(second.read(second.fileOf(hour))).isEqualTo(sound);
    }

    @Test
    void aFileThatNoNodeHasIsReportedAndComesBackFromABackup() throws IOException {
        site.live(10 * MINUTE);
        String name = leader.fileOf(SECOND_MINUTE);
        byte[] backup = leader.read(name);
        site.nodes.forEach(node -> node.disk.delete(node.fileOf(SECOND_MINUTE)));
        site.live(HOUR);

        assertThat(site.records.keptFrom()).isEqualTo(site.sealedBefore - 2 * MINUTE);
        for (Node node : site.nodes) {
            assertThat(node.isHealthy()).isTrue();
            assertThat(node.cube.stats().rollUpLost())
                    .as("the minute and its hour")
                    .isEqualTo(2);
            assertThat(site.failureOf(node, new Span(START, START + HOUR))).isInstanceOf(ExpiredException.class);
        }

        leader.disk.put(name, backup);
        leader.start();
        site.live(11 * MINUTE);
        assertThat(third.cube.stats().rollUpLost()).isZero();
        site.assertAnswers(third, new Span(START, START + HOUR));
    }

    @Test
    void aFileFromAnotherHistoryOfTheLogDoesNotPassForTheRollUp() throws IOException {
        var fork = new ThreeCubes();
        fork.save(
                new BatchBuilder(Schema.CDN)
                        .add(START, "a.example", "/", 200, 1, 1)
                        .build(),
                0);
        fork.live(10 * MINUTE);
        for (Node node : site.nodes) {
            copy(fork.nodes.getFirst().disk, node.disk);
            node.start();
        }
        site.live(10 * MINUTE);

        site.assertAnswers(second, new Span(START, START + 2 * MINUTE));
    }

    @Test
    void aFileOfSeveralChunksIsCopiedWhole() {
        var random = new SplittableRandom(1);
        var batch = new BatchBuilder(Schema.CDN);
        random.longs(120_000).forEach(name -> batch.add(START, Long.toHexString(name), "/", 200, name & 0xfffff, 1));
        site.save(batch.build(), 0);
        site.live(5 * MINUTE);

        var minute = new Span(START, START + MINUTE);
        assertThat(third.disk.list().get(third.fileOf(minute))).isGreaterThan(PaneCopySource.CHUNK_BYTES);
        assertThat(third.cube.stats().scannedMillis()).isZero();
        site.assertAnswers(third, minute);
    }

    @Test
    void aLongerRetentionKeepsMoreFromNowOnAndClaimsNothingThatHasExpired() {
        site.live(4 * HOUR);
        long keptFrom = site.records.keptFrom();
        site.retention = new Retention(24 * HOUR, 48 * HOUR, 96 * HOUR);
        site.live(HOUR);

        assertThat(site.records.keptFrom()).isEqualTo(keptFrom);
        assertThat(site.failureOf(second, SECOND_MINUTE)).isInstanceOf(ExpiredException.class);
        site.assertAnswers(second, new Span(START + 2 * HOUR, START + 2 * HOUR + MINUTE));
        assertThat(site.nodes)
                .allMatch(node -> node.isHealthy() && node.cube.stats().rollUpLost() == 0);
    }

    @Test
    void aSpanWhoseSealIsForgottenHasExpiredEvenIfAStandingQuerysPanesRemain() {
        leader.cube.keep(Set.of(ThreeCubes.BY_DOMAIN));
        site.live(10 * MINUTE);

        assertThat(site.failureOf(leader, new Span(START, START + 5_000))).isInstanceOf(ExpiredException.class);
    }

    /** Empties the node's disk, damages it, or puts an old one in its place. Or else it takes a backup. */
    private static void spoil(Node node, MemoryPaneStore backup, SplittableRandom random) throws IOException {
        List<String> files = List.copyOf(node.disk.list().keySet());
        switch (random.nextInt(4)) {
            case 0 -> node.disk = new MemoryPaneStore();
            case 1 -> {
                for (String file : files) {
                    node.flipBit(file, random.nextInt(10_000));
                }
            }
            case 2 -> copy(backup, node.disk);
            default -> copy(node.disk, backup);
        }
    }

    private static void copy(MemoryPaneStore from, MemoryPaneStore to) throws IOException {
        to.list().keySet().forEach(to::delete);
        for (var file : from.list().entrySet()) {
            to.put(file.getKey(), from.read(file.getKey(), 0, file.getValue().intValue()));
        }
    }
}
