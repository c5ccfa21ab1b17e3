package skycube.app.site;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.View;
import skycube.cube.ViewDemand;
import skycube.cube.WindowSeries;

/**
 * What a {@link ReportWarmUp} works on: a few of the site's views, in one window each, and no more records than fit its
 * memory if every one of them makes a new group in every view. So its size does not depend on what the queries are.
 */
record ReportWarmUpPlan(List<ViewDemand> demands, int records) {
    /** Any window will do. All records are of its first moment and none is sealed, so the cube writes no panes. */
    static final WindowSeries WINDOWS = new WindowSeries(60_000, 60_000, 60_000);

    private static final int MAX_VIEWS = 12;
    private static final int MAX_RECORDS = 200_000;

    /** A group is in an increment and in an outbox, whose table takes three times its size while it doubles. */
    private static final int COPIES = 4;

    private static final int BYTES_PER_GROUP = 32;
    /** Enough for any value of {@link WarmUpLineGenerator}. */
    private static final int BYTES_PER_KEY = 40;

    /** Views of one kind run much the same code. */
    private record Kind(List<Column> keys, boolean hasPercentiles, boolean isFiltered, boolean isWhole) {}

    /** Views without a filter come first, since made-up records pass few filters. Those with expressions are left out: they would need a child process. */
    static ReportWarmUpPlan of(List<ViewDemand> all, long memoryBytes) {
        var byKind = new LinkedHashMap<Kind, ViewDemand>();
        all.stream()
                .filter(demand -> !demand.view().listsRecords())
                .filter(demand -> demand.view().scalars().findAny().isEmpty())
                .forEach(demand -> byKind.putIfAbsent(kindOf(demand), demand));
        List<ViewDemand> chosen = byKind.values().stream()
                .sorted(Comparator.comparing(demand -> kindOf(demand).isFiltered))
                .limit(MAX_VIEWS)
                .map(ReportWarmUpPlan::inOwnWindows)
                .toList();
        long bytesPerRecord = COPIES
                * chosen.stream()
                        .mapToLong(demand -> bytesPerGroup(demand.view()))
                        .sum();
        return new ReportWarmUpPlan(chosen, Math.clamp(memoryBytes / Math.max(1, bytesPerRecord), 0, MAX_RECORDS));
    }

    private static Kind kindOf(ViewDemand demand) {
        View view = demand.view();
        return new Kind(
                view.keys(), !view.distributions().isEmpty(), !view.filter().equals(Filter.all()), demand.whole());
    }

    /** Each histogram has the group's key again. */
    private static long bytesPerGroup(View view) {
        long keyed = BYTES_PER_GROUP + (long) BYTES_PER_KEY * view.keys().size();
        return keyed * (1 + view.distributions().size())
                + (long) Long.BYTES * view.measures().size();
    }

    private static ViewDemand inOwnWindows(ViewDemand demand) {
        return new ViewDemand(
                demand.view(), WINDOWS, demand.refreshMillis(), demand.whole(), demand.depth(), demand.listsAll());
    }
}
