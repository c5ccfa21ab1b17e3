package skycube.site.views;

import skycube.cube.Span;

/** An answer needs a file of the roll-up that this node lacks, and that another node may have. */
public final class RollUpPendingException extends RuntimeException {
    RollUpPendingException(Span span) {
        super("this node lacks the roll-up of " + span.start() + " to " + span.end()
                + ", and cannot get it from another node just now");
    }
}
