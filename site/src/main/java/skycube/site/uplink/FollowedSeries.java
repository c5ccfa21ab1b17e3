package skycube.site.uplink;

import skycube.cube.Series;
import skycube.cube.Span;

/** A series of windows that gets every increment of its view. */
final class FollowedSeries {
    final Series demanded;
    /** The demanded windows, less the first ones if the cube can no longer give those. */
    Series series;
    /** The windows that have not been sealed here yet. */
    Series open;
    /** Whether its first windows have loaded, so that reports speak for it. */
    boolean ready;

    FollowedSeries(Series series) {
        this.demanded = series;
        this.series = series;
        this.open = series;
    }

    void skipThrough(Span window) {
        series = series.endingAfter(window.end());
        open = open.endingAfter(window.end());
    }
}
