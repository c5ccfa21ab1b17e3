package skycube.hub.answers;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import skycube.cube.Span;
import skycube.hub.MemoryStore;

final class FinalsTest {
    private static final long PLAN = 7;
    private static final Span WINDOW = new Span(0, 60_000);

    @Test
    void aCopiedAnswerOutlastsACrash() {
        var store = new MemoryStore();
        var finals = new Finals(store);

        finals.putPart(PLAN, WINDOW, 1, new byte[] {42});
        finals.putLastingHeading(PLAN, WINDOW, new byte[] {1});
        store.losePower();

        assertThat(finals.has(PLAN, WINDOW)).isTrue();
        assertThat(finals.part(PLAN, WINDOW, 1)).containsExactly(42);
    }
}
