package skycube.hub.answers;

import org.jspecify.annotations.Nullable;
import skycube.hub.Answer;

/**
 * An answer, with what it takes to tell whether it may follow another hub's.
 *
 * @param rowsExact whether every listed row is exact, in a query with LIMIT or HAVING
 */
record Shown(Answer answer, Revision revision, boolean rowsExact) {
    static Shown ofFinal(Answer answer) {
        return new Shown(answer, Revision.ofFinal(answer.window()), true);
    }

    Shown remembering(Shown earlier) {
        return new Shown(answer, revision.remembering(earlier.revision), rowsExact);
    }

    boolean follows(@Nullable Revision after) {
        return after == null || revision.follows(after.without(answer.writtenOff()), answer.exact(), rowsExact);
    }
}
