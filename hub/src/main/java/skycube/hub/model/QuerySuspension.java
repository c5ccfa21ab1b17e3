package skycube.hub.model;

import java.util.List;

/**
 * Why a query lacks answers at this hub. It keeps no records from expiring for those, and is tried again by itself.
 *
 * @param lackingWindows the starts of the oldest of them
 */
public record QuerySuspension(String reason, List<Long> lackingWindows) {
    public static final int MOST_WINDOWS = 100;
}
