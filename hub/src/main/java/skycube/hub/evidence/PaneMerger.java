package skycube.hub.evidence;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import skycube.cube.Fold;
import skycube.cube.LargeSumConverter;
import skycube.cube.NumberedKeySet;
import skycube.cube.SiteLocation;
import skycube.cube.ViewShape;
import skycube.sql.BoundedGroups;
import skycube.sql.LargeSumBounds;
import skycube.sql.Plan;

/** Adds up the panes of one sliding window. A pane that does not list a group may have up to its cap of it. */
public final class PaneMerger {
    private final Plan plan;
    private final ViewShape shape;
    private final NumberedKeySet keys;
    private final List<PaneGroups> panes;

    public PaneMerger(Plan plan, NumberedKeySet keys, List<PaneGroups> panes) {
        this.plan = plan;
        this.keys = keys;
        this.panes = panes;

        shape = plan.view().shape();
    }

    /** Any thread may call it. */
    public BoundedGroups merge() {
        long[][] known = GroupBounds.empty(shape, shape.width(), keys.size());
        long[][] furthest = known.clone();
        long[] caps = shape.identities();
        for (int measure = 0; measure < shape.width(); measure++) {
            Fold fold = shape.folds().get(measure);
            for (PaneGroups pane : panes) {
                add(
                        pane,
                        fold,
                        (fold == Fold.MIN ? pane.groups().high() : pane.groups().low())[measure],
                        known[measure]);
                caps[measure] = fold.merge(caps[measure], capOf(pane, measure));
            }
            furthest[measure] = isExact(measure) ? known[measure] : furthest(measure);
        }
        GroupBounds bounds = GroupBounds.between(new SiteLocation("", ""), shape, known, furthest, largeSums(furthest));
        return new BoundedGroups(
                keys,
                bounds.low(),
                bounds.high(),
                bounds.large(),
                caps[0] == 0 ? null : BoundsMerger.within(plan, caps));
    }

    private boolean isExact(int measure) {
        return panes.stream()
                .map(PaneGroups::groups)
                .allMatch(pane -> pane.unseen() == null && pane.low()[measure] == pane.high()[measure]);
    }

    private long[] furthest(int measure) {
        Fold fold = shape.folds().get(measure);
        long[] column = new long[keys.size()];
        Arrays.fill(column, fold.identity());
        for (PaneGroups pane : panes) {
            add(
                    pane,
                    fold,
                    (fold == Fold.MIN ? pane.groups().low() : pane.groups().high())[measure],
                    column);
            if (pane.groups().unseen() != null) {
                var listed = new BitSet();
                listedRows(pane).forEach(row -> listed.set(pane.rows()[row]));
                GroupBounds.widen(column, fold, capOf(pane, measure), listed);
            }
        }
        return column;
    }

    /** Adds up again, in full, each sum that has stopped at the greatest long in those columns. */
    private LargeSumBounds largeSums(long[][] columns) {
        var large = new LargeSumBounds();
        IntStream.range(0, shape.width())
                .filter(measure -> shape.folds().get(measure) == Fold.SUM)
                .forEach(measure -> {
                    var sums = new TreeMap<Integer, BigInteger[]>();
                    BigInteger allCaps = panes.stream()
                            .map(pane -> LargeSumConverter.of(capOf(pane, measure)))
                            .reduce(BigInteger.ZERO, BigInteger::add);
                    IntStream.range(0, keys.size())
                            .filter(row -> columns[measure][row] == Fold.UNBOUNDED)
                            .forEach(row -> sums.put(row, new BigInteger[] {BigInteger.ZERO, allCaps}));
                    panes.stream().filter(_ -> !sums.isEmpty()).forEach(pane -> addInFull(pane, measure, sums));
                    sums.forEach((row, ends) -> large.put(measure, row, ends[0], ends[1]));
                });
        return large;
    }

    private void addInFull(PaneGroups pane, int measure, Map<Integer, BigInteger[]> sums) {
        listedRows(pane).forEach(row -> {
            if (sums.get(pane.rows()[row]) instanceof BigInteger[] ends) {
                ends[0] = ends[0].add(pane.groups().leastSum(measure, row));
                ends[1] = ends[1].add(pane.groups().greatestSum(measure, row))
                        .subtract(LargeSumConverter.of(capOf(pane, measure)));
            }
        });
    }

    private long capOf(PaneGroups pane, int measure) {
        Fold fold = shape.folds().get(measure);
        return pane.groups().unseen() instanceof BoundedGroups.Bounds unseen
                ? (fold == Fold.MIN ? unseen.low() : unseen.high())[measure]
                : fold.identity();
    }

    private static void add(PaneGroups pane, Fold fold, long[] totals, long[] column) {

        int[] rows = pane.rows();
        for (int row = 0; row < rows.length; row++) {
            column[rows[row]] = fold.merge(column[rows[row]], totals[row]);
        }
    }

    private static IntStream listedRows(PaneGroups pane) {
        return IntStream.range(0, pane.rows().length);
    }
}
