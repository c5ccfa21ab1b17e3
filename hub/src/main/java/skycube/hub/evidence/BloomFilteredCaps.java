package skycube.hub.evidence;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.NumberedKeySet;
import skycube.cube.ViewShape;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.ledger.SiteTotals;
import skycube.hub.ledger.SiteTotalsByRow;
import skycube.wire.KeyBloomFilter;

/**
 * Narrows one panel's counts and sums by the sites' {@link KeyBloomFilter}s. A site's cap does not count for a key that its filter stops.
 *
 * @param sites those that withhold something
 */
record BloomFilteredCaps(ViewShape shape, List<SiteTotals> sites) {
    /** Empty unless some site has sent a filter. */
    static Optional<BloomFilteredCaps> of(ViewShape shape, List<SiteContribution> panel) {
        for (SiteContribution site : panel) {
            if (site.isComplete()
                    && site.withholds()
                    && site.siteTotals() instanceof SiteTotals totals
                    && totals.withheldKeys().isPresent()) {
                return Optional.of(new BloomFilteredCaps(
                        shape,
                        BoundsMerger.totalsOf(panel.stream()
                                .filter(SiteContribution::withholds)
                                .toList())));
            }
        }
        return Optional.empty();
    }

    /** Once all sites have a filter, a group without a name lacks the caps of no more sites than share any one slot. */
    void narrowUnseen(long[] caps) {
        List<KeyBloomFilter> filters =
                sites.stream().flatMap(site -> site.withheldKeys().stream()).toList();
        int sharing = filters.size() < sites.size() ? sites.size() : new BloomFilterSlotCounts(filters).greatest();
        Arrays.setAll(
                caps,
                measure -> !shape.folds().get(measure).isAdditive()
                        ? caps[measure]
                        : sites.stream()
                                .map(site -> requireNonNull(site.caps())[measure])
                                .sorted(Comparator.reverseOrder())
                                .limit(sharing)
                                .reduce(0L, Fold::add));
    }

    /** @param furthest by measure, then by the row of the keys */
    void narrow(NumberedKeySet keys, long[][] furthest) {
        var key = new GroupKeyBuilder();
        int[] finestSlots = new int[keys.size()];
        Arrays.setAll(
                finestSlots, row -> KeyBloomFilter.slotOf(key.clear().encoded(keys, row), KeyBloomFilter.MAX_BITS));
        for (SiteTotals site : sites) {
            site.withheldKeys().ifPresent(filter -> {
                var stopped = new BitSet();
                for (int row = 0; row < finestSlots.length; row++) {
                    stopped.set(
                            row, !filter.slots().get(finestSlots[row] >> (KeyBloomFilter.MAX_BITS - filter.bits())));
                }
                for (int measure = 0; measure < shape.width(); measure++) {
                    if (shape.folds().get(measure).isAdditive()) {
                        takeOutDoubt(site, measure, stopped, furthest[measure]);
                    }
                }
            });
        }
    }

    /** A total that has saturated stays so. */
    private static void takeOutDoubt(SiteTotals site, int measure, BitSet stopped, long[] furthest) {
        var unnamed = (BitSet) stopped.clone();
        SiteTotalsByRow groups = site.groups();
        for (int row = 0; row < groups.size(); row++) {
            int group = (int) groups.number(row);
            if (stopped.get(group) && furthest[group] != Fold.UNBOUNDED) {
                furthest[group] -= site.furthest(row, measure) - groups.known(row, measure);
            }
            unnamed.clear(group);
        }
        long cap = requireNonNull(site.caps())[measure];
        unnamed.stream().filter(group -> furthest[group] != Fold.UNBOUNDED).forEach(group -> furthest[group] -= cap);
    }
}
