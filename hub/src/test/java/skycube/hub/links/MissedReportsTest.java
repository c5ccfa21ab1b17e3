package skycube.hub.links;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.cube.Now;
import skycube.cube.Schema;
import skycube.hub.MemoryStore;
import skycube.wire.Layout;

class MissedReportsTest {
    private final MemoryStore store = new MemoryStore();

    @Test
    void aLongAbsenceOutlastsARestartUntilItIsTakenOver() {
        start().onLongAbsence();

        MissedReports restarted = start();
        assertThat(restarted.wasLongAbsent()).isTrue();

        restarted.forgetLongAbsence();
        assertThat(start().wasLongAbsent()).isFalse();
    }

    private MissedReports start() {
        var peer = new Peer(new Layout(Schema.CDN, List.of("east", "west"), List.of()), "west", _ -> {
            throw new AssertionError("it dials nobody");
        });
        return new MissedReports(store, new DiskLosses(store, peer, new Now(0, 0)), peer);
    }
}
