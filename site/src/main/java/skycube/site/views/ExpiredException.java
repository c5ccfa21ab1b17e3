package skycube.site.views;

import skycube.cube.Span;
import skycube.site.LostRecordsException;

/** A span was asked for whose records are gone, and which no pane can answer. */
public final class ExpiredException extends RuntimeException {
    public ExpiredException(Span span, long keptFrom) {
        super("the records of " + span.start() + " to " + span.end() + " have expired: this site keeps those from "
                + keptFrom + " on");
    }

    ExpiredException(Span span, LostRecordsException cause) {
        super("the records of " + span.start() + " to " + span.end() + " are gone: " + cause.getMessage(), cause);
    }
}
