package skycube.hub.model;

import java.util.List;
import skycube.cube.WindowSeries;

/**
 * Why a query lacks answers at this hub. It keeps no records from expiring for those, and is tried again by itself.
 *
 * @param lackingWindows the starts of the oldest of them
 */
public record QuerySuspension(String reason, List<Long> lackingWindows) {
    public static final int MOST_WINDOWS = 100;

    /** A window's answer is due within this time of its end. */
    private static final long DUE_MILLIS = 15_000;

    /** Whether it is about the whole query, or about a window whose successor's answer is not yet due at that time. */
    public boolean isCurrent(WindowSeries windows, long time) {
        return lackingWindows.isEmpty()
                || lackingWindows.getLast() + windows.slide() + windows.length() + DUE_MILLIS > time;
    }
}
