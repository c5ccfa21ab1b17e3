package skycube.site.uplink;

import skycube.cube.Span;
import skycube.cube.WindowSeries;

/** A series of windows that gets every increment of its view. */
final class TrackedWindowSeries {
    final WindowSeries demanded;
    /** The demanded windows, less the first ones if the cube can no longer give those. */
    WindowSeries series;
    /** The windows that have not been sealed here yet. */
    WindowSeries open;
    /** Whether its first windows have loaded, so that reports speak for it. */
    boolean ready;

    /** Whether it leaves out old open windows that are demanded, so that the present ones need not wait for those. */
    final boolean isPartial;

    TrackedWindowSeries(WindowSeries series, boolean isPartial) {
        this.isPartial = isPartial;
        this.demanded = series;
        this.series = series;
        this.open = series;
    }

    /** Whether it has all the windows of the other, and earlier ones. */
    boolean extendsBack(TrackedWindowSeries other) {
        WindowSeries later = other.series;
        return series.slide() == later.slide()
                && series.first() < later.first()
                && series.has(later.window(later.first()));
    }

    /** The part of it whose windows end after that time. */
    TrackedWindowSeries endingAfter(long time) {
        var part = new TrackedWindowSeries(open.endingAfter(time), true);
        part.ready = ready;
        return part;
    }

    void skipThrough(Span window) {
        series = series.endingAfter(window.end());
        open = open.endingAfter(window.end());
    }
}
