package skycube.hub.answers;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skycube.cube.Cells;
import skycube.cube.Keys;
import skycube.cube.Numbering;
import skycube.cube.Place;
import skycube.cube.Shape;
import skycube.cube.Totals;
import skycube.hub.asks.Steering;
import skycube.hub.evidence.BoundsMerger;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.ledger.Tally;
import skycube.hub.ledger.WindowTotals;
import skycube.hub.tails.GroupReader;
import skycube.hub.tails.PageRun;
import skycube.hub.tails.StoredRun;
import skycube.hub.tails.TailId;
import skycube.hub.tails.TailStore;
import skycube.wire.pages.GroupSorter;

/**
 * The runs that a final answer is merged from: the tail of each site that withholds groups, and the totals in memory of all
 * others. It does not change with the window's totals.
 *
 * @param tails says whose tail each stored run is
 */
record MergeInput(List<Panel> panels, Map<StoredRun, TailId> tails) {
    /**
     * The sites that GROUP BY does not tell apart.
     *
     * @param runs sorts the totals from memory, and so is for a worker to call
     */
    record Panel(Place place, Supplier<List<PageRun>> runs) {}

    /** A site's histograms do not give exact percentiles, so those need the tail of its exact values. */
    static boolean needsTail(PendingAnswer pending, SiteContribution site) {
        return site.caps() != null || (pending.sharedPlan().hasPercentiles() && Steering.totalOf(site, 0) > 0);
    }

    static boolean hasAllOf(PendingAnswer pending, SiteContribution site, TailStore store) {
        return site.isComplete()
                && (!needsTail(pending, site) || store.isWhole(new TailId(site.site(), pending.mergedWindowId())));
    }

    /** The hub must {@linkplain #hasAllOf have all} of each site. */
    static MergeInput of(PendingAnswer pending, WindowTotals totals, List<SiteContribution> sites, TailStore store) {
        var input = new MergeInput(new ArrayList<>(), new HashMap<>());
        for (List<SiteContribution> panel :
                BoundsMerger.panels(pending.sharedPlan().plan(), sites)) {
            var stored = new ArrayList<PageRun>();
            var exact = new ExactGroups(totals);
            for (SiteContribution site : panel) {
                if (needsTail(pending, site)) {
                    var id = new TailId(site.site(), pending.mergedWindowId());
                    StoredRun run = store.find(id).orElseThrow().run();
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
        return tails.keySet().stream().mapToLong(StoredRun::pages).sum();
    }

    /** A copy of some sites' merged totals. */
    private static final class ExactGroups {
        private final Shape shape;
        private final Keys keys;

        /** Numbers the window's rows that these sites have, which may be few of them. */
        private final Numbering windowRows = new Numbering();

        private final Totals totals;

        ExactGroups(WindowTotals window) {
            shape = window.shape();
            keys = window.keys().snapshot();
            totals = new Totals(shape.folds());
        }

        void add(Tally groups) {
            Totals known = groups.known();
            for (int row = 0; row < groups.size(); row++) {
                totals.merge(totals.ensure(windowRows.add(groups.number(row))), known, row);
            }
        }

        PageRun sorted() {
            var sorter = new GroupSorter(shape);
            for (int row = 0; row < totals.size(); ) {
                var lot = new Cells(shape.folds(), Keys.unindexed());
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
