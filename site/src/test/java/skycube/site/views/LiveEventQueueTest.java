package skycube.site.views;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.junit.jupiter.api.Test;

class LiveEventQueueTest {
    private final LiveEventQueue eventQueue = new LiveEventQueue(Runnable::run, 1 << 20, () -> 0, () -> {});

    /** A cut totals the records that wait, so one that finds no room has lost some of them. */
    @Test
    void nothingUsesTheTotalsAfterAnActionHasFailedInTheirMidst() {
        var noRoom = new UncheckedIOException(new IOException("no room"));

        assertThatThrownBy(() -> eventQueue.inTurn(() -> {
                    throw noRoom;
                }))
                .as("no caller may take it for a lack of room that passes")
                .isInstanceOf(IllegalStateException.class)
                .hasCause(noRoom);
        assertThatThrownBy(() -> eventQueue.inTurn(() -> 0)).hasCause(noRoom);
        assertThatThrownBy(() -> eventQueue.put(() -> {}, 1, true)).hasCause(noRoom);
    }
}
