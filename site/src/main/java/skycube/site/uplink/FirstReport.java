package skycube.site.uplink;

import java.util.List;

/**
 * What one view must report before the hubs can count some of its windows as covered: a series that has loaded, or the seals of
 * windows that ended between two chains. The 15 s have been running for these since before the chain began.
 *
 * @param sealed the windows whose seals are owed
 * @param groups how many all these windows withhold
 * @param bytes about what they want to send
 */
record FirstReport(ViewReporter channel, List<WindowOutbox> sealed, long groups, long bytes) {
    /** A report of so few groups takes about a millisecond. */
    private static final long CHEAP_GROUPS = 2_000;

    boolean isCheap() {
        return groups <= CHEAP_GROUPS;
    }

    /** Like the views' refreshes, these are sorted by magnitude alone. */
    int magnitude() {
        return Long.SIZE - Long.numberOfLeadingZeros(groups / (CHEAP_GROUPS + 1));
    }
}
