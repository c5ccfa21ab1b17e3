package skycube.site.uplink;

import java.util.Arrays;
import java.util.stream.IntStream;
import skycube.cube.KeyedTotals;

/** Estimates whether so many of a window's groups are large that a bounded listing would cost nearly as much as an exact one. */
final class LargeGroupShare {
    /** A hub has a listing's groups kept exact from this share of the records on. */
    private static final double LARGE_SHARE = 0.0001;

    /** With one large group in so many, a bounded listing costs about a third. See journal/decisions/unwatched-queries.md. */
    private static final int GROUPS_PER_LARGE = 8;

    /** Whether what is withheld stands for all the traffic. It does not once a report has taken out only the larger groups. */
    private boolean isFairSample = true;

    private boolean isHigh;

    void onReport(long sentGroups, int withheldGroups) {
        isFairSample = withheldGroups == 0 || (isFairSample && sentGroups == 0);
    }

    /** Without a fair sample, the last estimate stands. */
    boolean isHigh(WithheldTotals withheld) {
        if (withheld.groups() > withheld.mergedGroups() || withheld.groups() > GROUPS_PER_LARGE / LARGE_SHARE) {
            return false;
        }
        if (isFairSample && withheld.groups() == 0) {
            isHigh = false;
        } else if (isFairSample) {
            KeyedTotals cells = withheld.cells();
            long[] counts = IntStream.range(0, cells.size())
                    .mapToLong(row -> cells.get(row, 0))
                    .toArray();
            double least = LARGE_SHARE * Arrays.stream(counts).sum();
            isHigh =
                    Arrays.stream(counts).filter(count -> count > least).count() > withheld.groups() / GROUPS_PER_LARGE;
        }
        return isHigh;
    }
}
