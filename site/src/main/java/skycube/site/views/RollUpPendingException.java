package skycube.site.views;

import skycube.cube.Span;

/** An answer needs a file of the roll-up that this node lacks, and that a node out of reach may have. */
public final class RollUpPendingException extends RuntimeException {
    RollUpPendingException(Span span) {
        super("this node lacks the roll-up of " + span.start() + " to " + span.end()
                + ", and cannot reach a node that has it");
    }
}
