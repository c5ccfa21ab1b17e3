package skycube.wire.codec;

import org.jspecify.annotations.Nullable;

/**
 * Codes the values of one measure in one lane. Views repeat one another: they count the same records of the same key. So a larger value
 * first says whether it is the one that this key last had in any lane at this position. If not, a {@link ForecastCoder} codes it.
 * An amount may also repeat that of as many records at an earlier position, as the bytes of a static file do.
 */
final class ValueCoder {
    static final int ECHO_CONTEXTS = 16;

    /** Smaller values cost little anyway, and repeat by chance. */
    private static final int LEAST_ECHO = ForecastCoder.grade(1);

    /** In large lanes, histograms and lanes of one key, looking for every value would take more time than it saves bytes. */
    private static final int LEAST_RARE_ECHO = ForecastCoder.grade(32);

    private final ModelMemory memory;
    private final KnownKeys roster;
    private final ForecastValueKind kind;

    private int leastEcho;
    private int tableCue;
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
        tableCue = HashedBitModel.of(kind.echoes().ordinal(), kind.isAmount() ? 0 : occasion.position());
    }

    /**
     * Codes the first values of the chain's batch.
     *
     * @param records those of their cells, from {@code firstCell} on; null if the values are the counts of records themselves
     */
    void code(RangeCoder coder, int size, long @Nullable [] records, int firstCell) {
        ForecastCoder forecast = memory.forecast(kind, roster);
        ValueBatch batch = memory.batch;
        int rest = codeSmallCounts(coder, batch, size);
        int loud = findLoud(batch, rest, records, firstCell);
        boolean usesEchoes = coder instanceof RangeEncoder && areMostlyEchoes(batch, loud);
        int uncoded = 0;
        for (int index = 0; index < loud; index++) {
            int place = batch.loud[index];
            int at = batch.rest[place];
            int cue = batch.cues[index];
            if (memory.echoes.has(cue) && isEcho(coder, usesEchoes && batch.values[at] == memory.echoes.get(cue))) {
                forecast.code(coder, batch, uncoded, place);
                batch.values[at] = memory.echoes.get(cue);
                uncoded = place + 1;
            }
        }
        forecast.code(coder, batch, uncoded, rest);
        for (int index = 0; index < loud; index++) {
            memory.echoes.put(batch.cues[index], batch.values[batch.rest[batch.loud[index]]]);
        }
        coder.witness(batch.values, size);
    }

    /** Returns how many values are left, and notes them in the batch. */
    private int codeSmallCounts(RangeCoder coder, ValueBatch batch, int size) {
        if (roster.isLarge() && !kind.isAmount() && size > 1 && coder.hasSymbolStream()) {
            return memory.smallCounts(kind).code(coder, batch, size);
        }
        for (int at = 0; at < size; at++) {
            batch.rest[at] = at;
        }
        return size;
    }

    /** Notes in the batch the values that are large enough to be echoes, and returns how many they are. */
    private int findLoud(ValueBatch batch, int size, long @Nullable [] records, int firstCell) {
        int loud = 0;
        for (int place = 0; place < size; place++) {
            batch.loud[loud] = place;
            loud += (leastEcho - 1 - ForecastCoder.grade(batch.means[batch.rest[place]])) >>> 31;
        }
        for (int index = 0; index < loud; index++) {
            int at = batch.rest[batch.loud[index]];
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
                long value = batch.values[batch.rest[batch.loud[index]]];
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
