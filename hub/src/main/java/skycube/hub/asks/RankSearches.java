package skycube.hub.asks;

import static java.util.Objects.requireNonNull;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.CorruptException;
import skycube.hub.asks.RankSearch.SiteCounts;
import skycube.hub.evidence.BoundsMerger;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.ledger.SiteTotals;
import skycube.hub.ledger.SiteTotalsByRow;
import skycube.sql.Plan;
import skycube.wire.RankOrder;
import skycube.wire.RankReply;

/**
 * The {@link RankSearch}es of one evaluation: one for each panel whose sites have all sealed the window and sent all their groups.
 *
 * <p>An answer has nothing of a search until that has ended. What it then has follows from replies that are stored with the sites' totals,
 * so it cannot regress at equal coverage. The next evaluation takes over the searches only to save playing them again.
 */
public final class RankSearches {
    public static final RankSearches NONE = new RankSearches(List.of(), false);

    private static final Logger LOG = LoggerFactory.getLogger(RankSearches.class);

    /** A search with more slots would take over 100 MB at each end, so such a window is merged on disk instead. */
    private static final long MAX_SLOTS = 1 << 20;

    /** Any one thread at a time may use it. */
    private static final class Panel {
        final int number;
        final List<String> names;

        /** Totals that are read from the disk anew may number their groups differently. */
        final List<WeakReference<SiteTotals>> totals;

        final List<Map<Long, RankReply>> replies;

        /** Present from the first replies until the search is made of them. */
        @Nullable
        List<SiteCounts> counts;

        @Nullable
        RankSearch search;

        boolean isBroken;

        /** Whether an earlier evaluation has ordered the round before the present one. */
        boolean goesOn;

        Panel(int number, List<SiteContribution> sites) {
            this.number = number;
            names = sites.stream().map(SiteContribution::site).toList();
            totals = sites.stream()
                    .map(site -> new WeakReference<>(totalsOf(site)))
                    .toList();
            replies = sites.stream().map(site -> totalsOf(site).rankReplies()).toList();
        }

        boolean isOver(List<SiteContribution> sites) {
            return sites.size() == totals.size()
                    && IntStream.range(0, sites.size())
                            .allMatch(at -> totals.get(at).refersTo(totalsOf(sites.get(at))));
        }

        List<RankOrder> ordersTo(int site, RankOrder first) {
            List<RankOrder> orders = search == null ? List.of(first) : search.ordersTo(site);
            return orders.isEmpty()
                            || RankReply.join(orders.getLast(), replies.get(site))
                                    .isPresent()
                    ? List.of()
                    : orders;
        }
    }

    private final List<Panel> panels;
    private final boolean hasAllPanels;

    private RankSearches(List<Panel> panels, boolean hasAllPanels) {
        this.panels = panels;
        this.hasAllPanels = hasAllPanels;
    }

    /** Reads the window's totals, which must not change meanwhile. Nobody may use the earlier searches afterwards. */
    public static RankSearches gather(Plan plan, BoundsMerger evidence, RankSearches earlier) {
        if (plan.percentiles().isEmpty() || evidence.windowKeys().size() <= RankOrder.FEW_GROUPS) {
            return NONE;
        }
        boolean hasAllPanels = true;
        var panels = new ArrayList<Panel>();
        RankOrder first = RankSearch.firstOrder(plan);
        for (int number = 0; number < evidence.panels().size(); number++) {
            List<SiteContribution> sites = evidence.panels().get(number).stream()
                    .filter(site -> site.records() > 0)
                    .toList();
            boolean isReady = sites.stream().allMatch(site -> site.isComplete() && !site.withholds());
            hasAllPanels &= isReady;
            if (isReady && !sites.isEmpty()) {
                var panel = new Panel(number, sites);
                earlier.panels.stream().filter(old -> old.isOver(sites)).forEach(old -> {
                    panel.search = old.search;
                    panel.goesOn = old.goesOn;
                    panel.isBroken = old.isBroken;
                });
                panel.isBroken |= panel.search == null
                        && (long) evidence.windowKeys().size()
                                        * plan.percentiles().size()
                                > MAX_SLOTS;
                if (panel.search == null
                        && !panel.isBroken
                        && panel.replies.stream().allMatch(replies -> replies.containsKey(first.id()))) {
                    panel.counts =
                            sites.stream().map(site -> countsOf(plan, site)).toList();
                }
                panels.add(panel);
            }
        }
        return new RankSearches(panels, hasAllPanels);
    }

    /** Whether the percentiles are left to these searches, and not asked about group by group. */
    public boolean areInCharge(Plan plan, DecidingGroups focus) {
        return this != NONE && (plan.listsAll() || (hasAllPanels && focus.candidates().length > RankOrder.FEW_GROUPS));
    }

    /** Whether {@link #advance} may have much to do. */
    public boolean hasWork() {
        return panels.stream()
                .anyMatch(panel -> panel.counts != null || (panel.search != null && !panel.search.isDone()));
    }

    /** Plays the rounds whose replies are there, and makes the percentiles of the searches that have ended exact. It reads no totals. */
    public void advance(Plan plan, BoundsMerger evidence) {
        for (Panel panel : panels) {
            boolean isNew = panel.search == null;
            if (panel.counts != null) {
                panel.search = new RankSearch(plan, evidence.windowKeys(), panel.counts);
                panel.counts = null;
            }
            if (panel.search instanceof RankSearch search) {
                play(panel, search, isNew);
                if (search.isDone() && !panel.isBroken) {
                    evidence.setPercentiles(panel.number, search::found);
                }
            }
        }
    }

    /** Whether one of them can never end. */
    public boolean isBroken() {
        return panels.stream().anyMatch(panel -> panel.isBroken);
    }

    /** Whether that site probably has all the orders before the last. */
    public boolean goesOnAt(String site) {
        return panels.stream().anyMatch(panel -> panel.goesOn && panel.names.contains(site));
    }

    public long memoryBytes() {
        return panels.isEmpty()
                ? 0
                : panels.stream()
                        .mapToLong(panel -> panel.search == null ? 0 : panel.search.memoryBytes())
                        .sum();
    }

    /** By each site that owes a reply, all the orders of its search. */
    Map<String, List<RankOrder>> orders(Plan plan) {
        RankOrder first = RankSearch.firstOrder(plan);
        var bySite = new TreeMap<String, List<RankOrder>>();
        for (Panel panel : panels) {
            for (int site = 0; site < panel.names.size() && !panel.isBroken; site++) {
                bySite.put(panel.names.get(site), panel.ordersTo(site, first));
            }
        }
        bySite.values().removeIf(List::isEmpty);
        return bySite;
    }

    private static void play(Panel panel, RankSearch search, boolean isNew) {
        try {
            while (!search.isDone() && search.advance(panel.replies)) {
                panel.goesOn = !isNew;
            }
        } catch (CorruptException e) {
            LOG.warn(
                    "Merging a window's percentiles on disk, since a reply from {} is wrong: {}",
                    panel.names,
                    e.toString());
            panel.search = null;
            panel.isBroken = true;
        }
    }

    private static SiteCounts countsOf(Plan plan, SiteContribution site) {
        SiteTotalsByRow rows = totalsOf(site).groups();
        return new SiteCounts(
                IntStream.range(0, rows.size())
                        .map(row -> (int) rows.number(row))
                        .toArray(),
                plan.percentiles().stream()
                        .map(percentile -> IntStream.range(0, rows.size())
                                .mapToLong(row -> percentile.values().of(measure -> rows.known(row, measure)))
                                .toArray())
                        .toArray(long[][]::new));
    }

    private static SiteTotals totalsOf(SiteContribution site) {
        return requireNonNull(site.siteTotals());
    }
}
