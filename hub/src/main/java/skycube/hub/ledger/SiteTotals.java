package skycube.hub.ledger;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.DistributionValueRange;
import skycube.cube.Fold;
import skycube.cube.LargeSumConverter;
import skycube.cube.NumberedKeySet;
import skycube.cube.RangeSplit;
import skycube.cube.Span;
import skycube.cube.Totals;
import skycube.cube.ViewShape;
import skycube.hub.ledger.RatioExcessBounds.Excesses;
import skycube.wire.BucketRangeNumbering;
import skycube.wire.FrameChainId;
import skycube.wire.KeyBloomFilter;
import skycube.wire.NumberedCells;
import skycube.wire.RelativeCap;
import skycube.wire.Report.Status;
import skycube.wire.Report.Withheld;
import skycube.wire.StatelessValueCodec;

/**
 * What is known of one site's records in one window of one view. A group's true totals lie between what is
 * {@linkplain SiteTotalsByRow#known known} and {@link #furthest}, which are equal for a <em>current</em> group; those of a group
 * that is not here lie within the {@link #caps}. Groups go by their row in the window's keys.
 */
public final class SiteTotals {
    private static final int BUCKET_BITS = BucketRangeNumbering.BUCKET_BITS;

    private static final long OBJECT_BYTES = 40;
    private static final Totals NO_COUNTS = Totals.narrow(List.of(Fold.COUNT));

    /** Nobody changes it. */
    private static final BitSet NO_ROWS = new BitSet();

    private final ViewShape shape;
    private final MergedTotals merged;
    private final SiteTotalsByRow groups;
    private final List<SiteTotalsByRow> histograms;
    /** By row of {@link #groups}: those that were named since the coverage last advanced. It is kept only while there are caps. */
    private BitSet current = NO_ROWS;

    private Map<DistributionValueRange, RangeSplit> splits = Map.of();
    private final SourceFramesList sources = new SourceFramesList();
    private long splitBytes;
    private long[] delivered;
    private long @Nullable [] caps;
    /** By row, how far the totals could be when a chain started over at the present coverage. */
    private @Nullable Totals ceilings;

    /** See {@link RatioExcessBounds#kept}. */
    private Map<MeasureRatio, Excesses> keptExcesses = Map.of();

    private final Span window;

    /** These four are as the last {@link Status} had them. */
    private long sealedAt = Status.OPEN;

    private long late;
    private int silentProducers;
    private @Nullable Withheld lastWithheld;

    /** Makes totals that are part of no window. */
    SiteTotals(ViewShape shape, Span window) {
        this(shape, window, new MergedTotals(shape));
    }

    SiteTotals(ViewShape shape, Span window, MergedTotals merged) {
        this.merged = merged;
        this.shape = shape;
        groups = new SiteTotalsByRow(merged.blank());
        histograms = shape.distributions() == 0
                ? List.of()
                : Stream.generate(() -> new SiteTotalsByRow(NO_COUNTS))
                        .limit(shape.distributions())
                        .toList();
        delivered = shape.identities();
        this.window = window;
    }

    public SiteTotalsByRow groups() {
        return groups;
    }

    /** Its numbers hold a group and a {@link BucketRangeNumbering}: see {@link #groupOf} and {@link #runOf}. */
    public SiteTotalsByRow histogram(int distribution) {
        return histograms.get(distribution);
    }

    /** The group's bits stand between the run's length and its first bucket. */
    public static long cellOf(int group, int run) {
        return ((long) (run >>> BUCKET_BITS) << Integer.SIZE | group) << BUCKET_BITS | BucketRangeNumbering.first(run);
    }

    public static int groupOf(long cell) {
        return (int) (cell >>> BUCKET_BITS);
    }

    public static int runOf(long cell) {
        return (int) (cell >>> (Integer.SIZE + BUCKET_BITS)) << BUCKET_BITS | BucketRangeNumbering.first((int) cell);
    }

    /** By measure; null if every group is exact. */
    public long @Nullable [] caps() {
        return caps;
    }

    public boolean isExact(int group) {
        int row = caps == null ? NumberedKeySet.ABSENT : groups.find(group);
        return caps == null || (row != NumberedKeySet.ABSENT && current.get(row));
    }

    /**
     * How far the true total of a row of {@link #groups} can be. Caps are added to what their own chain delivered, not
     * to what was inherited: a hub that remembers more must never show wider bounds than one that remembers less.
     */
    public long furthest(int row, int measure) {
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
    public void addSlackLessCap(int measure, long[] byGroup) {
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
        for (int row = 0; row < groups.size(); row++) {
            byGroup[(int) groups.number(row)] += furthest(row, measure) - groups.known(row, measure) - cap;
        }
    }

    /** What is known of a group's sum, in full. The group need not be among these totals. */
    public BigInteger leastSum(int group, int measure) {
        int row = groups.find(group);
        return row == NumberedKeySet.ABSENT ? BigInteger.ZERO : groups.knownSum(row, measure);
    }

    /** How large a group's sum can be, in full. The group need not be among these totals. */
    public BigInteger greatestSum(int group, int measure) {
        int row = groups.find(group);
        return row == NumberedKeySet.ABSENT
                ? LargeSumConverter.of(caps == null ? 0 : caps[measure])
                : furthestSum(row, measure);
    }

    public RatioExcessBounds ratioCeilings() {
        return new RatioExcessBounds(this, shape, keptExcesses);
    }

    /** What the present chain last said that it withholds. */
    public @Nullable Withheld withheld() {
        return lastWithheld;
    }

    /** Passes every group that may have more than is known of it. */
    public Optional<KeyBloomFilter> withheldKeys() {
        return Optional.ofNullable(withheld() instanceof Withheld withheld ? withheld.keys() : null);
    }

    /** Over all the window's records, sent or not. */
    public long total(int measure) {
        Withheld withheld = withheld();
        return withheld == null
                ? delivered[measure]
                : shape.folds().get(measure).merge(delivered[measure], withheld.totals()[measure]);
    }

    public boolean isComplete() {
        return sealedAt != Status.OPEN;
    }

    public long sealedAt() {
        return sealedAt;
    }

    public long late() {
        return late;
    }

    /** See {@link Status#silentProducers}. */
    public int silentProducers() {
        return silentProducers;
    }

    public @Nullable RangeSplit split(DistributionValueRange range) {
        return splits.get(range);
    }

    public List<SourceFrames> sources() {
        return sources.toList();
    }

    /** How many of the first {@link #sources} add nothing to the last. A hub that missed those can know as much. */
    public int outdoneSources() {
        boolean standsAlone = sources.size() > 1
                && (ceilings == null || ceilings.size() == 0)
                && !(withheld() instanceof Withheld last && knowsTighterCapsThan(last))
                && !groups.owesToInheritance()
                && histograms.stream().noneMatch(SiteTotalsByRow::owesToInheritance);
        return standsAlone ? sources.size() - 1 : 0;
    }

    /** Whether it has all that this chain has said of the window. */
    public boolean follows(FrameChainId chain) {
        return sources.endWith(chain);
    }

    /** Whether it has learned from those frames, or is sure to as the chain that is speaking goes on. */
    public boolean getsTo(SourceFrames source, FrameChainId speaking) {
        return sources().stream().anyMatch(mine -> mine.includes(source))
                || (source.chain().equals(speaking)
                        && follows(speaking)
                        && sources().getLast().firstFrame() <= source.firstFrame());
    }

    public long cells() {
        return groups.size() + sumOfHistograms(SiteTotalsByRow::size);
    }

    long memoryBytes() {
        return groups.memoryBytes() + sumOfHistograms(SiteTotalsByRow::memoryBytes) + 1_000L * (splits.size() + 1);
    }

    /** About what it takes of the heap at present. Its larger tables may have spilled. */
    long heapBytes() {
        return objectBytes()
                + groups.heapBytes()
                + sumOfHistograms(SiteTotalsByRow::heapBytes)
                + current.size() / Byte.SIZE
                + (ceilings == null ? 0 : ceilings.heapBytes())
                + (withheld() instanceof Withheld held && held.coarse() != null
                        ? held.coarse().cells().heapBytes()
                        : 0)
                + OBJECT_BYTES * (10L + shape.width());
    }

    /** About what it has in objects, which unlike its tables cannot spill. */
    long objectBytes() {
        return splitBytes
                + OBJECT_BYTES * sources.size()
                + groups.objectBytes()
                + ratioCeilings().heapBytes()
                + withheldKeys().map(KeyBloomFilter::memoryBytes).orElse(0L);
    }

    /** Whether what {@link #write} writes is surely no more than about that. */
    boolean fitsIn(long bytes) {
        return memoryBytes() + objectBytes() <= bytes;
    }

    /** Comes before the update's cells. */
    void begin(FrameChainId chain, long frame, boolean advances, @Nullable Status news) {
        boolean replacesCaps = (advances && !isComplete()) || sources.size() == 0;
        sources.onFrame(chain, frame);
        if (replacesCaps && !keptExcesses.isEmpty()) {
            keptExcesses = Map.of();
        }
        if (news == null) {
            return;
        }
        ceilings = replacesCaps ? null : news.fresh() ? presentCeilings() : ceilings;
        if (!replacesCaps && withheld() != null && (news.fresh() || news.withheld() == null)) {
            keptExcesses = ratioCeilings().detached();
        }
        if (news.fresh() && cells() > 0) {
            groups.startOver();
            histograms.forEach(SiteTotalsByRow::startOver);
            delivered = shape.identities();
        }
        Withheld withheld =
                news.withheld() != null && !replacesCaps && !news.fresh() && withheld() instanceof Withheld earlier
                        ? news.withheld().with(relativeCapsAfter(earlier, news.withheld()))
                        : news.withheld();
        withheld = withheld == null || replacesCaps
                ? withheld
                : withheld.within(withheldKeys().orElse(null));
        long[] newCaps = withheld == null ? null : withheld.capsOfUnnamed();
        if (replacesCaps) {
            current = newCaps == null ? NO_ROWS : new BitSet(groups.size());
        }
        caps = replacesCaps ? newCaps : tighter(caps, newCaps);
        take(news, withheld);
    }

    private void take(Status status, @Nullable Withheld withheld) {
        status.splits().forEach(this::addSplit);
        sealedAt = status.sealedAt();
        late = status.late();
        silentProducers = status.silentProducers();
        lastWithheld = withheld;
    }

    /** At equal coverage the earlier caps still hold, and an answer that they have made exact must stay so. */
    private static List<RelativeCap> relativeCapsAfter(Withheld earlier, Withheld news) {
        return Stream.concat(earlier.relativeCaps().stream(), news.relativeCaps().stream())
                .distinct()
                .limit(RelativeCap.MAX_COUNT)
                .toList();
    }

    void addGroup(int group, ByteReader totals) {
        int row = groups.row(group);
        for (int measure = 0; measure < delivered.length; measure++) {
            long total = groups.add(row, measure, totals);
            delivered[measure] = shape.folds().get(measure).merge(delivered[measure], total);
        }
        markCurrent(row);
    }

    /** @param rows by cell, its row in the {@link #groups} */
    void addGroups(NumberedCells cells, int[] rows) {
        groups.addAll(cells, rows);
        for (int measure = 0; measure < delivered.length; measure++) {
            Fold fold = groups.fold(measure);
            long[] column = cells.columns()[measure];
            long total = delivered[measure];
            for (int cell = 0; cell < rows.length; cell++) {
                total = fold.merge(total, column[cell]);
            }
            delivered[measure] = total;
        }
        markCurrent(rows);
    }

    private void markCurrent(int... rows) {
        for (int index = 0; caps != null && index < rows.length; index++) {
            current.set(rows[index]);
        }
    }

    MergedTotals merged() {
        return merged;
    }

    void addBucket(int distribution, long cell, long count) {
        SiteTotalsByRow histogram = histograms.get(distribution);
        histogram.add(histogram.row(cell), 0, count);
    }

    /**
     * Takes in all that the other hub has of this site. That copy must be about no more records than this one, so that its
     * lower bounds hold here. If it is about as many, they are the same records, and its upper bounds hold too.
     *
     * @param groupOfRow for each row of the other's groups, that group's row in this window's keys
     */
    void learnFrom(SiteTotals other, int[] groupOfRow) {
        int knownRows = groups.size();
        int[] rows = Arrays.stream(groupOfRow).map(groups::row).toArray();
        Totals bounds = presentCeilings();
        for (int row = knownRows; caps != null && row < groups.size(); row++) {
            for (int measure = 0; measure < shape.width(); measure++) {
                bounds.set(row, measure, caps[measure]);
            }
        }
        for (int theirs = 0; theirs < rows.length; theirs++) {
            groups.inherit(rows[theirs], other.groups, theirs);
        }
        for (int distribution = 0; distribution < histograms.size(); distribution++) {
            SiteTotalsByRow histogram = histograms.get(distribution);
            SiteTotalsByRow theirs = other.histogram(distribution);
            for (int row = 0; row < theirs.size(); row++) {
                int group = groupOfRow[other.groups.find(groupOf(theirs.number(row)))];
                histogram.inherit(histogram.row(cellOf(group, runOf(theirs.number(row)))), theirs, row);
            }
        }
        if (other.total(0) == total(0)) {
            narrowTo(other, rows, bounds);
        }
        ceilings = bounds;
        other.sources().forEach(sources::learn);
    }

    /** Fills these empty totals from those of a release without nulls, so every count of nulls is 0. It leaves out the coarse totals. */
    void widenFrom(SiteTotals narrow) {
        int width = shape.width();
        Withheld withheld = narrow.withheld() instanceof Withheld old
                ? new Withheld(
                        Arrays.copyOf(old.caps(), width),
                        Arrays.copyOf(old.totals(), width),
                        old.pressed(),
                        null,
                        old.relativeCaps(),
                        old.keys())
                : null;
        take(narrow.status(), withheld);
        sources.set(narrow.sources());
        current = (BitSet) narrow.current.clone();
        delivered = Arrays.copyOf(narrow.delivered, width);
        caps = narrow.caps == null ? null : Arrays.copyOf(narrow.caps, width);
        ceilings = narrow.ceilings == null ? null : groups.widened(narrow.ceilings);
        groups.widenFrom(narrow.groups);
        for (int distribution = 0; distribution < histograms.size(); distribution++) {
            histogram(distribution).widenFrom(narrow.histogram(distribution));
        }
    }

    private Status status() {
        return new Status(window, false, sealedAt, late, silentProducers, withheld(), List.copyOf(splits.values()));
    }

    void write(ByteWriter out) {
        StatelessValueCodec.write(status(), out);
        out.list(sources(), source -> source.write(out))
                .bytes(current.toByteArray())
                .flag(caps != null);
        LongStream.concat(Arrays.stream(delivered), caps == null ? LongStream.empty() : Arrays.stream(caps))
                .forEach(out::varint);
        out.varint(ceilings == null ? 0 : ceilings.size());
        for (int cell = 0; ceilings != null && cell < ceilings.size() * shape.width(); cell++) {
            ceilings.write(cell / shape.width(), cell % shape.width(), out);
        }
        groups.write(out);
        histograms.forEach(histogram -> histogram.write(out));
        ratioCeilings().write(out);
    }

    void read(ByteReader in) {
        Status status = StatelessValueCodec.readStatus(shape, in);
        take(status, status.withheld());
        sources.set(in.list(() -> SourceFrames.read(in)));
        current = BitSet.valueOf(in.bytes());
        boolean capped = in.flag();
        Arrays.setAll(delivered, _ -> in.varint());
        caps = capped ? LongStream.generate(in::varint).limit(shape.width()).toArray() : null;
        ceilings = new Totals(shape.folds());
        for (int cell = 0, cells = in.count() * shape.width(); cell < cells; cell++) {
            ceilings.read(ceilings.ensure(cell / shape.width()), cell % shape.width(), in);
        }
        groups.read(in);
        histograms.forEach(histogram -> histogram.read(in));
        keptExcesses = RatioExcessBounds.read(shape, in);
    }

    /** @param rows for each row of the other's groups, the same group's row here */
    private void narrowTo(SiteTotals other, int[] rows, Totals bounds) {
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
        keptExcesses = ratioCeilings().narrowedTo(other.ratioCeilings(), rows);
        caps = tighter(caps, other.caps);
        lastWithheld = lastWithheld == null
                ? null
                : lastWithheld.within(other.withheldKeys().orElse(null));
        other.splits.values().forEach(this::addSplit);
    }

    private boolean knowsTighterCapsThan(Withheld withheld) {
        return !keptExcesses.isEmpty() || withheld.keys() != null || !Arrays.equals(caps, withheld.capsOfUnnamed());
    }

    private long sumOfHistograms(ToLongFunction<SiteTotalsByRow> measure) {
        long sum = 0;
        for (int distribution = 0; distribution < histograms.size(); distribution++) {
            sum += measure.applyAsLong(histograms.get(distribution));
        }
        return sum;
    }

    private void addSplit(RangeSplit split) {
        splits = splits.isEmpty() ? new LinkedHashMap<>() : splits;
        splitBytes += split.bytes() - (splits.put(split.range(), split) instanceof RangeSplit old ? old.bytes() : 0);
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
