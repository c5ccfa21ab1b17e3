package skycube.site.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import skycube.cube.Now;
import skycube.wire.FrameCodec;

final class CutAgeTest {
    private long doubtMillis;

    private final SealedCube idleCube = new SealedCube(Map.of()) {
        @Override
        public Cut cut() {
            return new Cut(0, 0, Map.of());
        }
    };

    private final FrameScheduler scheduler = new FrameScheduler(
            FeedParts.of(
                    idleCube,
                    FrameCodec.STANDARD,
                    Long.MAX_VALUE,
                    OutboxBudget.UNLIMITED,
                    Uplink.WORK_TAKES_NO_TIME,
                    () -> doubtMillis),
            new Now(0, 0));

    @Test
    void aCutIsCurrentOnlyUntilAnotherNodeCouldHaveBegunToLead() {
        assertThat(cutAgeInFrameAt(10_000)).isZero();

        doubtMillis = 2_500;

        assertThat(cutAgeInFrameAt(20_000)).isEqualTo(2_500);
    }

    private long cutAgeInFrameAt(long millis) {
        var now = new Now(millis, millis);
        scheduler.poll(_ -> {}, now);
        return scheduler
                .build(0, 2_500_000, 150_000, now)
                .orElseThrow()
                .progress()
                .cutAgeMillis();
    }
}
