package skycube.hub.model;

import java.util.List;

/**
 * What a site must keep beyond its retention.
 *
 * @param neededFrom this hub has the final answers of the site's windows that start before this
 * @param awaited the sites and the hub that are out of reach, and that it keeps something for
 * @param asRecords whether it cannot know all queries, and so keeps records instead of their totals
 */
public record RetentionHold(long neededFrom, List<String> awaited, boolean asRecords) {
    /** {@code awaited} names no more sites than this, so that the status does not grow with the square of the fleet. */
    public static final int MOST_SITES = 64;
}
