package skycube.hub.answers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.cube.Now;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.hub.Crew;
import skycube.hub.Hub;
import skycube.hub.MemoryStore;
import skycube.hub.ledger.BoardId;
import skycube.hub.ledger.Ledger;
import skycube.sql.Plan;
import skycube.testing.KnownBug;
import skycube.wire.Fleet;
import skycube.wire.Layout;

/** A hub that missed frames can follow a reader's {@code after} in time only if the other hub gives it a copy of its sheet. */
final class SheetCopierTest {
    private static final Plan PLAN = Plan.compile(Schema.CDN, "SELECT path, count(*) FROM requests GROUP BY path");
    private static final Span WINDOW = new Span(0, 60_000);

    @Test
    void aSheetOfSomeMegabytesIsSent() {
        assertThat(isSent(300)).isTrue();
    }

    @Test
    @KnownBug(value = "`after` waits for the sites' tails if a sheet is too large to copy", failsWith = "the copy")
    void aSheetOfOverThirtyTwoMegabytesIsSentToo() {
        assertThat(isSent(2_100)).as("the copy is made").isTrue();
    }

    private static boolean isSent(int longPaths) {
        var topic = new Topic(PLAN, Fleet.draft(new Layout(Schema.CDN, List.of("east"), List.of()), 1));
        var ledger = new Ledger(new MemoryStore(), Crew.NONE, Hub.Capacity.USUAL, new Now(0, 0));
        ledger.commit(List.of(SealedWindows.of(topic, WINDOW, longPaths, "x".repeat(16_000))), _ -> 1);
        return ledger.copyOf(new BoardId(topic.view(WINDOW), WINDOW), "fra", SheetCopier.MOST_BYTES)
                .isPresent();
    }
}
