package skycube.site.views;

import skycube.cube.Span;
import skycube.site.Horizon;

/** The lengths of time that panes come in. Each divides the next. */
enum Grain {
    SLICE(Span.SLICE_MILLIS),
    MINUTE(Horizon.MINUTE_MILLIS),
    HOUR(Horizon.HOUR_MILLIS);

    final long millis;

    Grain(long millis) {
        this.millis = millis;
    }

    /** The span of this grain that holds a time. */
    Span around(long time) {
        long start = Math.floorDiv(time, millis) * millis;
        return new Span(start, start + millis);
    }

    static Grain of(Span span) {
        return span.length() == SLICE.millis ? SLICE : span.length() == MINUTE.millis ? MINUTE : HOUR;
    }
}
