package skycube.app.hub;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import skycube.app.NodeSetup;
import skycube.app.SystemClock;
import skycube.app.Version;
import skycube.app.alerts.AlertRenderer;
import skycube.app.http.HttpCall;
import skycube.app.http.Json;
import skycube.app.http.Problem;
import skycube.app.topology.ConfigValueReader;
import skycube.app.topology.Times;
import skycube.cube.Column;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.hub.fleet.ChangeOutcome;
import skycube.hub.model.HubStatus;
import skycube.wire.ClusterLayout;
import skycube.wire.FleetSite;

/** Serves a hub's status, and the requests that add or change a site, drain one, write one off, or accept its loss of data. */
record SiteHandlers(HubCaller hubCaller, HubStatusCache statusCache, NodeSetup node, AlertRenderer alerts) {
    /** The hub ends a drain's steps within this time. */
    private static final long DRAIN_MILLIS = 25_000;

    void status(HttpCall call) throws IOException {
        HubStatus status = statusCache.status();
        Schema schema = hubCaller.hub().schema();
        ObjectNode reply = Json.object()
                .put("hub", node.name())
                .put("version", Version.OF_THIS_BUILD)
                .put("time", SystemClock.now().wall())
                .put("you", call.bearer())
                .put("role", call.grant().role().toString());
        if (call.scope().isLimited()) {
            call.reply(200, reply);
            return;
        }
        reply.put("waiting_for", status.waitingFor().orElse(null))
                .put("fleet_version", status.fleetVersion())
                .putPOJO("warnings", warningsOf(status))
                .put("copying_finals", status.isCopyingFinals())
                .put("fleet_confirmed", status.knowsFleet())
                .put("peer", status.peer().orElse(null))
                .put("peer_reachable", status.peerReachable())
                .put("queries", status.queries())
                .put("views", status.views())
                .put("table", schema.table())
                .putPOJO("columns", schema.columns().stream().map(Column::name).toList());
        describeColumns(schema, reply.putObject("dimensions"), reply.putArray("measures"));
        alerts.addTo(reply);
        reply.putArray("sites")
                .addAll(status.sites().stream().map(SiteJson::statusOf).toList());
        call.reply(200, reply);
    }

    private static List<String> warningsOf(HubStatus status) {
        var warnings = new ArrayList<>(status.warnings());
        warnings.addAll(status.unprovedCatalogs());
        if (status.waitingFor().isEmpty() && status.isCopyingFinals()) {
            warnings.add(
                    "this hub has yet to copy final answers from the other, which may have the only copy. Keep that"
                            + " hub running, and do not empty, replace or remove it until this note is gone");
        }
        if (status.waitingFor().isEmpty() && !status.knowsFleet()) {
            warnings.add(
                    "this hub may have missed a change of the fleet, so it makes no final answer, and may refuse open ones"
                            + " that use `region`, until it has heard enough sites, or another hub that has kept its disk."
                            + " It needs every site if up to three vote, and otherwise a quorum. Bring them back, or remove the lost hub and write off the lost sites");
        }
        status.whyFinalsWait().ifPresent(warnings::add);
        status.sites().forEach(site -> site.clockWarning().ifPresent(warnings::add));
        status.sites()
                .forEach(site -> site.drainWarning(SystemClock.now().wall()).ifPresent(warnings::add));
        return warnings;
    }

    void put(HttpCall call) throws IOException {
        ConfigValueReader body = call.json("region", "since", "until");
        FleetSite wanted = Problem.ifInvalid(() -> FleetSite.of(new ClusterLayout.Site(
                new SiteLocation(
                        ConfigValueReader.checkName(call.segment("site")),
                        body.get("region").text()),
                node.name(),
                body.get("since").as(Times::plausibleInstant, Long.MIN_VALUE),
                body.get("until").as(Times::plausibleInstant, Long.MAX_VALUE))));
        requireMade(hubCaller.await((hub, now) -> hub.putSite(wanted, now)));
        FleetSite inForce = hubCaller.hub().fleet().site(wanted.name()).orElseThrow();
        call.reply(200, SiteJson.entryOf(inForce).put("region", inForce.place().region()));
    }

    void writeOff(HttpCall call) throws IOException {
        String site = siteToChange(call);
        ConfigValueReader body = call.json("from");
        long from = Problem.ifInvalid(() -> body.get("from").as(Times::plausibleInstant));
        requireMade(hubCaller.await((hub, now) -> hub.writeOff(site, from, now)));
        FleetSite.WriteOff inForce =
                hubCaller.hub().fleet().site(site).flatMap(FleetSite::writeOff).orElseThrow();
        call.reply(200, Json.object().put("site", site).put("from", inForce.from()));
    }

    void drain(HttpCall call) throws IOException {
        String site = siteToChange(call);
        ConfigValueReader body = call.json("for");
        long millis = Problem.ifInvalid(() -> body.get("for").as(Times::duration));
        requireMade(hubCaller.await(DRAIN_MILLIS, (hub, now) -> hub.drain(site, millis, now)));
        long until = hubCaller.hub().fleet().site(site).orElseThrow().drained().end();
        call.reply(
                200,
                Json.object()
                        .put("site", site)
                        .put("until", Math.max(until, SystemClock.now().wall())));
    }

    void acceptLoss(HttpCall call) throws IOException {
        String site = siteToChange(call);
        requireMade(hubCaller.await((hub, now) -> hub.acceptLoss(site, now)));
        FleetSite member = hubCaller.hub().fleet().site(site).orElseThrow();
        call.reply(200, Json.object().put("site", site).putPOJO("data_losses", SiteJson.lossesOf(member)));
    }

    private static void describeColumns(Schema schema, ObjectNode dimensions, ArrayNode measures) {
        for (Column column : schema.columns()) {
            if (column instanceof Column.Field field && field.isMeasure()) {
                measures.add(column.name());
            } else {
                dimensions.put(column.name(), column.type().name().toLowerCase(Locale.ROOT));
            }
        }
    }

    private String siteToChange(HttpCall call) {
        String site = call.segment("site");
        if (hubCaller.ask((hub, _) -> hub.fleet()).site(site).isEmpty()) {
            throw new Problem(404, "the cluster has no site named \"" + site + "\"");
        }
        return site;
    }

    static void requireMade(ChangeOutcome outcome) {
        switch (outcome) {
            case ChangeOutcome.Made() -> {}
            case ChangeOutcome.Refused(String reason) -> throw new Problem(409, reason);
            case ChangeOutcome.Unsettled(String reason) -> throw new Problem(503, reason);
        }
    }
}
