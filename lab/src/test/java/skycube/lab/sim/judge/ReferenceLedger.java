package skycube.lab.sim.judge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import skycube.cube.KeyedTotals;
import skycube.cube.Span;
import skycube.wire.Report;

/**
 * A plain and slow ledger, which shares no code with a hub's. It keeps every report that any site has made, by the rules
 * that {@link Report} states, and never forgets or compacts anything. {@link ReferenceFinalJudge} compares finals with it.
 */
public final class ReferenceLedger {
    private record Address(String site, long view, Span window) {}

    private final Map<Address, List<ReportedWindow>> windows = new HashMap<>();

    /** Returns what takes the reports of a new chain, in their order. */
    public Consumer<Report> beginChain(String site) {
        var ofChain = new HashMap<Address, ReportedWindow>();
        return report -> {
            var statuses = new HashMap<Span, Report.Status>();
            report.statuses().forEach(status -> statuses.put(status.window(), status));
            var named = new LinkedHashSet<>(statuses.keySet());
            report.blocks().forEach(block -> named.addAll(block.windows()));
            for (Span window : named) {
                var address = new Address(site, report.view(), window);
                Report.Status status = statuses.get(window);
                if (!ofChain.containsKey(address) || (status != null && status.fresh())) {
                    ofChain.put(address, new ReportedWindow());
                    windows.computeIfAbsent(address, _ -> new ArrayList<>()).add(ofChain.get(address));
                }
                ofChain.get(address).add(report.shape(), status, blocksOf(report, window));
            }
        };
    }

    /** One for each time that the site has begun to report the window. Each holds some of the same records. */
    List<ReportedWindow> reportsOf(String site, long view, Span window) {
        return windows.getOrDefault(new Address(site, view, window), List.of());
    }

    private static List<KeyedTotals> blocksOf(Report report, Span window) {
        return report.blocks().stream()
                .filter(block -> block.windows().contains(window))
                .map(block -> block.totals().groups())
                .toList();
    }
}
