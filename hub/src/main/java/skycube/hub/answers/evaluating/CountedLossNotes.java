package skycube.hub.answers.evaluating;

import java.util.Arrays;
import java.util.List;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.hub.answers.policy.HubKnowledge;
import skycube.hub.answers.stored.FinalAnswerStore;
import skycube.hub.answers.windows.PendingAnswer;
import skycube.wire.FleetSite;

/**
 * Notes on disk which sites' new logs a window has counted since they lost data. Until the other hub has said that it has no
 * final of the window, an open answer must not count them: that final would be copied, and would regress from it. Once they
 * are counted, a restart must not take them out again.
 */
public final class CountedLossNotes {
    private final FinalAnswerStore finals;
    private boolean hasUnsyncedNotes;

    public CountedLossNotes(FinalAnswerStore finals) {
        this.finals = finals;
    }

    /** The sites whose new logs the next open answer must leave out. Call {@link #sync} before that answer is shown. */
    List<FleetSite> sitesToLeaveOut(PendingAnswer pending, HubKnowledge hub) {
        List<FleetSite> sites = !pending.inquiry().isRequired()
                ? List.of()
                : pending.sites().stream()
                        .filter(site -> site.lostDataAfter(pending.window()))
                        .toList();
        if (sites.isEmpty()) {
            return sites;
        }
        long plan = pending.sharedPlan().plan().fingerprint();
        byte[] note = finals.note(plan, pending.window());
        if (hub.changes().awaitsPeer(pending)) {
            List<Long> counted = note == null ? List.of() : epochsIn(note);
            return sites.stream()
                    .filter(site -> !counted.contains(epochOf(site)))
                    .toList();
        }
        byte[] next = noteOf(sites);
        if (!Arrays.equals(note, next)) {
            finals.putNote(plan, pending.window(), next);
            hasUnsyncedNotes = true;
        }
        return List.of();
    }

    void sync() {
        if (hasUnsyncedNotes) {
            hasUnsyncedNotes = false;
            finals.sync();
        }
    }

    private static long epochOf(FleetSite site) {
        return site.losses().getLast().epoch();
    }

    private static byte[] noteOf(List<FleetSite> sites) {
        var out = new ByteWriter();
        return out.list(sites, site -> out.fixed(epochOf(site))).toArray();
    }

    private static List<Long> epochsIn(byte[] note) {
        var in = new ByteReader(note);
        return in.list(in::fixed);
    }
}
