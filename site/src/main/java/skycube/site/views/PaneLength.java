package skycube.site.views;

import skycube.cube.Span;
import skycube.site.RetentionHorizon;

/** The lengths of time that panes come in. Each divides the next. */
enum PaneLength {
    SLICE(Span.SLICE_MILLIS),
    MINUTE(RetentionHorizon.MINUTE_MILLIS),
    HOUR(RetentionHorizon.HOUR_MILLIS);

    final long millis;

    PaneLength(long millis) {
        this.millis = millis;
    }

    /** The span of this grain that holds a time. */
    Span around(long time) {
        long start = Math.floorDiv(time, millis) * millis;
        return new Span(start, start + millis);
    }

    static PaneLength of(Span span) {
        return span.length() == SLICE.millis ? SLICE : span.length() == MINUTE.millis ? MINUTE : HOUR;
    }
}
