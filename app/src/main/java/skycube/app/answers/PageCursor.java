package skycube.app.answers;

import java.util.HexFormat;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import skycube.app.http.Problem;
import skycube.cube.Digest;
import skycube.hub.model.Answer;
import skycube.outer.ReaderScope;

/**
 * Where the next page of an answer begins. Its text is {@code PIN-OFFSET}, followed by {@code .SELECTION} if the rows are
 * sorted or searched.
 *
 * @param pinId names one revision among the {@link PinnedAnswers} of its reader
 */
record PageCursor(String pinId, int offset, RowSelection selection) {
    private static final String FINAL = "final_";
    private static final Pattern TEXT = Pattern.compile("((?:" + FINAL + ")?[0-9a-f]{16})-(\\d{1,9})(?:\\.([\\w-]+))?");

    static PageCursor parse(String text) {
        Matcher parts = TEXT.matcher(text);
        if (!parts.matches()) {
            throw new Problem(400, "cursor: pass one from an earlier page, unchanged");
        }
        RowSelection selection = parts.group(3) == null ? RowSelection.ALL : RowSelection.decode(parts.group(3));
        return new PageCursor(parts.group(1), Integer.parseInt(parts.group(2)), selection);
    }

    String text() {
        return pinId + "-" + offset + (selection.equals(RowSelection.ALL) ? "" : "." + selection.encoded());
    }

    /**
     * What follows the id in the key under which a node keeps a reader's pin. Each token has pins of its own, so another's
     * cursor finds nothing for it, and it cannot keep another's pin alive.
     */
    static String keySuffixOf(ReaderScope scope) {
        return scope.owner().isEmpty() ? "" : "_" + HexFormat.of().toHexDigits(Digest.of(scope.owner()));
    }

    static boolean isFinalId(String pinId) {
        return pinId.startsWith(FINAL);
    }

    /**
     * The id under which every node pins a final answer, or null for any other answer. A final's rows follow from its plan,
     * its window and what it covers of each site. So neither a write-off nor another query under the same name can give other
     * rows the same id.
     */
    static @Nullable String finalId(AnswerHeading heading, HeadingDetailLevel form, Answer answer) {
        OptionalLong fingerprint = answer.rows().fingerprint();
        if (fingerprint.isEmpty() || !answer.isFinal()) {
            return null;
        }
        String fullHeading = form == HeadingDetailLevel.FULL
                ? ""
                : AnswerHeading.of(heading.query(), answer, HeadingDetailLevel.FULL)
                        .before();
        String identity = fingerprint.getAsLong() + " " + answer.rows().count() + " " + heading.before() + fullHeading;
        return FINAL + HexFormat.of().toHexDigits(Digest.of(identity));
    }
}
