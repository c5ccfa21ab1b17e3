package skycube.app.hub;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import skycube.wire.NodeInfo;
import skycube.wire.SessionMessage.Nodes;

class FleetNodesSnapshotTest {
    @Test
    void aFormatCanBeConfirmedOnceEveryNodeIsHeardAndReadsIt() {
        FleetNodesSnapshot snapshot = census(new Nodes(List.of(node("fra-1", 9), node("fra-2", 9)), List.of()), "fra");

        assertThat(snapshot.objectionToConfirming()).isEmpty();
        assertThat(snapshot.newestFormat()).isEqualTo(9);
    }

    @Test
    void aNodeOfTheOlderReleasePreventsConfirmingEvenAtASiteThatHasNotBegun() {
        FleetNodesSnapshot snapshot = census(new Nodes(List.of(node("fra-1", 9), node("fra-2", 8)), List.of()));

        assertThat(snapshot.objectionToConfirming().orElseThrow()).startsWith("fra-2 cannot read format 9");
    }

    @Test
    void aSilentNodeSiteOrHubPreventsConfirming() {
        FleetNodesSnapshot snapshot =
                census(new Nodes(List.of(node("fra-1", 9)), List.of("fra-3")), "fra", "gru", "west");

        assertThat(snapshot.objectionToConfirming().orElseThrow()).contains("does not hear fra-3, gru, west,");
    }

    private static FleetNodesSnapshot census(Nodes fra, String... expected) {
        var east = new Nodes(List.of(node("east", 9)), List.of());
        return new FleetNodesSnapshot(new TreeMap<>(Map.of("east", east, "fra", fra)), List.of(expected));
    }

    private static NodeInfo node(String name, int format) {
        return new NodeInfo(name, "0." + format, format, 0, List.of(), 0);
    }
}
