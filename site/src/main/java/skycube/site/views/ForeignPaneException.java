package skycube.site.views;

import java.io.IOException;

/** A pane file is intact, but was made from another history of the log. */
final class ForeignPaneException extends IOException {
    ForeignPaneException(long expectedSeal, long foundSeal) {
        super("the position of the seal: expected " + expectedSeal + ", found " + foundSeal);
    }
}
