package skycube.hub.tails;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import skycube.cube.Span;

class TailTilingTest {
    private static final Span WINDOW = seconds(60, 120);

    @Test
    void theSpansCoverTheWindowExactlyOnceWhateverTailsThereAre() {
        var random = new SplittableRandom(1);
        for (int round = 0; round < 2_000; round++) {
            var shared = new HashMap<Span, Long>();
            for (int start : random.ints(random.nextInt(20), 8, 26).toArray()) {
                shared.put(seconds(5 * start, 5 * (start + random.nextInt(1, 5))), random.nextLong(4));
            }
            int mostSpans = random.nextInt(1, 10);

            List<Span> spans = TailTiling.of(WINDOW, shared, mostSpans);

            assertThat(spans).hasSizeBetween(1, mostSpans);
            long covered = WINDOW.start();
            for (Span span : spans) {
                assertThat(span.start()).isEqualTo(covered).isLessThan(span.end());
                covered = span.end();
            }
            assertThat(covered).isEqualTo(WINDOW.end());
        }
    }

    @Test
    void theLargestTailsAreUsedIfThereIsNoRoomForAll() {
        var shared = Map.of(seconds(60, 70), 1L, seconds(70, 80), 1L, seconds(80, 90), 900L, seconds(90, 100), 1L);

        assertThat(TailTiling.of(WINDOW, shared, 3))
                .containsExactly(seconds(60, 80), seconds(80, 90), seconds(90, 120));
    }

    private static Span seconds(long from, long to) {
        return new Span(1_000 * from, 1_000 * to);
    }
}
