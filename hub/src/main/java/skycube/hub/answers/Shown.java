package skycube.hub.answers;

import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.hub.Answer;

/**
 * An answer, with what it takes to tell whether it may follow another hub's.
 *
 * @param rowsExact whether every listed row is exact, in a query with LIMIT or HAVING
 * @param staleSince from when on it may lack some reachable site's batches, by this hub's elapsed time
 */
record Shown(Answer answer, Revision revision, boolean rowsExact, long staleSince) {
    static Shown ofFinal(Answer answer) {
        return new Shown(answer, Revision.ofFinal(answer.window()), true, Now.LONG_AGO);
    }

    Shown remembering(Shown earlier) {
        return new Shown(answer, revision.remembering(earlier.revision), rowsExact, staleSince);
    }

    Revision owedOf(Revision after) {
        return revision.owedOf(after, answer.writtenOff());
    }

    boolean follows(@Nullable Revision after) {
        return after == null || revision.follows(owedOf(after), answer.exact(), rowsExact);
    }
}
