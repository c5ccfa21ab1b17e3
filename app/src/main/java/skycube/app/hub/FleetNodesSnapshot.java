package skycube.app.hub;

import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.stream.Stream;
import skycube.wire.NodeInfo;
import skycube.wire.SessionMessage.Nodes;

/**
 * What a hub knows of the fleet's nodes at one moment.
 *
 * @param heard by the name of the site or hub, this hub included
 * @param expected the hubs, and the sites that are in service
 */
record FleetNodesSnapshot(SortedMap<String, Nodes> heard, List<String> expected) {
    /** The hubs and sites that are not connected, and the nodes that do not answer their leader. */
    List<String> unheard() {
        return Stream.concat(
                        expected.stream().filter(member -> !heard.containsKey(member)),
                        heard.values().stream().flatMap(nodes -> nodes.silent().stream()))
                .sorted()
                .toList();
    }

    int newestFormat() {
        return nodes().mapToInt(NodeInfo::format).max().orElseThrow();
    }

    /** Why the newest format must not be used yet. */
    Optional<String> objectionToConfirming() {
        int newest = newestFormat();
        List<String> older = nodes().filter(node -> node.format() < newest)
                .map(NodeInfo::node)
                .toList();
        if (!older.isEmpty()) {
            return Optional.of(
                    "%s cannot read format %d. Upgrade every node first".formatted(String.join(", ", older), newest));
        }
        return unheard().isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "this hub does not hear %s, which may run an older release. Bring them back, or ask the other hub"
                                .formatted(String.join(", ", unheard())));
    }

    private Stream<NodeInfo> nodes() {
        return heard.values().stream().flatMap(nodes -> nodes.answering().stream());
    }
}
