package skycube.site.views;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.site.views.Rig.START;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import skycube.cube.BatchBuilder;
import skycube.cube.Filter;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.site.PaneCopySource;

/** What a follower leaves to the leader, and how little is left to do when it takes over. */
class FollowerTest {
    private static final View BY_DOMAIN = Draws.speedBy(Filter.all(), "domain");
    private static final Span FIRST_MINUTE = new Span(START, START + 60_000);

    private final Draws draws = new Draws(new SplittableRandom(1));
    private final Rig rig = new Rig(Rig.plain());
    private final SiteCube leader = rig.otherNode();

    @BeforeEach
    void keepOneView() {
        rig.cube.keep(Set.of(BY_DOMAIN));
        leader.keep(Set.of(BY_DOMAIN));
    }

    @Test
    void aFollowerTotalsNothingAndTakesOverByScanningOnlyTheOpenSlice() {
        fillSlices(10, leader);
        rig.add(draws.batch(20, () -> rig.sealedBefore));
        assertThat(rig.cube.cut().increments()).isEmpty();
        assertThat(rig.scannedSlices()).isZero();

        takeOver();

        assertThat(rig.cube.cut().increments()).containsOnlyKeys(BY_DOMAIN.id());
        rig.assertLoads(BY_DOMAIN, FIRST_MINUTE);
        assertThat(rig.scannedSlices()).isEqualTo(1);
    }

    @Test
    void aFollowerTotalsForItselfWhileSealsAreHeldBack() {
        fillSlices(1, leader);
        for (int slice = 0; slice < 8; slice++) {
            long time = rig.sealedBefore + slice * Span.SLICE_MILLIS;
            rig.add(draws.batch(20, () -> time));
            rig.runTasks();
        }
        assertThat(rig.cube.cut().increments()).containsOnlyKeys(BY_DOMAIN.id());
        assertThat(rig.scannedSlices()).isEqualTo(4);

        rig.seal(FIRST_MINUTE.end(), 0);
        fillSlices(1, leader);

        assertThat(rig.cube.cut().increments()).isEmpty();
    }

    @Test
    void whatTheLeaderDoesNotGiveIsComputedTwoSealsLater() {
        fillSlices(10, (_, _, _) -> {
            throw new IOException("no answer");
        });
        assertThat(rig.scannedSlices()).isEqualTo(8);

        takeOver();

        assertThat(rig.scannedSlices()).isEqualTo(10);
        rig.assertLoads(BY_DOMAIN, FIRST_MINUTE);
    }

    @Test
    void aDamagedCopyIsNotBelieved() {
        fillSlices(3, (slice, file, offset) -> {
            byte[] bytes = leader.readPane(slice, file, offset);
            if (bytes.length > 0) {
                bytes[3] ^= 1;
            }
            return bytes;
        });

        takeOver();

        rig.assertLoads(BY_DOMAIN, FIRST_MINUTE);
        assertThat(rig.cube.stats().panesLost()).isEqualTo(3);
    }

    @Test
    void aPaneOfSeveralChunksIsCopiedWhole() {
        var random = new SplittableRandom(2);
        var batch = new BatchBuilder(Schema.CDN);
        for (int record = 0; record < 60_000; record++) {
            batch.add(START, Long.toHexString(random.nextLong()), "/", 200, 1, random.nextInt(1_000));
        }
        rig.cube.follow(Optional.of(leader));
        rig.add(batch.build());
        fillSlices(1, leader);

        takeOver();

        rig.assertLoads(BY_DOMAIN, FIRST_MINUTE);
        assertThat(rig.cube.stats().paneBytes()).isGreaterThan(PaneCopySource.CHUNK_BYTES);
        assertThat(rig.scannedSlices()).isZero();
    }

    @Test
    void aNodeThatWasAwayCopiesWhatItMissed() {
        fillSlices(2, leader);
        beAwayFor(10);
        rig.cube.follow(Optional.of(leader));
        rig.runTasks();

        rig.assertLoads(BY_DOMAIN, FIRST_MINUTE);
        assertThat(rig.scannedSlices()).isZero();
    }

    @Test
    void aSliceThatIsSealedMeanwhileGoesBeforeTheRestOfAnAbsence() {
        beAwayFor(4);
        var asked = new ArrayList<Long>();
        rig.cube.follow(Optional.of((slice, file, offset) -> {
            if (asked.isEmpty()) {
                rig.fillSlices(1, draws);
                rig.runOthersTasks();
            }
            asked.add((slice - START) / Span.SLICE_MILLIS);
            return leader.readPane(slice, file, offset);
        }));
        rig.runTasks();

        assertThat(asked.stream().distinct()).containsExactly(3L, 4L, 2L, 1L, 0L);
    }

    private void beAwayFor(int slices) {
        for (int slice = 0; slice < slices; slice++) {
            rig.addUnheard(draws.batch(20, () -> rig.sealedBefore));
            rig.sealUnheard(rig.sealedBefore + Span.SLICE_MILLIS, 0);
        }
        rig.runOthersTasks();
        rig.restart();
        keepOneView();
    }

    /** The follower hears of each seal before the leader has written its pane. */
    private void fillSlices(int count, PaneCopySource source) {
        for (int slice = 0; slice < count; slice++) {
            rig.cube.follow(Optional.of(source));
            rig.fillSlices(1, draws);
            rig.runOthersTasks();
            rig.cube.follow(Optional.of(source));
            rig.runTasks();
        }
    }

    private void takeOver() {
        rig.cube.follow(Optional.empty());
        rig.runTasks();
    }
}
