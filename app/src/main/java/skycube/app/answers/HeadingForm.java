package skycube.app.answers;

import java.util.Objects;
import skycube.app.http.Call;
import skycube.app.http.Problem;

/** How much an answer's heading says of its sites. */
public enum HeadingForm {
    /** It has an entry for each site. */
    FULL,
    /** It counts the sites, and names only those whose records the answer may lack. */
    SHORT;

    static HeadingForm of(Call call) {
        return switch (Objects.requireNonNullElse(call.parameter("heading"), "full")) {
            case "full" -> FULL;
            case "short" -> SHORT;
            default -> throw new Problem(400, "heading: expected \"full\" or \"short\"");
        };
    }
}
