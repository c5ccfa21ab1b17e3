package skycube.site.views;

import skycube.cube.Span;

/**
 * A read took so long that the newest records of its snapshot expired. The totals that replaced them include later
 * records, so they are of use only to a new read.
 */
public final class StaleSnapshotException extends RuntimeException {
    StaleSnapshotException(Span span) {
        super("the newest records of " + span.start() + " to " + span.end() + " expired while they were being read");
    }
}
