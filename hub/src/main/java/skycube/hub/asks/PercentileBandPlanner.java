package skycube.hub.asks;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.GroupKey;
import skycube.cube.HistogramBuckets;
import skycube.cube.Now;
import skycube.cube.NumberedKeySet;
import skycube.cube.Span;
import skycube.hub.evidence.BoundsMerger;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.ledger.WindowId;
import skycube.sql.BoundedGroups;
import skycube.sql.Plan;
import skycube.wire.FreshnessBudget;
import skycube.wire.OrderMessage.Detail;
import skycube.wire.PercentileBands;
import skycube.wire.RankOrder;

/**
 * Chooses the {@link PercentileBands} around one plan's percentiles, and says when the sites must be told. A percentile that leaves its band has wide bounds for
 * one round trip. Whole sites' percentiles are promised narrow ones at all times, so they get no bands. See journal/decisions/percentile-bands.md.
 */
public final class PercentileBandPlanner {
    /**
     * The quantile p of n values strays by about {@code 20 / sqrt(n * p * (1 - p))} buckets, if they spread as latencies do. A band allows for
     * two and a half times that in a window's first report.
     */
    private static final double STRAY_BUCKETS = 50;

    private static final int LEAST_MARGIN = 2;
    private static final long REMIND_MILLIS = 3_000;

    /** Bands are not narrowed so soon after a change, or two windows could pull them to and fro. */
    private static final long SETTLE_MILLIS = 8_000;

    /** @param isMissed whether an answer is waiting for it */
    public record Order(List<SiteContribution> panel, Detail detail, boolean isMissed) {}

    private static final class Told {
        SortedMap<GroupKey, PercentileBands> bands = new TreeMap<>();
        long changedAt = Now.LONG_AGO;
        long at = Now.LONG_AGO;
    }

    private final Map<String, Told> byPanel = new HashMap<>();

    /** Whether some group has all its values delivered, and a percentile that lies outside its bands. */
    static boolean missesBands(Plan plan, BoundedGroups groups, IntStream rows) {
        return !plan.percentiles().isEmpty()
                && rows.filter(row -> isDelivered(groups, row))
                        .anyMatch(row -> slotsWithValues(plan, groups, row)
                                .anyMatch(slot ->
                                        bucketOf(groups.low()[slot][row]) < bucketOf(groups.high()[slot][row])));
    }

    /**
     * Returns what to tell the sites after that evaluation.
     *
     * @param time the cluster's
     * @param newestChainAt when a site last began a chain, and so lost its orders
     */
    public List<Order> onEvaluated(
            WindowId id, Plan plan, BoundsMerger evidence, long time, long newestChainAt, Now now) {
        Span window = id.window();
        if (!hasBands(plan) || time > window.end() + FreshnessBudget.LIMIT_MILLIS) {

            return List.of();
        }
        double reports = Math.max(1, (Math.min(time, window.end()) - window.start()) / (double) Span.SLICE_MILLIS);
        int planTag = Long.hashCode(plan.fingerprint() + window.length()) & Detail.PLAN_MASK;
        var orders = new ArrayList<Order>();
        rowsByPanel(plan, evidence).forEach((location, rows) -> {
            Told told = byPanel.computeIfAbsent(location, _ -> new Told());
            SortedMap<GroupKey, PercentileBands> bands = bandsOf(plan, evidence, rows, reports, told, now);
            boolean isMissed = !mayBeRough(evidence.windowKeys())
                    && missesBands(plan, evidence.groups(), rows.stream().mapToInt(row -> row));
            boolean isStale =
                    !bands.isEmpty() && (newestChainAt > told.at || now.since(told.at) > Detail.LIFE_MILLIS / 3);
            told.changedAt = bands.equals(told.bands) ? told.changedAt : now.elapsed();
            if (!bands.equals(told.bands) || isStale || (isMissed && now.since(told.at) > REMIND_MILLIS)) {
                told.bands = bands;
                told.at = now.elapsed();
                orders.add(new Order(
                        evidence.contributions(rows.getFirst()), new Detail(id.view(), planTag, bands), isMissed));
            }
        });
        return orders;
    }

    /** Whether so many groups may cross in rough histograms, which no order makes finer. */
    static boolean mayBeRough(NumberedKeySet groups) {
        return groups.size() > RankOrder.FEW_GROUPS;
    }

    private static boolean hasBands(Plan plan) {
        return !plan.percentiles().isEmpty()
                && plan.listsAll()
                && !(plan.view().keys().isEmpty() && plan.view().filter().equals(Filter.all()));
    }

    /** In a window with many groups it takes the first, which are those that the sites keep. */
    private static Map<String, List<Integer>> rowsByPanel(Plan plan, BoundsMerger evidence) {
        var rows = new LinkedHashMap<String, List<Integer>>();
        long[] records = evidence.groups().low()[0];
        for (int row = 0; row < records.length; row++) {
            if (evidence.windowRow(row) < Detail.MAX_GROUPS && records[row] > 0) {
                rows.computeIfAbsent(
                                BoundsMerger.locatorOf(plan)
                                        .apply(evidence.contributions(row)
                                                .getFirst()
                                                .place()),
                                _ -> new ArrayList<>())
                        .add(row);
            }
        }
        return rows;
    }

    private static SortedMap<GroupKey, PercentileBands> bandsOf(
            Plan plan, BoundsMerger evidence, List<Integer> rows, double reports, Told told, Now now) {
        BoundedGroups groups = evidence.groups();
        var bands =
                new TreeMap<GroupKey, PercentileBands>(told.bands.size() > Detail.MAX_GROUPS ? Map.of() : told.bands);
        for (int row : rows) {
            GroupKey name = evidence.name(row);
            if (isDelivered(groups, row) && name.bytes().length <= Detail.MAX_NAME_BYTES) {
                PercentileBands old = bands.getOrDefault(name, PercentileBands.NONE);
                PercentileBands wanted = around(plan, groups, row, reports);
                if (!old.includes(around(plan, groups, row, 0))) {
                    bands.put(name, old.with(wanted));
                } else if (2 * old.size() > 3 * wanted.size() && now.since(told.changedAt) > SETTLE_MILLIS) {
                    bands.put(name, wanted);
                }
            }
        }
        return bands;
    }

    /** @param reports how many have brought the window's values; 0 for no room to stray */
    private static PercentileBands around(Plan plan, BoundedGroups groups, int row, double reports) {
        int width = plan.view().measures().size();
        return slotsWithValues(plan, groups, row)
                .mapToObj(slot -> {
                    Plan.Percentile percentile = plan.percentiles().get(slot - width);
                    double p = Math.abs(percentile.fraction());
                    double weight = groups.low()[percentile.counter()][row] * p * (1 - p);
                    int margin = reports == 0
                            ? 0
                            : LEAST_MARGIN + (int) (STRAY_BUCKETS / Math.sqrt(Math.max(1, weight / reports)));
                    return PercentileBands.between(
                            bucketOf(groups.low()[slot][row]) - margin, bucketOf(groups.high()[slot][row]) + margin);
                })
                .reduce(PercentileBands.NONE, PercentileBands::with);
    }

    private static IntStream slotsWithValues(Plan plan, BoundedGroups groups, int row) {
        int width = plan.view().measures().size();
        return IntStream.range(width, groups.low().length)
                .filter(slot ->
                        plan.percentiles().get(slot - width).values().most(groups.low(), groups.high(), row) > 0);
    }

    private static boolean isDelivered(BoundedGroups groups, int row) {
        return groups.low()[0][row] == groups.high()[0][row];
    }

    private static int bucketOf(long value) {
        return HistogramBuckets.of(Math.clamp(value, 0, Column.MAX_INTEGER));
    }
}
