package skycube.hub.answers.finals;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skycube.cube.KeyedTotals;
import skycube.cube.LongNumbering;
import skycube.cube.NumberedKeySet;
import skycube.cube.SiteLocation;
import skycube.cube.Totals;
import skycube.cube.ViewShape;
import skycube.hub.answers.windows.PendingAnswer;
import skycube.hub.asks.OpenWindowSteering;
import skycube.hub.evidence.BoundsMerger;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.ledger.SiteTotalsByRow;
import skycube.hub.ledger.WindowSnapshot;
import skycube.hub.tails.GroupReader;
import skycube.hub.tails.PageRun;
import skycube.hub.tails.StoredPageRun;
import skycube.hub.tails.TailId;
import skycube.hub.tails.TailStore;
import skycube.wire.pages.GroupSorter;

/**
 * The runs that a final answer is merged from: the tail of each site that withholds groups, and the totals in memory of all
 * others. It does not change with the window's totals.
 *
 * @param tails says whose tail each stored run is
 */
public record MergeInput(List<Panel> panels, Map<StoredPageRun, TailId> tails) {
    /**
     * The sites that GROUP BY does not tell apart.
     *
     * @param runs sorts the totals from memory, and so is for a worker to call
     */
    record Panel(SiteLocation place, Supplier<List<PageRun>> runs) {}

    /** A site's histograms do not give exact percentiles, so those need the tail of its exact values. */
    static boolean needsTail(PendingAnswer pending, SiteContribution site) {
        return site.caps() != null
                || (pending.sharedPlan().hasPercentiles() && OpenWindowSteering.totalOf(site, 0) > 0);
    }

    public static boolean hasAllOf(PendingAnswer pending, SiteContribution site, TailStore store) {
        return site.isComplete()
                && (!needsTail(pending, site) || store.isWhole(new TailId(site.site(), pending.mergedWindowId())));
    }

    /** The hub must {@linkplain #hasAllOf have all} of each site. */
    static MergeInput of(PendingAnswer pending, WindowSnapshot totals, List<SiteContribution> sites, TailStore store) {
        var input = new MergeInput(new ArrayList<>(), new HashMap<>());
        for (List<SiteContribution> panel :
                BoundsMerger.panels(pending.sharedPlan().plan(), sites)) {
            var stored = new ArrayList<PageRun>();
            var exact = new ExactGroups(pending.sharedPlan().shape(), totals);
            for (SiteContribution site : panel) {
                if (needsTail(pending, site)) {
                    var id = new TailId(site.site(), pending.mergedWindowId());
                    StoredPageRun run = store.find(id).orElseThrow().run();
                    input.tails.put(run, id);
                    stored.add(run);
                } else {
                    exact.add(requireNonNull(site.siteTotals()).groups());
                }
            }
            input.panels.add(new Panel(
                    panel.getFirst().place(),
                    () -> Stream.concat(stored.stream(), Stream.of(exact.sorted()))
                            .toList()));
        }
        return input;
    }

    long pages() {
        return tails.keySet().stream().mapToLong(StoredPageRun::pages).sum();
    }

    /** A copy of some sites' merged totals. */
    private static final class ExactGroups {
        private final ViewShape shape;
        private final NumberedKeySet keys;

        /** Numbers the window's rows that these sites have, which may be few of them. */
        private final LongNumbering windowRows = new LongNumbering();

        private final Totals totals;

        ExactGroups(ViewShape shape, WindowSnapshot window) {
            this.shape = shape;
            keys = window.keys().snapshot();
            totals = new Totals(shape.folds());
        }

        void add(SiteTotalsByRow groups) {
            Totals known = groups.known();
            for (int row = 0; row < groups.size(); row++) {
                totals.merge(totals.ensure(windowRows.add(groups.number(row))), known, row);
            }
        }

        PageRun sorted() {
            var sorter = new GroupSorter(shape);
            for (int row = 0; row < totals.size(); ) {
                var lot = new KeyedTotals(shape.folds(), NumberedKeySet.unindexed());
                for (; row < totals.size() && !GroupReader.isFull(lot); row++) {
                    byte[] key = keys.get((int) windowRows.get(row));
                    lot.append(key, key.length, totals, row);
                }
                sorter.add(lot);
            }
            return PageRun.of(sorter.finish());
        }
    }
}
