package skycube.wire.codec;

import org.jspecify.annotations.Nullable;

/**
 * Codes the values of one measure of one {@link TableCodingModel}. Views repeat one another, since they count the same
 * records of the same key. So a larger value first says whether this key last had it in any table at this position. If
 * not, a {@link ForecastCoder} codes it. An amount may also repeat that of as many records at an earlier position, as
 * the bytes of a static file do. A long window's value may be the sum of two in shorter ones: see {@link BlockPortion}.
 */
final class ValueCoder {
    static final int ECHO_CONTEXTS = 16;

    /** Smaller values cost little anyway, and repeat by chance. */
    private static final int LEAST_ECHO = ForecastCoder.grade(1);

    /** In large lanes, histograms and lanes of one key, looking for every value would take more time than it saves bytes. */
    private static final int LEAST_RARE_ECHO = ForecastCoder.grade(32);

    private static final BlockPortion[] PORTIONS = BlockPortion.values();

    private final ModelMemory memory;
    private final KnownKeys roster;
    private final ForecastValueKind kind;

    private int leastEcho;
    private int tableCue;
    private int positionCue;
    /** An ordinal, since each reference that is written into a long-lived object makes work for the collector. */
    private int portion;
    /** A set bit, and then one for each of the last three echoes that is set if it was right. */
    private int history = 1;

    ValueCoder(ModelMemory memory, KnownKeys roster, ForecastValueKind kind) {
        this.memory = memory;
        this.roster = roster;
        this.kind = kind;
    }

    void beginTable(TableContext occasion) {
        leastEcho = kind == ForecastValueKind.BUCKET || roster.size() == 1 || roster.isLarge()
                ? LEAST_RARE_ECHO
                : LEAST_ECHO;
        portion = occasion.portion().ordinal();
        positionCue = HashedBitModel.of(kind.echoes().ordinal(), occasion.position());
        tableCue = kind.isAmount()
                ? kind.ordinal()
                : occasion.portion().isPart() ? HashedBitModel.of(positionCue, portion) : positionCue;
    }

    /**
     * Codes the first values of the chain's batch.
     *
     * @param records those of their cells, from {@code firstCell} on; null if the values are the counts of records themselves
     */
    void code(RangeCoder coder, int size, long @Nullable [] records, int firstCell) {
        ForecastCoder forecast = memory.forecast(kind, roster);
        ValueBatch batch = memory.batch;
        int loud = findLoud(batch, size, records, firstCell);
        if (PORTIONS[portion] == BlockPortion.BOTH) {
            echoSumsOfParts(batch, loud);
        }
        boolean usesEchoes = coder instanceof RangeEncoder && areMostlyEchoes(batch, loud);
        int uncoded = 0;
        for (int index = 0; index < loud; index++) {
            int at = batch.loud[index];
            int cue = batch.cues[index];
            if (memory.echoes.has(cue) && isEcho(coder, usesEchoes && batch.values[at] == memory.echoes.get(cue))) {
                forecast.code(coder, batch, uncoded, at);
                batch.values[at] = memory.echoes.get(cue);
                uncoded = at + 1;
            }
        }
        forecast.code(coder, batch, uncoded, size);
        for (int index = 0; index < loud; index++) {
            memory.echoes.put(batch.cues[index], batch.values[batch.loud[index]]);
        }
        for (int index = 0; PORTIONS[portion].isPart() && index < loud; index++) {
            int at = batch.loud[index];
            memory.echoes.put(cueOfPart(batch.slots[at], PORTIONS[portion]), batch.values[at]);
        }
        coder.witness(batch.values, size);
    }

    /** Where both parts of a value have crossed, what they make together becomes its echo. */
    private void echoSumsOfParts(ValueBatch batch, int loud) {
        for (int index = 0; index < loud; index++) {
            int slot = batch.slots[batch.loud[index]];
            int before = cueOfPart(slot, BlockPortion.BEFORE_END);
            int after = cueOfPart(slot, BlockPortion.AFTER_END);
            if (!memory.echoes.has(batch.cues[index]) && memory.echoes.has(before) && memory.echoes.has(after)) {
                memory.echoes.put(batch.cues[index], memory.echoes.get(before) + memory.echoes.get(after));
            }
        }
    }

    private int cueOfPart(int slot, BlockPortion part) {
        return HashedBitModel.of(roster.hash(slot, positionCue), ~part.ordinal());
    }

    /** Notes in the batch the values that are large enough to be echoes, and returns how many they are. */
    private int findLoud(ValueBatch batch, int size, long @Nullable [] records, int firstCell) {
        int loud = 0;
        for (int at = 0; at < size; at++) {
            batch.loud[loud] = at;
            loud += (leastEcho - 1 - ForecastCoder.grade(batch.means[at])) >>> 31;
        }
        for (int index = 0; index < loud; index++) {
            int at = batch.loud[index];
            batch.cues[index] = HashedBitModel.of(
                    roster.hash(batch.slots[at], tableCue), records == null ? 0 : records[firstCell + at]);
        }
        return loud;
    }

    /** To point out the values that repeat by chance would cost more than it saves. */
    private boolean areMostlyEchoes(ValueBatch batch, int loud) {
        int lead = 0;
        for (int index = 0; index < loud; index++) {
            if (memory.echoes.has(batch.cues[index])) {
                long value = batch.values[batch.loud[index]];
                lead += value == memory.echoes.get(batch.cues[index]) ? (64 - Long.numberOfLeadingZeros(value)) : -4;
            }
        }
        return lead > 0;
    }

    private boolean isEcho(RangeCoder coder, boolean wanted) {
        boolean isEcho = memory.echoChances.bit(coder, kind.ordinal() * ECHO_CONTEXTS + history, wanted);
        int longer = history << 1 | (isEcho ? 1 : 0);
        history = longer < ECHO_CONTEXTS ? longer : 8 | (longer & 7);
        return isEcho;
    }
}
