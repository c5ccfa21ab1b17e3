package skycube.hub.tails;

import skycube.cube.Span;
import skycube.hub.ledger.WindowId;

/** One site's tail of one view, over a window or a part of one. */
public record TailId(String site, WindowId window) {
    public Span span() {
        return window.window();
    }

    /** The tail of the same site and view over that span. */
    public TailId over(Span span) {
        return new TailId(site, new WindowId(window.view(), span));
    }
}
