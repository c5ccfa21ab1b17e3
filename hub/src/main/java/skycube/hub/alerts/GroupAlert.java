package skycube.hub.alerts;

import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.hub.alerts.AlertRowScan.Sighting;

/**
 * The alert of one group of one rule, from its first row until it is resolved. Windows are known by their ends.
 *
 * <pre>
 * (none)     to undecided  by a row that may be true
 * (none), undecided  to pending  by a row that is surely true
 * pending    to undecided  while the newest row is in doubt; its wait runs on
 * pending    to firing     once a window that has the row reaches the end of the wait
 * any        to (none)     see {@link #endsWithout}
 * </pre>
 */
final class GroupAlert {
    private static final long NONE = Long.MIN_VALUE;

    private final SortedMap<String, String> labels;
    private SortedMap<String, String> values = new TreeMap<>();
    private long since;
    /** The newest window that has listed the row, and whether that was with a doubt. */
    private long listedIn = NONE;

    private boolean isInDoubt;
    /** The newest window that has surely had the row, and the sites that it was true for then. */
    private long lastTrueIn = NONE;

    private Set<String> sites = Set.of();
    /** A window whose latest answer surely has the row. More records can take it out again, as of a ratio. */
    private long stillTrueIn = NONE;
    /** It comes from a window that this hub has missed, and may be long over. It fires only once a new window bears it out. */
    private boolean awaitsNewWindow;

    /** The newest window, none older than the last true one, that has proved the row absent. */
    private long clearedIn = NONE;

    private boolean hasFired;

    GroupAlert(SortedMap<String, String> labels, long time) {
        this.labels = labels;
        since = time;
    }

    boolean wasEverTrue() {
        return lastTrueIn != NONE;
    }

    Set<String> sites() {
        return sites;
    }

    void onListed(Sighting row, AnswerCoverageCheck coverageCheck, long time) {
        if (coverageCheck.end() >= listedIn) {
            listedIn = coverageCheck.end();
            isInDoubt = !row.isSure();
            values = row.values();
        }
        if (!row.isSure()) {
            onNotSure(coverageCheck);
            return;
        }
        if (!wasEverTrue()) {
            since = Math.min(time, coverageCheck.end());
        }
        stillTrueIn = Math.max(stillTrueIn, coverageCheck.end());
        if (coverageCheck.end() >= lastTrueIn) {
            lastTrueIn = coverageCheck.end();
            sites = coverageCheck.sitesAfter(sites);
            clearedIn = coverageCheck.end() >= clearedIn ? NONE : clearedIn;
            awaitsNewWindow = coverageCheck.isMissed();
        }
    }

    /** The answer lists the row with a doubt, or not at all. */
    private void onNotSure(AnswerCoverageCheck coverageCheck) {
        if (coverageCheck.end() == stillTrueIn) {
            stillTrueIn = NONE;
        }
        if (awaitsNewWindow && !coverageCheck.isMissed() && coverageCheck.isSettled()) {
            awaitsNewWindow = false;
        }
    }

    /** Takes an answer that does not list the row, and returns whether that ends the alert. One that was never true needs no proof. */
    boolean endsWithout(AnswerCoverageCheck coverageCheck) {
        onNotSure(coverageCheck);
        if (!wasEverTrue()) {
            return coverageCheck.end() == listedIn || (coverageCheck.end() > listedIn && coverageCheck.isSettled());
        }
        boolean isProof = coverageCheck.end() >= lastTrueIn && coverageCheck.provesAbsenceAt(sites);
        clearedIn = isProof ? Math.max(clearedIn, coverageCheck.end()) : clearedIn;
        // Missed windows come in any order. If a later one has the row, the other hub still holds the page, and this
        // one must not end it.
        return !(hasFired && coverageCheck.isMissed()) && (isProof || (clearedIn != NONE && coverageCheck.isSettled()));
    }

    long clearedIn() {
        return clearedIn;
    }

    /** When it fires unless an answer comes first; the greatest long if it takes an answer. */
    long firesAt(long forMillis) {
        boolean canFire = !hasFired && !awaitsNewWindow && stillTrueIn != NONE;
        if (canFire && forMillis == 0) {
            return Long.MIN_VALUE;
        }
        // A wait counts only as far as a window has the row, or one short burst would fire while the next window is
        // open.
        return canFire && since + forMillis <= stillTrueIn ? since + forMillis : Long.MAX_VALUE;
    }

    void fireIfDue(long forMillis, long time) {
        hasFired |= firesAt(forMillis) <= time;
    }

    Alert snapshot() {
        Alert.State state = hasFired ? Alert.State.FIRING : isInDoubt ? Alert.State.UNDECIDED : Alert.State.PENDING;
        return new Alert(labels, state, values, since, lastTrueIn);
    }

    long fingerprint() {
        return (lastTrueIn * 31 + sites.size()) * 2 + (hasFired ? 1 : 0);
    }

    /** Writes all but its labels and sites. After a restart, it must be seen to be true again before it fires. */
    void write(ByteWriter out) {
        out.signed(since).signed(lastTrueIn).flag(hasFired);
        Alert.writeTexts(values, out);
    }

    static GroupAlert read(SortedMap<String, String> labels, Set<String> sites, ByteReader in) {
        var alert = new GroupAlert(labels, in.signed());
        alert.sites = sites;
        alert.lastTrueIn = in.signed();
        alert.listedIn = alert.lastTrueIn;
        alert.hasFired = in.flag();
        alert.values = Alert.readTexts(in);
        return alert;
    }
}
