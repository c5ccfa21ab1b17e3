package skycube.hub.ledger;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.DistributionValueRange;
import skycube.cube.Fold;
import skycube.cube.NumberedKeySet;
import skycube.cube.RangeSplit;
import skycube.cube.Span;
import skycube.cube.Totals;
import skycube.cube.ViewShape;
import skycube.hub.ledger.RatioExcessBounds.Excesses;
import skycube.wire.FrameChainId;
import skycube.wire.KeyBloomFilter;
import skycube.wire.NumberedCells;
import skycube.wire.RankReply;
import skycube.wire.Report.Status;
import skycube.wire.Report.Withheld;
import skycube.wire.StatelessValueCodec;

/**
 * What is known of one site's records in one window of one view. A group's true totals lie between what is
 * {@linkplain SiteTotalsByRow#known known} and {@link #furthest}, which are equal for a <em>current</em> group; those of a group
 * that is not here lie within the {@link #caps}. Groups go by their row in the window's keys.
 */
public final class SiteTotals {
    private static final long OBJECT_BYTES = 40;
    private static final Totals NO_COUNTS = Totals.narrow(List.of(Fold.COUNT));

    private final ViewShape shape;
    private final MergedTotals merged;
    private final SiteTotalsByRow groups;
    private final List<SiteTotalsByRow> histograms;
    private final SiteUpperBounds bounds;

    private Map<DistributionValueRange, RangeSplit> splits = Map.of();

    /** By their keys. The map is replaced, and never changed. */
    private Map<Long, RankReply> ranks = Map.of();

    private final SourceFramesList sources = new SourceFramesList();
    private long splitBytes;
    private long rankBytes;
    private long[] delivered;

    /** See {@link RatioExcessBounds#kept}. */
    private Map<MeasureRatio, Excesses> keptExcesses = Map.of();

    private final Span window;

    /** These three are as the last {@link Status} had them. */
    private long sealedAt = Status.OPEN;

    private long late;
    private int silentProducers;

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
        bounds = new SiteUpperBounds(shape, groups);
        delivered = shape.identities();
        this.window = window;
    }

    public SiteTotalsByRow groups() {
        return groups;
    }

    /** Its numbers are {@link HistogramCells}. */
    public SiteTotalsByRow histogram(int distribution) {
        return histograms.get(distribution);
    }

    /** By measure; null if every group is exact. */
    public long @Nullable [] caps() {
        return bounds.caps();
    }

    /** Whether no group is exact. */
    public boolean hasOnlyCaps() {
        return bounds.hasOnlyCaps();
    }

    public boolean isExact(int group) {
        return bounds.isExact(group);
    }

    /** How far the true total of a row of {@link #groups} can be. */
    public long furthest(int row, int measure) {
        return bounds.furthest(row, measure);
    }

    /** See {@link SiteUpperBounds#addSlackLessCap}. */
    public void addSlackLessCap(int measure, long[] byGroup) {
        bounds.addSlackLessCap(measure, byGroup);
    }

    /** What is known of a group's sum, in full. The group need not be among these totals. */
    public BigInteger leastSum(int group, int measure) {
        int row = groups.find(group);
        return row == NumberedKeySet.ABSENT ? BigInteger.ZERO : groups.knownSum(row, measure);
    }

    /** See {@link SiteUpperBounds#greatestSum}. */
    public BigInteger greatestSum(int group, int measure) {
        return bounds.greatestSum(group, measure);
    }

    public RatioExcessBounds ratioCeilings() {
        return new RatioExcessBounds(this, shape, keptExcesses);
    }

    /** What the present chain last said that it withholds. */
    public @Nullable Withheld withheld() {
        return bounds.withheld();
    }

    /** Passes every group that may have more than is known of it. */
    public Optional<KeyBloomFilter> withheldKeys() {
        return bounds.withheldKeys();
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

    /** By their keys. Any thread may go on reading the map. */
    public Map<Long, RankReply> rankReplies() {
        return ranks;
    }

    /** Whether its histograms may lack values of the groups that have crossed. */
    boolean lacksHistograms() {
        return ranks.containsKey(RankReply.WITHOUT_HISTOGRAMS.key());
    }

    public List<SourceFrames> sources() {
        return sources.toList();
    }

    /** How many of the first {@link #sources} add nothing to the last. A hub that missed those can know as much. */
    public int outdoneSources() {
        boolean standsAlone = sources.size() > 1
                && ranks.isEmpty()
                && bounds.followFromLastStatus()
                && (withheld() == null || keptExcesses.isEmpty())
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

    /** Reads a word of each object that a report or an evaluation will read. The result means nothing. */
    long fetchAhead() {
        Withheld withheld = withheld();
        return sources.size() + delivered[0] + groups.fetchAhead() + (withheld == null ? 0 : withheld.totals()[0]);
    }

    long memoryBytes() {
        return groups.memoryBytes()
                + sumOfHistograms(SiteTotalsByRow::memoryBytes)
                + 1_000L * (splits.size() + 1)
                + rankBytes;
    }

    /** About what it takes of the heap at present. Its larger tables may have spilled. */
    long heapBytes() {
        return objectBytes()
                + groups.heapBytes()
                + sumOfHistograms(SiteTotalsByRow::heapBytes)
                + bounds.heapBytes()
                + OBJECT_BYTES * (10L + shape.width());
    }

    /** About what it has in objects, which unlike its tables cannot spill. */
    long objectBytes() {
        return splitBytes
                + rankBytes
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
        bounds.keepWhatStillHolds(news, replacesCaps);
        if (!replacesCaps && withheld() != null && (news.fresh() || news.withheld() == null)) {
            keptExcesses = ratioCeilings().detached();
        }
        if (news.fresh() && cells() > 0) {
            groups.startOver();
            histograms.forEach(SiteTotalsByRow::startOver);
            delivered = shape.identities();
        }
        bounds.onStatus(news, replacesCaps);
        take(news);
    }

    private void take(Status status) {
        status.splits().forEach(this::addSplit);
        addRanks(status.ranks());
        sealedAt = status.sealedAt();
        late = status.late();
        silentProducers = status.silentProducers();
    }

    void addGroup(int group, ByteReader totals) {
        addGroup(group, totals, delivered.length);
    }

    /** @param stored how many of its totals there are to read. The others are 0. */
    void addGroup(int group, ByteReader totals, int stored) {
        int row = groups.row(group);
        for (int measure = 0; measure < delivered.length; measure++) {
            long total = measure < stored ? groups.add(row, measure, totals) : groups.add(row, measure, 0);
            delivered[measure] = shape.folds().get(measure).merge(delivered[measure], total);
        }
        bounds.markCurrent(row);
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
        bounds.markCurrent(rows);
    }

    void forgetKeyNumbers() {
        groups.forgetKeyNumbers();
        histograms.forEach(SiteTotalsByRow::forgetKeyNumbers);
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
        Totals ceilings = bounds.ceilingsWithRowsFrom(knownRows);
        for (int theirs = 0; theirs < rows.length; theirs++) {
            groups.inherit(rows[theirs], other.groups, theirs);
        }
        for (int distribution = 0; distribution < histograms.size(); distribution++) {
            SiteTotalsByRow histogram = histograms.get(distribution);
            SiteTotalsByRow theirs = other.histogram(distribution);
            for (int row = 0; row < theirs.size(); row++) {
                int group = groupOfRow[other.groups.find(HistogramCells.groupOf(theirs.number(row)))];
                histogram.inherit(
                        histogram.row(HistogramCells.cellOf(group, HistogramCells.runOf(theirs.number(row)))),
                        theirs,
                        row);
            }
        }
        if (other.total(0) == total(0)) {
            bounds.narrowRowsTo(other.bounds, rows, ceilings);
            keptExcesses = ratioCeilings().narrowedTo(other.ratioCeilings(), rows);
            bounds.narrowCapsTo(other.bounds);
            other.splits.values().forEach(this::addSplit);
        }
        addRanks(other.ranks.values());
        bounds.setCeilings(ceilings);
        other.sources().forEach(sources::learn);
    }

    /** Fills these empty totals from those of a release without nulls, so every count of nulls is 0. It leaves out the coarse totals. */
    void widenFrom(SiteTotals narrow, TotalsMapping mapping) {
        take(narrow.status());
        if (!mapping.keepsPlaces()) {
            splits = Map.of();
            splitBytes = 0;
        }
        sources.set(narrow.sources());

        delivered = mapping.apply(narrow.delivered);
        bounds.widenFrom(narrow.bounds, mapping);
        groups.widenFrom(narrow.groups, mapping.measures());
        for (int distribution = 0; distribution < histograms.size(); distribution++) {
            histogram(distribution)
                    .widenFrom(narrow.histogram(mapping.distributions().get(distribution)), List.of(0));
        }
    }

    private Status status() {
        return new Status(
                window,
                false,
                sealedAt,
                late,
                silentProducers,
                withheld(),
                List.copyOf(splits.values()),
                List.copyOf(ranks.values()));
    }

    void write(ByteWriter out) {
        StatelessValueCodec.write(status(), out);
        out.list(sources(), source -> source.write(out));
        bounds.write(delivered, out);
        groups.write(out);
        histograms.forEach(histogram -> histogram.write(out));
        ratioCeilings().write(out);
    }

    void read(ByteReader in) {
        Status status = StatelessValueCodec.readStatus(shape, in);
        take(status);
        sources.set(in.list(() -> SourceFrames.read(in)));
        bounds.read(status.withheld(), delivered, in);
        groups.read(in);
        histograms.forEach(histogram -> histogram.read(in));
        keptExcesses = RatioExcessBounds.read(shape, in);
    }

    private long sumOfHistograms(ToLongFunction<SiteTotalsByRow> measure) {
        long sum = 0;
        for (int distribution = 0; distribution < histograms.size(); distribution++) {
            sum += measure.applyAsLong(histograms.get(distribution));
        }
        return sum;
    }

    private void addRanks(Collection<RankReply> parts) {
        if (!parts.isEmpty()) {
            var all = new LinkedHashMap<>(ranks);
            parts.forEach(part -> rankBytes += all.putIfAbsent(part.key(), part) == null ? part.heapBytes() : 0);
            ranks = all;
        }
    }

    private void addSplit(RangeSplit split) {
        splits = splits.isEmpty() ? new LinkedHashMap<>() : splits;
        splitBytes += split.bytes() - (splits.put(split.range(), split) instanceof RangeSplit old ? old.bytes() : 0);
    }
}
