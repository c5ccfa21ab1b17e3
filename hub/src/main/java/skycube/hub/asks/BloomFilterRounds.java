package skycube.hub.asks;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import skycube.cube.Fold;
import skycube.cube.ViewShape;
import skycube.hub.evidence.BloomFilterSlotCounts;
import skycube.hub.evidence.BoundsMerger;
import skycube.sql.Plan;
import skycube.sql.Result;
import skycube.wire.KeyBloomFilter;

/**
 * Rules out a flood's keys without learning their names, for a query in which even one record at each site would add up
 * to a row. Each site first sends a {@link KeyBloomFilter} of the single records that it withholds. It then sends only
 * the groups in the few slots that too many sites share. See {@code journal/decisions/low-floors.md}.
 */
final class BloomFilterRounds {
    /** The filters are made so large that no more than this share of the keys, and this number, is expected to cross by chance. */
    private static final double CROSSING_SHARE = 0.03;

    private static final double MOST_CROSSING = 100_000;

    /** What all of a panel's filters may take of a hub's heap. */
    private static final long MAX_BYTES = 160L << 20;

    private final List<SealedSiteThresholds> sites;

    /** A group is out of the answer if no more than so many sites withhold a record of it. */
    private final int harmless;

    /** @param sites those of one panel that withhold something */
    BloomFilterRounds(Plan plan, Result result, List<SealedSiteThresholds> sites) {
        this.sites = sites;
        ViewShape shape = plan.view().shape();
        long[] oneRecord = shape.identities();
        for (int measure = 0; measure < oneRecord.length; measure++) {
            Fold fold = shape.folds().get(measure);
            for (SealedSiteThresholds site : sites) {
                long cap = site.greatestCap(measure);
                oneRecord[measure] = fold.furthest(oneRecord[measure], fold == Fold.COUNT ? Math.min(1, cap) : cap);
            }
        }
        harmless = (int) IntStream.rangeClosed(1, sites.size())
                .takeWhile(count -> result.excludes(BoundsMerger.within(plan, times(count, oneRecord, shape))))
                .count();
    }

    boolean canRuleOut() {
        return harmless > 0 || sites.isEmpty();
    }

    /**
     * Returns what to ask of which site once none withholds more than a record of any group. It is empty if filters can do no more.
     *
     * @see skycube.wire.OrderMessage.Ask#filters
     */
    Map<SealedSiteThresholds, KeyBloomFilter> next() {
        var asks = new LinkedHashMap<SealedSiteThresholds, KeyBloomFilter>();
        List<KeyBloomFilter> filters =
                sites.stream().flatMap(site -> site.withheldKeys().stream()).toList();
        if (filters.size() < sites.size()) {
            bits().ifPresent(bits -> sites.stream()
                    .filter(site -> site.withheldKeys().isEmpty())
                    .forEach(site -> asks.put(site, KeyBloomFilter.empty(bits))));
            return asks;
        }
        KeyBloomFilter shared = new BloomFilterSlotCounts(filters).above(harmless);
        if ((harmless + 1L) * shared.slots().cardinality() <= 4 * MOST_CROSSING) {
            IntStream.range(0, sites.size()).forEach(site -> asks.put(sites.get(site), shared.and(filters.get(site))));
            asks.values().removeIf(wanted -> wanted.slots().isEmpty());
        }
        return asks;
    }

    /** Whether single records cannot add up to a row, or the filters show that they do not. */
    boolean isDone() {
        List<KeyBloomFilter> filters =
                sites.stream().flatMap(site -> site.withheldKeys().stream()).toList();
        return harmless == sites.size()
                || (filters.size() == sites.size()
                        && new BloomFilterSlotCounts(filters)
                                .above(harmless)
                                .slots()
                                .isEmpty());
    }

    private OptionalInt bits() {
        double keys = sites.stream().mapToDouble(SealedSiteThresholds::records).sum();
        return IntStream.rangeClosed(KeyBloomFilter.MIN_BITS, KeyBloomFilter.MAX_BITS)
                .filter(bits -> ((long) sites.size() << bits) / Byte.SIZE <= MAX_BYTES)
                .filter(bits -> expectedToCross(1 << bits) <= Math.min(MOST_CROSSING, CROSSING_SHARE * keys))
                .findFirst();
    }

    /** Works out, site by site, the chances that a slot is in so many filters. */
    private double expectedToCross(double slots) {
        double[] chances = new double[sites.size() + 1];
        chances[0] = 1;
        double keys = 0;
        double filled = 0;
        for (SealedSiteThresholds site : sites) {
            double fill = -StrictMath.expm1(-site.records() / slots);
            for (int count = sites.size(); count >= 0; count--) {
                chances[count] = chances[count] * (1 - fill) + (count == 0 ? 0 : chances[count - 1] * fill);
            }
            keys += (double) site.records();
            filled += fill;
        }
        return keys
                / filled
                * IntStream.rangeClosed(harmless + 1, sites.size())
                        .mapToDouble(count -> count * chances[count])
                        .sum();
    }

    private static long[] times(int count, long[] totals, ViewShape shape) {
        return IntStream.range(0, totals.length)
                .mapToLong(measure -> !shape.folds().get(measure).isAdditive()
                        ? totals[measure]
                        : totals[measure] > Fold.UNBOUNDED / count ? Fold.UNBOUNDED : count * totals[measure])
                .toArray();
    }
}
