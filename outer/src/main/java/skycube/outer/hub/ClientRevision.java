package skycube.outer.hub;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import skycube.hub.answers.revisions.AnswerProvenance;
import skycube.outer.OuterSqlRunner;
import skycube.outer.UnansweredException;

/** Checks a client's {@code after} when its request comes. A stream keeps the text, and fits it to definitions that do not exist yet. */
public final class ClientRevision {
    private ClientRevision() {}

    /**
     * Returns the text.
     *
     * @throws UnansweredException unless it is null, or a revision of some kind of query with all its parts
     */
    public static @Nullable String checked(@Nullable String text) {
        if (text == null) {
            return null;
        }
        try {
            if (DerivedRevision.isOne(text)) {
                var _ = DerivedRevision.parse(text);
            } else {
                for (String part : text.split(Pattern.quote(OuterSqlRunner.BETWEEN_REVISIONS), -1)) {
                    var _ = AnswerProvenance.parse(part);
                }
            }
            return text;
        } catch (IllegalArgumentException e) {
            throw new UnansweredException(UnansweredException.Reason.INVALID, "after: " + e.getMessage());
        }
    }
}
