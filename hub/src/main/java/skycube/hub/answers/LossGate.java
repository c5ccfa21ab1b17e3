package skycube.hub.answers;

import java.util.Arrays;
import java.util.List;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.wire.FleetSite;

/**
 * Keeps a site's new log out of a window while the other hub may have a final answer from the log that was lost. That
 * final would be copied, and would regress from an open answer that had counted the new log. Once a window has counted
 * the new log, that is noted on disk, so that a restart does not take the records out again.
 */
final class LossGate {
    private final Finals finals;
    private boolean hasUnsyncedNotes;

    LossGate(Finals finals) {
        this.finals = finals;
    }

    /**
     * The sites whose records the next answer must leave out. Call {@link #sync} before that answer is shown.
     *
     * @param mayPeerHaveFinal false once the other hub has said that it has none, or if there is no other hub
     */
    List<FleetSite> closedTo(PendingAnswer question, boolean mayPeerHaveFinal) {
        List<FleetSite> sites = !question.needsPeersWord()
                ? List.of()
                : question.sharedPlan().sitesIn(question.window()).stream()
                        .filter(site -> site.lostDataAfter(question.window()))
                        .toList();
        if (sites.isEmpty()) {
            return sites;
        }
        long plan = question.sharedPlan().plan().fingerprint();
        byte[] note = finals.note(plan, question.window());
        if (mayPeerHaveFinal) {
            List<Long> passed = note == null ? List.of() : epochsIn(note);
            return sites.stream()
                    .filter(site -> !passed.contains(epochOf(site)))
                    .toList();
        }
        byte[] next = noteOf(sites);
        if (!Arrays.equals(note, next)) {
            finals.putNote(plan, question.window(), next);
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
