package skycube.hub.ledger;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Fold;
import skycube.cube.LargeSumConverter;
import skycube.cube.NumberedKeySet;
import skycube.cube.Totals;
import skycube.cube.ViewShape;
import skycube.wire.KeyBloomFilter;
import skycube.wire.RelativeCap;
import skycube.wire.Report.Status;
import skycube.wire.Report.Withheld;

/** How far one site's true totals in a window can lie beyond what its {@link SiteTotals} know. */
final class SiteUpperBounds {
    /** Nobody changes it. */
    private static final BitSet NO_ROWS = new BitSet();

    private final ViewShape shape;
    private final SiteTotalsByRow groups;
    /** By row of {@link #groups}: those that were named since the coverage last advanced. It is kept only while there are caps. */
    private BitSet current = NO_ROWS;

    private long @Nullable [] caps;
    /** By row, how far the totals could be when a chain started over at the present coverage. */
    private @Nullable Totals ceilings;

    private @Nullable Withheld lastWithheld;

    SiteUpperBounds(ViewShape shape, SiteTotalsByRow groups) {
        this.shape = shape;
        this.groups = groups;
    }

    @Nullable
    Withheld withheld() {
        return lastWithheld;
    }

    /** By measure; null if every group is exact. */
    long @Nullable [] caps() {
        return caps;
    }

    boolean hasOnlyCaps() {
        return caps != null && current.isEmpty();
    }

    boolean isExact(int group) {
        int row = caps == null ? NumberedKeySet.ABSENT : groups.find(group);
        return caps == null || (row != NumberedKeySet.ABSENT && current.get(row));
    }

    /**
     * How far the true total of a row of {@link #groups} can be. Caps are added to what their own chain delivered, not
     * to what was inherited: a hub that remembers more must never show wider bounds than one that remembers less.
     */
    long furthest(int row, int measure) {
        Withheld withheld = withheld();
        if (caps == null || withheld == null || current.get(row)) {
            return groups.known(row, measure);
        }
        long own = groups.own(row, measure);
        long bound = shape.folds().get(measure).merge(own, withheld.capOf(measure, own));
        return ceilings == null || row >= ceilings.size() ? bound : nearer(measure, bound, ceilings.get(row, measure));
    }

    /**
     * For each of its groups, adds to the column how far {@link #furthest} is beyond what is known, less the cap. That is 0 for most
     * rows, so it usually visits only the current ones. It must have {@link #caps}, and the measure must add up without overflow.
     */
    void addSlackLessCap(int measure, long[] byGroup) {
        long cap = requireNonNull(caps)[measure];
        if (ceilings == null
                && !groups.hasInherited()
                && withheld() instanceof Withheld withheld
                && withheld.caps()[measure] == cap
                && withheld.capOf(measure, 0) == cap) {
            for (int row = current.nextSetBit(0); row >= 0; row = current.nextSetBit(row + 1)) {
                byGroup[(int) groups.number(row)] -= cap;
            }
            return;
        }
        if (ceilings == null && !groups.hasInherited() && withheld() instanceof Withheld withheld) {
            LongUnaryOperator capOf = withheld.capByDelivered(measure);
            for (int row = 0; row < groups.size(); row++) {
                long own = groups.own(row, measure);
                byGroup[(int) groups.number(row)] +=
                        (current.get(row) ? 0 : Fold.add(own, capOf.applyAsLong(own)) - own) - cap;
            }
            return;
        }
        for (int row = 0; row < groups.size(); row++) {
            byGroup[(int) groups.number(row)] += furthest(row, measure) - groups.known(row, measure) - cap;
        }
    }

    /** How large a group's sum can be, in full. The group need not be among these totals. */
    BigInteger greatestSum(int group, int measure) {
        int row = groups.find(group);
        return row == NumberedKeySet.ABSENT
                ? LargeSumConverter.of(caps == null ? 0 : caps[measure])
                : furthestSum(row, measure);
    }

    /** Passes every group that may have more than is known of it. */
    Optional<KeyBloomFilter> withheldKeys() {
        return Optional.ofNullable(withheld() instanceof Withheld withheld ? withheld.keys() : null);
    }

    void markCurrent(int... rows) {
        for (int index = 0; caps != null && index < rows.length; index++) {
            current.set(rows[index]);
        }
    }

    /** Whether a hub that has heard only the last status has bounds as near as these. */
    boolean followFromLastStatus() {
        return (ceilings == null || ceilings.size() == 0)
                && (lastWithheld == null
                        || (lastWithheld.keys() == null && Arrays.equals(caps, lastWithheld.capsOfUnnamed())));
    }

    long heapBytes() {
        return current.size() / Byte.SIZE
                + (ceilings == null ? 0 : ceilings.heapBytes())
                + (withheld() instanceof Withheld held && held.coarse() != null
                        ? held.coarse().cells().heapBytes()
                        : 0);
    }

    /** Call it before the groups start over for a new chain. At equal coverage, the old chain's bounds stay as ceilings. */
    void keepWhatStillHolds(Status news, boolean replacesCaps) {
        ceilings = replacesCaps ? null : news.fresh() ? presentCeilings() : ceilings;
    }

    /** @param replacesCaps whether the status is about more records than the last, so that the earlier caps no longer hold */
    void onStatus(Status news, boolean replacesCaps) {
        Withheld withheld =
                news.withheld() != null && !replacesCaps && !news.fresh() && withheld() instanceof Withheld earlier
                        ? withCapsOf(earlier, news.withheld())
                        : news.withheld();
        withheld = withheld == null || replacesCaps
                ? withheld
                : withheld.within(withheldKeys().orElse(null));
        long[] newCaps = withheld == null ? null : withheld.capsOfUnnamed();
        if (replacesCaps) {
            current = newCaps == null ? NO_ROWS : new BitSet(groups.size());
        }
        caps = replacesCaps ? newCaps : tighter(caps, newCaps);
        lastWithheld = withheld;
    }

    /** The present bounds by row. The rows from that one on have only just been added, so the caps hold for them. */
    Totals ceilingsWithRowsFrom(int knownRows) {
        Totals bounds = presentCeilings();
        for (int row = knownRows; caps != null && row < groups.size(); row++) {
            for (int measure = 0; measure < shape.width(); measure++) {
                bounds.set(row, measure, caps[measure]);
            }
        }
        return bounds;
    }

    void setCeilings(Totals byRow) {
        ceilings = byRow;
    }

    /**
     * Lowers those bounds to the ones that the other hub has on the same records, and takes over which groups are exact there.
     *
     * @param rows for each row of the other's groups, the same group's row here
     */
    void narrowRowsTo(SiteUpperBounds other, int[] rows, Totals bounds) {
        var shared = new BitSet();
        Totals theirBounds = other.presentCeilings();
        for (int theirs = 0; theirs < rows.length; theirs++) {
            int row = rows[theirs];
            shared.set(row);
            if (other.current.get(theirs)) {
                markCurrent(row);
            }
            bounds.keepNearest(row, theirBounds, theirs);
        }
        for (int row = shared.nextClearBit(0);
                other.caps != null && row < groups.size();
                row = shared.nextClearBit(row + 1)) {
            for (int measure = 0; measure < shape.width(); measure++) {
                long bound = bounds.get(row, measure);
                if (nearer(measure, bound, other.caps[measure]) != bound) {
                    bounds.set(row, measure, other.caps[measure]);
                }
            }
        }
    }

    /** Takes the caps that the other hub has on the same records, where they are tighter. */
    void narrowCapsTo(SiteUpperBounds other) {
        caps = tighter(caps, other.caps);
        lastWithheld = lastWithheld == null
                ? null
                : lastWithheld.within(other.withheldKeys().orElse(null));
    }

    /** See {@link SiteTotals#widenFrom}. */
    void widenFrom(SiteUpperBounds narrow, TotalsMapping mapping) {
        lastWithheld = narrow.withheld() instanceof Withheld old
                ? new Withheld(
                        mapping.apply(old.caps()),
                        mapping.apply(old.totals()),
                        old.pressed(),
                        null,
                        mapping.keepsPlaces() ? old.relativeCaps() : List.of(),
                        old.keys())
                : null;
        current = (BitSet) narrow.current.clone();
        caps = narrow.caps == null ? null : mapping.apply(narrow.caps);
        ceilings = narrow.ceilings == null ? null : groups.widened(narrow.ceilings, mapping.measures());
    }

    /** @param delivered the site's delivered totals, which the stored form has just before the caps */
    void write(long[] delivered, ByteWriter out) {
        out.bytes(current.toByteArray()).flag(caps != null);
        LongStream.concat(Arrays.stream(delivered), caps == null ? LongStream.empty() : Arrays.stream(caps))
                .forEach(out::varint);
        out.varint(ceilings == null ? 0 : ceilings.size());
        for (int cell = 0; ceilings != null && cell < ceilings.size() * shape.width(); cell++) {
            ceilings.write(cell / shape.width(), cell % shape.width(), out);
        }
    }

    /** Reads what {@link #write} wrote, and fills in the delivered totals. */
    void read(@Nullable Withheld withheld, long[] delivered, ByteReader in) {
        lastWithheld = withheld;
        current = BitSet.valueOf(in.bytes());
        boolean capped = in.flag();
        Arrays.setAll(delivered, _ -> in.varint());
        caps = capped ? LongStream.generate(in::varint).limit(shape.width()).toArray() : null;
        ceilings = new Totals(shape.folds());
        for (int cell = 0, cells = in.count() * shape.width(); cell < cells; cell++) {
            ceilings.read(ceilings.ensure(cell / shape.width()), cell % shape.width(), in);
        }
    }

    /** At equal coverage the earlier caps still hold. A site's later ones can be wider, as while it merges what it has loaded. */
    private Withheld withCapsOf(Withheld earlier, Withheld news) {
        List<RelativeCap> relative = Stream.concat(earlier.relativeCaps().stream(), news.relativeCaps().stream())
                .distinct()
                .limit(RelativeCap.MAX_COUNT)
                .toList();
        long[] plain = requireNonNull(tighter(earlier.caps(), news.caps()));
        return new Withheld(plain, news.totals(), news.pressed(), news.coarse(), relative, news.keys());
    }

    /** At equal coverage both are true, since what is known has only grown. */
    private long @Nullable [] tighter(long @Nullable [] a, long @Nullable [] b) {
        if (a == null || b == null) {
            return null;
        }
        return IntStream.range(0, a.length)
                .mapToLong(measure -> nearer(measure, a[measure], b[measure]))
                .toArray();
    }

    private long nearer(int measure, long a, long b) {
        return shape.folds().get(measure).furthest(a, b) == a ? b : a;
    }

    /** As {@link #furthest}, but of a sum in full. */
    private BigInteger furthestSum(int row, int measure) {
        Withheld withheld = withheld();
        if (caps == null || withheld == null || current.get(row)) {
            return groups.knownSum(row, measure);
        }
        BigInteger bound = groups.own().sum(row, measure).add(LargeSumConverter.of(withheld.caps()[measure]));
        return ceilings == null || row >= ceilings.size() ? bound : bound.min(ceilings.sum(row, measure));
    }

    private Totals presentCeilings() {
        var totals = new Totals(shape.folds());
        for (int row = 0; row < groups.size(); row++) {
            totals.ensure(row);
            for (int measure = 0; measure < shape.width(); measure++) {
                totals.set(row, measure, furthest(row, measure));
                if (totals.isLargeSum(row, measure)) {
                    totals.setSum(row, measure, furthestSum(row, measure));
                }
            }
        }
        return totals;
    }
}
