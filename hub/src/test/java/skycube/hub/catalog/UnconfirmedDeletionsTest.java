package skycube.hub.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.hub.catalog.UnconfirmedDeletions.MAX_IDS;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class UnconfirmedDeletionsTest {
    private final UnconfirmedDeletions deletions = new UnconfirmedDeletions();

    @Test
    void itIsExactUpToItsBound() {
        LongStream.range(0, MAX_IDS).forEach(deletions::add);
        deletions.add(0);
        deletions.remove(1);

        assertThat(LongStream.of(0, 1, 2, MAX_IDS).filter(deletions::mayContain))
                .containsExactly(0L, 2L);
    }

    @Test
    void beyondItsBoundEveryDeletionMayBeRepeated() {
        LongStream.rangeClosed(0, MAX_IDS).forEach(deletions::add);

        assertThat(deletions.mayContain(MAX_IDS)).isTrue();
        assertThat(deletions.mayContain(-1)).isTrue();
    }
}
