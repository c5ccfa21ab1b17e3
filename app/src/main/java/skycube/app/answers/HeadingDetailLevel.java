package skycube.app.answers;

import java.util.Objects;
import skycube.app.http.HttpCall;
import skycube.app.http.Problem;

/** How much an answer's heading says of its sites. */
public enum HeadingDetailLevel {
    /** It has an entry for each site. */
    FULL,
    /** It counts the sites, and names only those whose records the answer may lack. */
    SHORT;

    static HeadingDetailLevel of(HttpCall call) {
        return switch (Objects.requireNonNullElse(call.parameter("heading"), "full")) {
            case "full" -> FULL;
            case "short" -> SHORT;
            default -> throw new Problem(400, "heading: expected \"full\" or \"short\"");
        };
    }
}
