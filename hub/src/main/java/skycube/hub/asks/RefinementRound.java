package skycube.hub.asks;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.cube.DistributionValueRange;
import skycube.cube.Fold;
import skycube.cube.GroupKey;
import skycube.cube.HistogramBuckets;
import skycube.cube.RangeSplit.Piece;
import skycube.hub.evidence.BoundsMerger;
import skycube.hub.evidence.PercentileBounds;
import skycube.hub.ledger.Histograms;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.ledger.SiteTotalsByRow;
import skycube.hub.ledger.WindowId;
import skycube.sql.BoundedGroups;
import skycube.sql.Plan;
import skycube.sql.Result;
import skycube.wire.KeyBloomFilter;
import skycube.wire.OrderMessage.Ask;
import skycube.wire.RankOrder;
import skycube.wire.SendThreshold;

/**
 * Works out the next round of asks for a sealed window. The rounds first lower the caps until no unnamed group can be
 * in the answer, then fetch the candidates by name, and last split the buckets that hold a percentile, or go on with the {@link RankSearches}. Where no cap
 * rules anything out (a ranking by a ratio, the smallest groups, a listing), the sites send all. Each round asks for
 * something new, so the rounds end.
 */
public final class RefinementRound {
    /** Beyond this many, lowering the caps is cheaper than naming the candidates. */
    private static final int MOST_NAMES = 4_000;

    /** A name and its reply cost about as much as this many groups that cross unasked. No group has less than a record. */
    private static final int RECORDS_PER_NAME = 3;

    private static final int MOST_RANGES = 20_000;

    private final Plan plan;
    private final BoundsMerger evidence;
    private final DecidingGroups focus;
    private final Map<String, Draft> drafts = new TreeMap<>();
    private final Map<SiteTotalsByRow, Histograms> histograms = new IdentityHashMap<>();
    private long nameBytes;

    private record Draft(
            Set<SendThreshold> sieves,
            Set<GroupKey> groups,
            Set<DistributionValueRange> ranges,
            List<KeyBloomFilter> filters,
            List<RankOrder> ranks) {}

    private RefinementRound(Plan plan, BoundsMerger evidence, DecidingGroups focus) {
        this.plan = plan;
        this.evidence = evidence;
        this.focus = focus;
    }

    /**
     * By site. It reads the sites' totals as they are now, so that what has come meanwhile is not asked for again.
     *
     * @param usesFilters whether a site has too many single records to send them, so that no cap may go below one
     */
    public static Map<String, Ask> of(
            WindowId id,
            Plan plan,
            BoundsMerger evidence,
            Result result,
            DecidingGroups focus,
            RankSearches ranks,
            boolean usesFilters) {
        var refinement = new RefinementRound(plan, evidence, focus);
        if (plan.listsAll()) {
            refinement.askOfEach(_ -> SendThreshold.OPEN);
            refinement.name(focus.watch(), true);
        } else if (!mayLackRows(evidence, result)) {
            refinement.settleCandidates(!usesFilters);
        } else if (usesFilters) {
            evidence.panels().forEach(panel -> refinement.ruleOutByFilters(panel, result));
        } else {
            refinement.ruleOutUnnamed(result.count());
        }
        if (ranks.areInCharge(plan, focus)) {
            ranks.orders(plan)
                    .forEach((site, orders) -> refinement.draft(site).ranks.addAll(orders));
        } else {
            refinement.split();
        }
        return refinement.asks(id);
    }

    /** Whether the answer waits for unnamed groups to be ruled out, and {@link BloomFilterRounds} could do that. */
    public static boolean canUseFilters(Plan plan, BoundsMerger evidence, Result result) {
        var refinement = new RefinementRound(plan, evidence, DecidingGroups.NONE);
        return !plan.listsAll()
                && mayLackRows(evidence, result)
                && evidence.panels().stream()
                        .allMatch(panel -> new BloomFilterRounds(
                                        plan,
                                        result,
                                        refinement.withholding(panel.stream()).toList())
                                .canRuleOut());
    }

    /**
     * While some sites have yet to seal. Steering no longer reaches those that have, so their candidates are asked for.
     */
    public static Map<String, Ask> namesOnly(WindowId id, Plan plan, BoundsMerger evidence, DecidingGroups focus) {
        var refinement = new RefinementRound(plan, evidence, focus);
        if (focus.candidates().length <= focus.watch().length) {
            refinement.name(focus.candidates(), false);
        }
        return refinement.asks(id);
    }

    /** For a listing: its large groups, from the sites that have sealed the window and not yet made them exact. */
    public static Map<String, Ask> largeGroups(WindowId id, Plan plan, BoundsMerger evidence, DecidingGroups focus) {
        var refinement = new RefinementRound(plan, evidence, focus);
        refinement.name(focus.watch(), false);
        return refinement.asks(id);
    }

    private Map<String, Ask> asks(WindowId id) {
        var asks = new TreeMap<String, Ask>();
        drafts.forEach((site, draft) -> asks.put(
                site,
                new Ask(
                        id.view(),
                        id.window(),
                        false,
                        List.copyOf(draft.sieves),
                        List.copyOf(draft.groups),
                        List.copyOf(draft.ranges),
                        draft.filters,
                        draft.ranks)));
        return asks;
    }

    private void ruleOutUnnamed(int rows) {
        if (focus.limit().isEmpty()) {
            boolean lacksRows = rows < plan.limit().orElse(0) && !plan.hasHaving();
            askOfEach(site -> new SendThreshold(0, lacksRows ? site.cap(0) / 4 : 0, 0));
            return;
        }
        lowerCaps(focus.limit().get(), 1);
        boolean canAllReply = evidence.panels().stream()
                .flatMap(List::stream)
                .allMatch(site -> site.isComplete() || site.caps() == null);
        if (drafts.isEmpty() && canAllReply) {
            lowerCaps(focus.limit().get(), 0.5);
        }
        if (drafts.isEmpty() && canAllReply) {
            askOfEach(_ -> SendThreshold.OPEN);
        }
    }

    private static boolean mayLackRows(BoundsMerger evidence, Result result) {
        return evidence.groups().unseen() instanceof BoundedGroups.Bounds unseen && !result.excludes(unseen);
    }

    private void ruleOutByFilters(List<SiteContribution> panel, Result result) {
        List<SealedSiteThresholds> sites = withholding(panel.stream()).toList();
        List<SealedSiteThresholds> tooHigh =
                sites.stream().filter(site -> site.greatestCap(0) > 1).toList();
        tooHigh.forEach(site -> draft(site.contribution()).sieves.add(new SendThreshold(0, 1, 0)));
        var rounds = new BloomFilterRounds(plan, result, sites);
        if (tooHigh.isEmpty() && !rounds.isDone()) {
            Map<SealedSiteThresholds, KeyBloomFilter> filters = rounds.next();
            filters.forEach((site, filter) -> draft(site.contribution()).filters.add(filter));
            if (filters.isEmpty()) {
                sites.forEach(site -> draft(site.contribution()).sieves.add(SendThreshold.OPEN));
            }
        }
    }

    /** Lower caps rule out many candidates at once. The rest are named, unless all that a site withholds costs less than the names. */
    private void settleCandidates(boolean mayLowerCaps) {
        boolean areMany =
                focus.candidates().length > MOST_NAMES + 4L * plan.limit().orElse(0);
        if (areMany && mayLowerCaps) {
            focus.limit().ifPresent(limit -> lowerCaps(limit, 0.5));
        }
        if (drafts.isEmpty()) {
            Map<String, Long> lacking = Arrays.stream(focus.candidates())
                    .boxed()
                    .flatMap(this::sitesLacking)
                    .collect(Collectors.groupingBy(SiteContribution::site, Collectors.counting()));
            withholding(evidence.panels().stream().flatMap(List::stream))
                    .filter(site -> site.records() <= RECORDS_PER_NAME * lacking.getOrDefault(site.name(), 0L))
                    .forEach(site -> draft(site.contribution()).sieves.add(SendThreshold.OPEN));
            name(focus.candidates(), false);
        }
    }

    /** Brings each site's cap down to its part of the limit, and to that fraction of what it is. A site's part follows its traffic. */
    private void lowerCaps(WithholdingLimit found, double fraction) {
        int by = found.sizeMeasure();
        for (List<SiteContribution> panel : evidence.panels()) {
            WithholdingLimit limit = found.fittedTo(panel, plan);
            double all = Math.max(
                    1,
                    panel.stream()
                            .mapToDouble(one -> OpenWindowSteering.totalOf(one, by))
                            .sum());
            withholding(panel.stream()).forEach(site -> {
                double part = limit.isShared(plan) ? OpenWindowSteering.totalOf(site.contribution(), by) / all : 1;
                site.lowered(limit, part, fraction)
                        .ifPresent(
                                threshold -> draft(site.contribution()).sieves.add(threshold));
            });
        }
    }

    private void askOfEach(Function<SealedSiteThresholds, SendThreshold> threshold) {
        withholding(evidence.panels().stream().flatMap(List::stream))
                .forEach(site -> draft(site.contribution()).sieves.add(threshold.apply(site)));
    }

    private Stream<SealedSiteThresholds> withholding(Stream<SiteContribution> sites) {
        return sites.filter(site -> site.isComplete() && site.caps() != null)
                .map(site -> new SealedSiteThresholds(site, plan.view().shape()));
    }

    /** Returns the sites that could make that row exact, and have not been asked for all. */
    private Stream<SiteContribution> sitesLacking(int row) {
        return evidence.contributions(row).stream()
                .filter(site ->
                        site.isComplete() && !requireNonNull(site.siteTotals()).isExact(evidence.windowRow(row)))
                .filter(site -> plan.listsAll()
                        || !(drafts.get(site.site()) instanceof Draft draft
                                && draft.sieves.contains(SendThreshold.OPEN)));
    }

    /**
     * @param ifPressed only of sites that will be long in sending all, so that the large groups need not wait for that
     */
    private void name(int[] rows, boolean ifPressed) {
        for (int i = 0; i < rows.length && hasRoomForNames(); i++) {
            int row = rows[i];
            List<SiteContribution> lacking = sitesLacking(row)
                    .filter(site -> !ifPressed || site.isPressed())
                    .toList();
            if (!lacking.isEmpty()) {
                GroupKey name = nameOf(row);
                lacking.forEach(contribution -> draft(contribution).groups.add(name));
            }
        }
    }

    /** What one round has no room for is asked in the next. */
    private boolean hasRoomForNames() {
        return nameBytes < DecidingGroups.MOST_NAME_BYTES;
    }

    private GroupKey nameOf(int row) {
        GroupKey name = evidence.name(row);
        nameBytes += name.bytes().length;
        return name;
    }

    private void split() {
        BoundedGroups groups = evidence.groups();
        int firstSlot = plan.view().measures().size();
        int ranges = 0;
        for (int row : plan.percentiles().isEmpty() ? new int[0] : focus.candidates()) {
            for (int i = 0; i < plan.percentiles().size() && ranges < MOST_RANGES && hasRoomForNames(); i++) {
                long low = groups.low()[firstSlot + i][row];
                long high = groups.high()[firstSlot + i][row];
                if (low < high && groups.low()[0][row] == groups.high()[0][row]) {

                    ranges += split(row, plan.percentiles().get(i).distribution(), low, high);
                }
            }
        }
    }

    private int split(int row, int distribution, long low, long high) {
        List<SiteContribution> contributions = evidence.contributions(row).stream()
                .filter(contribution -> contribution.siteTotals() != null)
                .toList();
        // One site's unsplit bucket would keep the bounds as wide as they are.
        if (!contributions.stream().allMatch(SiteContribution::isComplete)) {
            return 0;
        }
        GroupKey name = nameOf(row);
        // The group's count is exact, so an open end means that a site has sent it without its histogram.
        boolean lacksValues = high == Fold.UNBOUNDED;
        int bucket = HistogramBuckets.of(lacksValues ? 0 : low);
        List<SiteContribution> coarse = contributions.stream()
                .filter(site ->
                        lacksValues || !histogramsOf(site, distribution).resolves(evidence.windowRow(row), bucket))
                .toList();
        if (!coarse.isEmpty()) {
            coarse.forEach(site -> draft(site).ranges.add(DistributionValueRange.all(distribution, name)));
            return 1;
        }
        for (SiteContribution contribution : contributions) {
            for (Piece piece : PercentileBounds.pieces(
                    requireNonNull(contribution.siteTotals()), distribution, evidence.windowRow(row), name, bucket)) {
                if (piece.low() < piece.high() && piece.low() <= high && piece.high() >= low) {
                    draft(contribution)
                            .ranges
                            .add(new DistributionValueRange(distribution, name, piece.low(), piece.high()));
                }
            }
        }
        return 1;
    }

    private Histograms histogramsOf(SiteContribution site, int distribution) {
        return histograms.computeIfAbsent(
                requireNonNull(site.siteTotals()).histogram(distribution), tally -> new Histograms(List.of(tally)));
    }

    private Draft draft(SiteContribution contribution) {
        return draft(contribution.site());
    }

    private Draft draft(String site) {
        return drafts.computeIfAbsent(
                site,
                _ -> new Draft(
                        new LinkedHashSet<>(),
                        new LinkedHashSet<>(),
                        new LinkedHashSet<>(),
                        new ArrayList<>(),
                        new ArrayList<>()));
    }
}
