package skycube.app.hub;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import skycube.app.Clock;
import skycube.app.Main;
import skycube.app.Node;
import skycube.app.answers.AnswerPages;
import skycube.app.http.Call;
import skycube.app.http.Json;
import skycube.app.http.Problem;
import skycube.app.security.Tokens;
import skycube.app.topology.Setting;
import skycube.app.topology.Times;
import skycube.cube.Column;
import skycube.cube.Now;
import skycube.cube.Schema;
import skycube.hub.Hub;
import skycube.wire.Layout;

/** What the hub knows of the sites, and giving one up. */
record SiteHandlers(Desk desk, Node node) {
    void status(Call call) throws IOException {
        Hub.Status status = desk.status();
        Schema schema = node.topology().schema();
        ObjectNode reply = Json.object()
                .put("hub", node.name())
                .put("version", Main.VERSION)
                .put("time", Clock.now().wall())
                .put("you", call.bearer())
                .put("waiting_for", status.waitingFor().orElse(null))
                .put("peer", node.topology().layout().otherHub(node.name()).orElse(null))
                .put("peer_reachable", status.peerReachable())
                .put("queries", status.queries())
                .put("views", status.views())
                .put("table", schema.table())
                .putPOJO("columns", schema.columns().stream().map(Column::name).toList());
        reply.putArray("sites").addAll(status.sites().stream().map(this::json).toList());
        call.reply(200, reply);
    }

    void writeOff(Call call) throws IOException {
        if (!call.bearer().equals(Tokens.ADMINISTRATOR)) {
            throw new Problem(403, "writing a site off cannot be undone, and needs operator.token");
        }
        String site = call.segment("site");
        if (node.topology().layout().site(site).isEmpty()) {
            throw new Problem(404, "the topology has no site named \"" + site + "\"");
        }
        Setting body = call.json("from");
        long from = Problem.ifInvalid(() -> body.get("from").as(Times::instant));
        if (!desk.<Boolean>await((hub, now) -> hub.writeOff(site, from, now))) {
            throw new Problem(503, QueryHandlers.UNCONFIRMED);
        }
        call.reply(200, Json.object().put("site", site).put("from", from));
    }

    /**
     * Whether it is past its {@code until}, or before its {@code since}, and owes nothing: then silence is no trouble.
     */
    static boolean isRetired(Node node, Hub.SiteStatus status) {
        Layout.Site site = node.topology().site(status.site()).layout();
        long now = Clock.now().wall();
        return (now < site.since() || now >= site.until()) && status.windowsOwed() == 0;
    }

    /** The hub tells "never" and "unknown" by durations that no real one reaches. */
    static @Nullable Long known(long millis) {
        return millis < 0 || millis > -Now.LONG_AGO / 2 ? null : millis;
    }

    private ObjectNode json(Hub.SiteStatus site) {
        return Json.object()
                .put("site", site.site())
                .put("region", site.region())
                .put("route", site.route().isEmpty() ? null : site.route())
                .put("reachable", site.reachable())
                .put("retired", isRetired(node, site))
                .put("silent_ms", known(site.silentMillis()))
                .put("position", site.position())
                .put("bytes_received", site.bytesReceived())
                .put("bytes_per_minute", site.bytesPerMinute())
                .put("link_bytes_per_second", site.linkRate())
                .put("backlog_bytes", site.backlogBytes())
                .put("windows_owed", site.windowsOwed())
                .put("ms_to_final", known(site.millisToFinal()))
                .putPOJO("degraded_by", AnswerPages.words(site.degradedBy()));
    }
}
