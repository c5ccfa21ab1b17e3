package skycube.hub.asks;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import skycube.cube.View;
import skycube.hub.evidence.GroupExclusionCheck;
import skycube.sql.BoundedGroups;
import skycube.sql.Plan;
import skycube.sql.Result;

/**
 * Finds the groups that decide an answer, and how little the sites must withhold of all other groups for those not to
 * matter.
 *
 * @param candidates rows that may be in the answer and are not exact
 * @param watch rows worth keeping exact while the window is open
 * @param blur of the rows that readers will look at
 * @param limit if the caps on one measure add up to no more than this, no unnamed group can be in the answer
 * @param isCrowded whether so many groups pass a floor that most should cross only as they grow
 */
public record DecidingGroups(
        int[] candidates, int[] watch, Blur blur, Optional<WithholdingLimit> limit, boolean isCrowded) {
    /** A listing promises every group with this share of the records. */
    static final double LISTED_SHARE = 0.0002;
    /**
     * Groups are watched from half of that on, and sites withhold less than the other half, so none can slip between.
     */
    private static final double WATCHED_SHARE = LISTED_SHARE / 2;

    public static final float WITHHELD_SHARE = (float) (0.9 * WATCHED_SHARE);
    static final double PROMISED_WIDTH = 0.02;

    /**
     * A ranking looks at this many rows for each that it shows. Where totals fall off slowly, as among a flood's requests, each
     * candidate that is spared costs many groups under a lower cap. See journal/bugs/0.1.0/flood-widens-top-list.md.
     */
    static final int DEPTH = 4;

    private static final int MOST_WATCHED = 4_000;
    /** Up to this many rows of a query with HAVING are kept exact in an open window. It is as many as a rule has alerts. */
    private static final int CROWD = 1_000;

    /**
     * The most that the names in one answer's orders or asks may take of the heap. Names come from records, so anybody
     * can make them long.
     */
    public static final int MOST_NAME_BYTES = 4 << 20;

    public static final DecidingGroups NONE =
            new DecidingGroups(new int[0], new int[0], Blur.NONE, Optional.empty(), false);

    public enum Blur {
        NONE,
        /** Some are not exact. */
        SLIGHT,
        /** Some are wider than was promised, and watching them will mend that. */
        WIDE
    }

    /** Takes time in proportion to the groups; any thread may call it. */
    public static DecidingGroups of(Plan plan, BoundedGroups groups, Result result, long[] totals) {
        if (plan.listsRecords()) {
            return NONE; // The sites send all their lines unasked.
        }
        long records = totals[0];
        long[] counts = groups.low()[0];
        long[] mostCounts = groups.high()[0];
        if (plan.listsAll()) {
            int[] large = groups.unseen() == null
                    ? new int[0]
                    : IntStream.range(0, counts.length)
                            // Early in a window even one record has that share, and a flood's names would crowd the
                            // list.
                            .filter(row -> counts[row] > Math.max(1, WATCHED_SHARE * records))
                            .toArray();
            double listed = Math.max(2, LISTED_SHARE * records);
            boolean blurred = (groups.unseen() != null && groups.unseen().high()[0] >= listed)
                    || Arrays.stream(large).anyMatch(row -> counts[row] < mostCounts[row] && mostCounts[row] >= listed);
            int[] candidates = plan.percentiles().isEmpty() || result.exact() ? new int[0] : result.undecided();
            long withheld = (long) (WITHHELD_SHARE * records);
            return new DecidingGroups(
                    candidates,
                    withinNameBytes(groups, large),
                    blurred
                            ? Blur.WIDE
                            : !PercentileBandPlanner.mayBeRough(groups.keys())
                                            && PercentileBandPlanner.missesBands(
                                                    plan, groups, IntStream.range(0, counts.length))
                                    ? Blur.SLIGHT
                                    : Blur.NONE,
                    Optional.of(WithholdingLimit.plain(0, withheld, withheld, withheld)),
                    false);
        }
        int shown = Math.min(plan.limit().orElse(MOST_WATCHED), MOST_WATCHED);
        int[] leaders = result.leaders(DEPTH * shown);
        int[] candidates = result.exact() ? new int[0] : result.undecided();
        var exclusion = new GroupExclusionCheck(plan, result, totals);
        Optional<WithholdingLimit> limit = new LimitSearch(plan, exclusion, totals).best(groups, leaders);
        if (plan.limit().isEmpty()
                && leaders.length > CROWD
                && limit.filter(floor -> !floor.isRelative()
                                && exclusion.isIn(floor.measure(), floor.most() + floor.most() / 64 + 1))
                        .isPresent()) {
            int[] large = IntStream.range(0, counts.length)
                    .filter(row -> counts[row] > Math.max(1, records / CROWD))
                    .toArray();
            return new DecidingGroups(candidates, withinNameBytes(groups, large), Blur.NONE, limit, true);
        }
        long[] promise = groups.high()[limit.map(WithholdingLimit::sizeMeasure).orElse(0)];
        IntArrays.unstableSort(candidates, (a, b) -> Long.compare(promise[b], promise[a]));
        boolean areFew = candidates.length <= (long) DEPTH * shown + 32;
        int[] watch = IntStream.concat(
                        Arrays.stream(leaders).limit(shown + shown / 5 + 2L),
                        areFew ? Arrays.stream(candidates) : leadersAmong(candidates, leaders))
                .distinct()
                // Under a low threshold any name of a flood may qualify, and they are too many to be named to the
                // sites.
                .filter(row -> plan.limit().isPresent() || counts[row] > 1)
                .limit(MOST_WATCHED)
                .toArray();
        Blur blur = plan.limit().isEmpty()
                ? Blur.NONE
                : blurOf(plan, groups, Arrays.copyOf(leaders, Math.min(shown, leaders.length)), candidates, areFew);
        return new DecidingGroups(candidates, withinNameBytes(groups, watch), blur, limit, false);
    }

    /** The others will be ruled out as the caps fall. Asking for them batch after batch would keep the caps from crossing. */
    private static IntStream leadersAmong(int[] candidates, int[] leaders) {
        var leading = new IntOpenHashSet(leaders);
        return Arrays.stream(candidates).filter(leading::contains);
    }

    private static int[] withinNameBytes(BoundedGroups groups, int[] rows) {
        int count = 0;
        for (long bytes = 0; count < rows.length && bytes < MOST_NAME_BYTES; count++) {
            bytes += groups.keys().length(rows[count]);
        }
        return Arrays.copyOf(rows, count);
    }

    /** @param areWatched whether all the candidates are. Where thousands tie, waiting for a few of them is no use. */
    private static Blur blurOf(Plan plan, BoundedGroups groups, int[] leaders, int[] candidates, boolean areWatched) {
        if (Arrays.stream(candidates).anyMatch(row -> isWide(plan, groups, row))) {
            return areWatched || Arrays.stream(leaders).anyMatch(row -> isWide(plan, groups, row))
                    ? Blur.WIDE
                    : Blur.SLIGHT;
        }
        return Arrays.stream(leaders).anyMatch(row -> groups.low()[0][row] < groups.high()[0][row])
                ? Blur.SLIGHT
                : Blur.NONE;
    }

    /** A row that is not among the leaders by its estimate may still truly be, and is then owed narrow bounds. */
    private static boolean isWide(Plan plan, BoundedGroups groups, int row) {
        List<View.Measure> measures = plan.view().measures();
        return IntStream.range(0, measures.size())
                .filter(slot -> measures.get(slot).fold().isAdditive())
                .anyMatch(slot -> groups.most(slot, row) > (1 + PROMISED_WIDTH) * groups.least(slot, row));
    }
}
