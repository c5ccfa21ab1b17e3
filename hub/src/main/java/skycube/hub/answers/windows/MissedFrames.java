package skycube.hub.answers.windows;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import skycube.cube.Now;
import skycube.hub.answers.revisions.AnswerProvenance;
import skycube.hub.answers.revisions.AnswerVersion;
import skycube.hub.ledger.SourceFrames;

/** The frames of one window that a reader from the other hub has seen, and that this hub may never get by itself. */
public final class MissedFrames {
    /** The hub makes up for them until this long after the reader last asked. */
    private static final long PURSUIT_MILLIS = 20_000;

    private final Map<String, List<SourceFrames>> bySite = new TreeMap<>();
    private long awaitedAt = Now.LONG_AGO;
    private long sharpensUntil = Now.LONG_AGO;

    /** A reader waits for an answer that follows that revision. Notes the frames that it needs, once it is covered. */
    void await(AnswerVersion shown, AnswerProvenance after, Now now) {
        if (!shown.follows(after)) {
            AnswerProvenance owed = shown.owedOf(after);
            if (shown.revision().covers(owed)) {
                shown.revisionFor(after).lacking(owed).forEach(bySite::putIfAbsent);
                awaitedAt = now.elapsed();
            }
        }
    }

    /** Those that readers have lately waited for. The caller removes the ones that are no longer missed. */
    public Map<String, List<SourceFrames>> bySite(Now now) {
        if (now.since(awaitedAt) > PURSUIT_MILLIS) {
            bySite.clear();
        }
        return bySite;
    }

    /** Whether the sites are asked for exact totals in place of the frames. */
    public boolean isSharpened(Now now) {
        return now.elapsed() < sharpensUntil;
    }

    void sharpen(Now now) {
        sharpensUntil = now.elapsed() + PURSUIT_MILLIS;
    }
}
