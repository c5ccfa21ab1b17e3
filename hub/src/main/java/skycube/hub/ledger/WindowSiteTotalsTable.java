package skycube.hub.ledger;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Fold;
import skycube.cube.Totals;
import skycube.wire.Report.Withheld;

/**
 * The sites' totals of one window, and some sums over them all. Those are kept as the totals change, since thousands of windows are
 * asked for them again and again. It has no object of its own for each site.
 */
final class WindowSiteTotalsTable {
    enum Sum {
        PRESSED_SITES(site -> site.withheld() instanceof Withheld withheld && withheld.pressed() ? 1 : 0),
        WITHHOLDING_SITES(site -> site.caps() != null ? 1 : 0),
        OPEN_SITES(site -> site.isComplete() ? 0 : 1),
        GROUPS(site -> site.groups().size()),
        MEMORY_BYTES(SiteTotals::memoryBytes),
        OBJECT_BYTES(SiteTotals::objectBytes),
        HEAP_BYTES(SiteTotals::heapBytes);

        @SuppressWarnings("ImmutableEnumChecker")
        private final ToLongFunction<SiteTotals> term;

        Sum(ToLongFunction<SiteTotals> term) {
            this.term = term;
        }
    }

    private static final Sum[] SUMS = Sum.values();
    private static final Totals NO_TERMS = Totals.narrow(Collections.nCopies(SUMS.length, Fold.COUNT));

    private final Object2IntOpenHashMap<String> places = new Object2IntOpenHashMap<>(4);
    private final List<@Nullable SiteTotals> byPlace = new ArrayList<>();
    private final long[] sums = new long[SUMS.length];

    /** By place and then by sum, what the site last counted for. */
    private final Totals terms = new Totals(NO_TERMS);

    long get(Sum sum) {
        return sums[sum.ordinal()];
    }

    int size() {
        return places.size();
    }

    /** In the order of their arrival. */
    Stream<String> sites() {
        return places.keySet().stream().sorted(Comparator.comparingInt(places::getInt));
    }

    Stream<SiteTotals> all() {
        return byPlace.stream().filter(Objects::nonNull);
    }

    @Nullable
    SiteTotals find(String site) {
        int place = places.getOrDefault(site, -1);
        return place < 0 ? null : byPlace.get(place);
    }

    /** They count for nothing until the first {@link #update}. */
    void add(String site, SiteTotals totals) {
        places.put(site, byPlace.size());
        byPlace.add(totals);
        terms.reserve(byPlace.size());
        terms.ensure(byPlace.size() - 1);
    }

    /** Counts the site's totals as they are now. */
    void update(String site) {
        int place = places.getInt(site);
        SiteTotals totals = byPlace.get(place);
        for (int sum = 0; sum < SUMS.length; sum++) {
            long term = totals == null ? 0 : SUMS[sum].term.applyAsLong(totals);
            sums[sum] += term - terms.get(place, sum);
            terms.set(place, sum, term);
        }
    }

    /** The site must have totals here. */
    void remove(String site) {
        byPlace.set(places.getInt(site), null);
        update(site);
        places.removeInt(site);
    }
}
