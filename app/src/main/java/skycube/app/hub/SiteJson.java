package skycube.app.hub;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import skycube.app.SystemClock;
import skycube.app.answers.AnswerPages;
import skycube.app.http.Json;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.model.SiteStatus;
import skycube.wire.FleetSite;

/** Describes one site in the replies of a hub's API. */
final class SiteJson {
    private SiteJson() {}

    /** The site's entry in {@code GET /v1/status}. */
    static ObjectNode statusOf(SiteStatus site) {
        ObjectNode json = entryOf(site.member())
                .put("region", site.region())
                .putPOJO("region_changes", regionChangesOf(site.member()))
                .put("route", site.route().isEmpty() ? null : site.route())
                .put("reachable", site.reachable())
                .put("retired", site.isRetired())
                .put(
                        "drained_until",
                        site.member().isDrainedAt(SystemClock.now().wall())
                                ? site.member().drained().end()
                                : null)
                .put("refused", site.refusal().orElse(null));
        addLosses(site, json);
        addRetention(site, json);
        addProgress(site, json);
        return json;
    }

    static ObjectNode entryOf(FleetSite site) {
        return Json.object()
                .put("site", site.name())
                .put("since", site.since() == Long.MIN_VALUE ? null : site.since())
                .put("until", site.until() == Long.MAX_VALUE ? null : site.until());
    }

    static List<ObjectNode> lossesOf(FleetSite site) {
        return site.losses().stream()
                .map(loss -> Json.object().put("from", loss.from()).put("to", loss.to()))
                .toList();
    }

    /** The hub tells "never" and "unknown" by durations that no real one reaches. */
    /** Null if the duration stands for "never" or "unknown". */
    static @Nullable Long known(long millis) {
        return millis < 0 || millis > -Now.LONG_AGO / 2 ? null : millis;
    }

    private static List<ObjectNode> regionChangesOf(FleetSite site) {
        return site.regionChanges().stream()
                .map(change -> Json.object()
                        .put("from", change.from())
                        .put("region", change.region())
                        .put("before", site.placeAt(change.from() - 1).region()))
                .toList();
    }

    private static @Nullable ObjectNode spanOf(Optional<Span> span) {
        return span.map(it -> Json.object().put("from", it.start()).put("to", it.end()))
                .orElse(null);
    }

    private static void addLosses(SiteStatus site, ObjectNode json) {
        json.put(
                        "written_off_from",
                        site.member().writeOff().map(FleetSite.WriteOff::from).orElse(null))
                .putPOJO("data_losses", lossesOf(site.member()))
                .putPOJO("finals_may_differ", spanOf(site.finalsInDoubt()))
                .putPOJO("drained_finals_may_lack_records", spanOf(site.member().doubtfulDrain()))
                .put(
                        "finals_held_after",
                        site.finalsHeldAfter().isPresent()
                                ? site.finalsHeldAfter().getAsLong()
                                : null);
    }

    private static void addRetention(SiteStatus site, ObjectNode json) {
        var hold = site.keeping();
        String form = hold.asRecords() ? "records" : "totals";
        json.put("needed_from", hold.neededFrom())
                .putPOJO("keeps_for", hold.awaited())
                .put("keeps", hold.awaited().isEmpty() ? null : form);
    }

    private static void addProgress(SiteStatus site, ObjectNode json) {
        json.put("silent_ms", known(site.silentMillis()))
                .put("position", site.position())
                .put("bytes_received", site.bytesReceived())
                .put("bytes_per_minute", site.bytesPerMinute())
                .put("link_bytes_per_second", site.linkRate())
                .put("backlog_bytes", site.backlogBytes())
                .put("windows_owed", site.windowsOwed())
                .put(
                        "owed_since",
                        site.owedSince().isPresent() ? site.owedSince().getAsLong() : null)
                .put("silent_producers", site.silentProducers())
                .put("ms_to_final", known(site.millisToFinal()))
                .putPOJO("degraded_by", AnswerPages.words(site.degradedBy()));
    }
}
