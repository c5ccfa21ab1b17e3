package skycube.wire.codec;

import java.util.BitSet;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Column;
import skycube.cube.Fold;

/** All that one end of a chain has learned about cells, and the sweep that keeps it within a budget. */
final class ModelMemory {
    /** What an empty lane takes, for each measure. */
    private static final int MEASURE_BYTES = 384;

    private static final int GRADES = 160;
    private static final int STALE_AFTER_FRAMES = 64;

    /** See {@link KnownKeys#isLarge}. */
    final int largeKeys;

    final NameDictionary names = new NameDictionary();
    final HashedBitModel odds = new HashedBitModel(24);
    final ValueBatch batch = new ValueBatch();
    final LastValueCache echoes = new LastValueCache();
    final RecentCounts recentCounts;
    final DirectBitModel echoChances = new DirectBitModel(ForecastValueKind.values().length * ValueCoder.ECHO_CONTEXTS);
    final DirectBitModel listingChances = new DirectBitModel(KeyPresenceCoder.CONTEXTS);
    final DirectBitModel emptyChances = new DirectBitModel(FilteredCountModel.EMPTY_CONTEXTS);
    final DirectBitModel laneChances = new DirectBitModel(TableCodingModel.FLAG_CONTEXTS);

    /** For each kind: that of the lanes with one key, of those with more, and of the large ones. */
    private final @Nullable ForecastCoder[] forecasts = new ForecastCoder[3 * ForecastValueKind.values().length];

    private final Map<ForecastValueKind, SmallCountCoder> smallCounts = new EnumMap<>(ForecastValueKind.class);

    private final MovingAverage[] usualSpreads = Stream.of(ForecastValueKind.values())
            .map(_ -> new MovingAverage(1.2f, 512))
            .toArray(MovingAverage[]::new);

    private final long budgetBytes;
    private final Map<TableCodingModel.Id, TableCodingModel> lanes = new LinkedHashMap<>();
    private long laneBytes;
    /** When it was last counted. Lanes drop keys by themselves too, and leave their names behind. */
    private long usedNameBytes;

    private long frames;
    private long sweeps;

    ModelMemory(long budgetBytes) {
        this(budgetBytes, LearningCodec.LARGE_KEYS);
    }

    ModelMemory(long budgetBytes, int largeKeys) {
        this.largeKeys = largeKeys;
        this.budgetBytes = budgetBytes;
        recentCounts = new RecentCounts(odds, budgetBytes / 8);
    }

    long frames() {
        return frames;
    }

    long bytes() {
        return laneBytes + names.memoryBytes();
    }

    void endFrame() {
        frames++;
    }

    ForecastCoder forecast(ForecastValueKind kind, KnownKeys roster) {
        int index = 3 * kind.ordinal()
                + (roster.isLarge() ? 2 : roster.size() == 1 && kind == ForecastValueKind.COUNT ? 0 : 1);
        ForecastCoder forecast = forecasts[index];
        if (forecast == null) {
            forecast = new ForecastCoder();
            forecasts[index] = forecast;
        }
        return forecast;
    }

    SmallCountCoder smallCounts(ForecastValueKind kind) {
        return smallCounts.computeIfAbsent(kind, _ -> new SmallCountCoder());
    }

    VarianceCorrection newSpread(ForecastValueKind kind) {
        return new VarianceCorrection(usualSpreads[kind.ordinal()]);
    }

    /** How often lanes may have been dropped. Whoever keeps one must look it up again once this has changed. */
    long sweeps() {
        return sweeps;
    }

    TableCodingModel lane(RangeCoder coder, TableCodingModel.Id id, List<Column.Type> types, List<Fold> folds) {
        return lanes.computeIfAbsent(id, unused -> {
            coder.spend(MEASURE_BYTES * (folds.size() + 1L) + types.size());
            var lane = new TableCodingModel(this, id, types, folds);
            laneBytes += overhead(lane);
            return lane;
        });
    }

    /** Notes that a lane has grown or shrunk, and forgets the least of all keys if the budget is exceeded. */
    void account(long moreBytes) {
        laneBytes += moreBytes;
        if (bytes() > budgetBytes) {
            forgetKeys(budgetBytes * 3 / 4);
            forgetNames();
        } else if (names.memoryBytes() > 2 * usedNameBytes + budgetBytes / 8) {
            forgetNames();
        }
    }

    private void forgetKeys(long keptBytes) {
        sweeps++;
        long[] allowances = new long[GRADES];
        for (TableCodingModel lane : lanes.values()) {
            for (int slot = 0; slot < lane.roster.size(); slot++) {
                allowances[grade(lane, slot)] += cost(lane, slot, lane.roster.size());
            }
        }
        long left = keptBytes;
        for (int grade = GRADES - 1; grade >= 0; grade--) {
            allowances[grade] = Math.min(allowances[grade], left);
            left -= allowances[grade];
        }
        laneBytes = 0;
        for (TableCodingModel lane : lanes.values()) {
            int size = lane.roster.size();
            lane.retain(slot -> (allowances[grade(lane, slot)] -= cost(lane, slot, size)) >= 0);
        }
        lanes.values().removeIf(lane -> lane.roster.size() == 0);
        lanes.values().forEach(lane -> laneBytes += overhead(lane) + lane.keyBytes());
        if (laneBytes > keptBytes) {
            // A lane that keeps only some of its keys still has all its overhead, and thousands such can add up.
            lanes.values().forEach(lane -> lane.retain(_ -> false));
            lanes.clear();
            laneBytes = 0;
        }
    }

    private void forgetNames() {
        var used = new BitSet(names.size());
        lanes.values().forEach(lane -> lane.roster.markNames(used));
        int[] numbers = names.retain(used);
        usedNameBytes = names.memoryBytes();
        recentCounts.clear();
        lanes.values().forEach(lane -> lane.roster.renumber(numbers));
    }

    private int grade(TableCodingModel lane, int slot) {
        float staleness = 1 + (frames - lane.lastFrame()) / STALE_AFTER_FRAMES;
        return Math.clamp(
                ForecastCoder.grade(lane.roster.worth(slot) / (staleness * staleness)) + GRADES - 32, 0, GRADES - 1);
    }

    /** A name is charged to every key that has it, which errs on the safe side. */
    private long cost(TableCodingModel lane, int slot, int keys) {
        long bytes = lane.roster.bytesPerKey() + overhead(lane) / keys;
        for (int column = 0; column < lane.roster.columns; column++) {
            bytes += names.memoryBytes(lane.roster.name(slot, column));
        }
        return bytes;
    }

    private static long overhead(TableCodingModel lane) {
        return MEASURE_BYTES * (lane.width() + 1L);
    }
}
