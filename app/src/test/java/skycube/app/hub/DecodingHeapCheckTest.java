package skycube.app.hub;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class DecodingHeapCheckTest {
    private final AtomicLong garbage = new AtomicLong();

    @Test
    void aSmallFrameIsDecodedHoweverFullTheHeapIs() {
        garbage.set(10);

        assertThat(heapWith(980).test(50)).isTrue();
        assertThat(garbage).as("and without a collection").hasValue(10);
    }

    @Test
    void aLargeFrameGoesOnIfOnlyGarbageIsInItsWay() {
        garbage.set(600);

        assertThat(heapWith(350).test(250)).isTrue();
    }

    @Test
    void aLargeFrameEndsWhileTheHeapCanStillTakeItsNextStep() {
        assertThat(heapWith(700).test(150)).isTrue();
        assertThat(heapWith(700).test(200)).isFalse();
    }

    private DecodingHeapCheck heapWith(long liveBytes) {
        return new DecodingHeapCheck(1_000, () -> liveBytes + garbage.get(), () -> garbage.set(0));
    }
}
