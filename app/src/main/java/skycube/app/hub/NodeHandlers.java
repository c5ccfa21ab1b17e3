package skycube.app.hub;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skycube.app.NodeSetup;
import skycube.app.http.HttpCall;
import skycube.app.http.Json;
import skycube.hub.model.SiteStatus;
import skycube.wire.NodeInfo;
import skycube.wire.SessionMessage.Nodes;

/** Serves the requests that list what each node runs with, and that confirm a release. */
record NodeHandlers(
        HubCaller hubCaller,
        HubStatusCache statusCache,
        NodeSetup node,
        Supplier<SortedMap<String, Nodes>> peersNodes) {
    void list(HttpCall call) throws IOException {
        FleetNodesSnapshot snapshot = snapshot();
        ObjectNode reply = confirmedFormat().putPOJO("unheard", snapshot.unheard());
        ArrayNode nodes = reply.putArray("nodes");
        snapshot.heard().forEach((member, its) -> its.answering().forEach(info -> nodes.add(json(member, info))));
        call.reply(200, reply);
    }

    void confirmRelease(HttpCall call) throws IOException {
        FleetNodesSnapshot snapshot = snapshot();

        SiteHandlers.requireMade(hubCaller.await(
                (hub, now) -> hub.confirmFormat(snapshot.newestFormat(), snapshot.objectionToConfirming(), now)));
        call.reply(200, confirmedFormat());
    }

    private ObjectNode confirmedFormat() {
        return Json.object().put("format", hubCaller.hub().fleet().format());
    }

    private FleetNodesSnapshot snapshot() {
        var heard = new TreeMap<>(peersNodes.get());
        heard.put(node.name(), node.asHub());
        Stream<String> sites = statusCache.status().sites().stream()
                .filter(site -> !site.isRetired())
                .map(SiteStatus::site);
        return new FleetNodesSnapshot(
                heard,
                Stream.concat(hubCaller.hub().fleet().hubNames().stream(), sites)
                        .toList());
    }

    private static ObjectNode json(String member, NodeInfo info) {
        return Json.object()
                .put("node", info.node())
                .put("member", member)
                .put("version", info.version())
                .put("format", info.format())
                .put("ca_edition", info.trustEdition())
                .putPOJO("serial_numbers", info.serialNumbers())
                .put("certificate_expires", info.expiresAt());
    }
}
