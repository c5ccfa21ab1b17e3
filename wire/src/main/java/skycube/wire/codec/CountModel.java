package skycube.wire.codec;

import org.jspecify.annotations.Nullable;

/**
 * Codes each key's count of records by its <em>rate</em>, times the {@link TrafficVolume} that it has had since it was last accounted for.
 *
 * <p>A rate is kept by a Kalman filter. Its <em>doubt</em> is one over the exposure that it rests on, and grows by the
 * <em>drift</em>, so busy keys follow their latest counts while rare ones average over long. The drift is learned too:
 * a filter that is too slow errs twice in a row to the same side, and one that is too quick to opposite sides.
 */
final class CountModel {
    static final int FLOATS = 3;

    private static final int RATE = 0;
    private static final int DOUBT = 1;

    /** The exposure of its window when the key was last listed. */
    private static final int SETTLED = 2;

    private static final float LONGEST_MEMORY_TABLES = 300;

    /** Of so many keys in a run, one teaches the lane its drift and its spread. */
    private static final int TEACHING_STRIDE = 16;

    private final KnownKeys roster;
    private final ValueBatch batch;
    private final TrafficVolume exposure;
    private final ValueCoder ofAll;
    private final ValueCoder ofListed;
    private final ValueCoder ofNew;
    private final VarianceCorrection spread;
    /** Of first counts, the bits of their floats: averaging those gives about the geometric mean. */
    private final MovingAverage usualFirst = new MovingAverage(Float.floatToIntBits(4), 16);

    private float drift = 0.0002f;
    private float agreement;
    private int witnesses;
    private float counted;
    private float expected;

    CountModel(ModelMemory memory, KnownKeys roster, TrafficVolume exposure, ForecastValueKind kind) {
        this.roster = roster;
        this.exposure = exposure;
        batch = memory.batch;
        ofAll = new ValueCoder(memory, roster, kind);
        ofListed = new ValueCoder(memory, roster, ForecastValueKind.LISTED_COUNT);
        ofNew = new ValueCoder(memory, roster, ForecastValueKind.FIRST_COUNT);
        spread = memory.newSpread(kind);
    }

    /** The exposure that best explains a table's counts. A busy key has less say than its size, as it drifts alone. */
    double fit(TableCellBuffer listing, int known, boolean isComplete) {
        double records = 0;
        double rates = 0;
        for (int cell = 0; cell < listing.size && listing.slots[cell] < known; cell++) {
            int slot = listing.slots[cell];
            double say = 1 / (1 + rate(slot) * exposure.usual() / 500);
            if (isComplete || (roster.history(slot) & 1) != 0) {
                records += say * Math.max(0, listing.columns[0][cell]);
                rates += isComplete ? 0 : say * rate(slot);
            }
        }
        for (int slot = 0; isComplete && listing.size > 0 && slot < known; slot++) {
            rates += rate(slot) / (1 + rate(slot) * exposure.usual() / 500);
        }
        return rates > 0 ? Math.max(records, 0.5) / rates : 0;
    }

    /**
     * Codes a count for every known key, and lists those whose count is not zero. Returns how many those are.
     *
     * @param sent the counts by slot, if {@link RecentCounts} has them. The rates still learn, since this lane may go first next time.
     */
    int codeAll(RangeCoder coder, TableCellBuffer listing, int known, long @Nullable [] sent, TableContext occasion) {
        ofAll.beginTable(occasion);
        int cell = 0;
        for (int first = 0; first < known; first += ValueBatch.CAPACITY) {
            int size = Math.min(ValueBatch.CAPACITY, known - first);
            for (int index = 0; index < size; index++) {
                batch.slots[index] = first + index;
                batch.values[index] = 0;
            }
            for (; cell < listing.size && listing.slots[cell] < first + size; cell++) {
                batch.values[listing.slots[cell] - first] = listing.columns[0][cell];
            }
            if (roster.isLarge() && coder.hasSymbolStream()) {
                expectRun(first, size);
                codeUnlessSent(coder, ofAll, size, sent);
                learnRun(first, size);
            } else {
                codeBatch(coder, ofAll, size, 0);
            }
            listing.reserve(coder, cell + size);
            cell = coder instanceof RangeDecoder ? list(size, listing, cell) : cell;
        }
        return cell;
    }

    /** Codes the counts of the first cells, whose keys are known. */
    void codeListed(RangeCoder coder, TableCellBuffer listing, int cells, TableContext occasion) {
        ofListed.beginTable(occasion);
        for (int first = 0; first < cells; first += ValueBatch.CAPACITY) {
            int size = Math.min(ValueBatch.CAPACITY, cells - first);
            System.arraycopy(listing.slots, first, batch.slots, 0, size);
            System.arraycopy(listing.columns[0], first, batch.values, 0, size);
            codeBatch(coder, ofListed, size, 1);
            System.arraycopy(batch.values, 0, listing.columns[0], first, size);
        }
    }

    /** Codes the counts of the cells whose keys are new. See {@link #codeAll}. */
    void codeNew(RangeCoder coder, TableCellBuffer listing, long @Nullable [] sent, TableContext occasion) {
        ofNew.beginTable(occasion);
        long[] counts = listing.columns[0];

        for (int cell = listing.firstNew; cell < listing.size; cell++) {
            int slot = listing.slots[cell];
            float mean = 2 * Float.intBitsToFloat((int) usualFirst.get() & -(1 << 23));
            batch.expect(0, slot, mean, 2 * mean * mean, cell == listing.firstNew ? 0 : counts[cell - 1] > 1 ? 1 : 2);
            batch.values[0] = counts[cell];
            codeUnlessSent(coder, ofNew, 1, sent);
            counts[cell] = batch.values[0];
            usualFirst.add(Float.floatToIntBits(Math.max(1, counts[cell])));
            int at = slot * roster.floatsPerKey;
            roster.set(at + DOUBT, 1 / (exposure.ofAllCompleteTables() + owed(slot)));
            roster.set(
                    at + RATE,
                    (Math.abs((float) counts[cell]) + ForecastCoder.NEXT_TO_NOTHING) * roster.get(at + DOUBT));
            roster.set(at + SETTLED, exposure.ofWindow());
            roster.attend(slot, 1);
        }
    }

    /** In a new window no key has been accounted for. */
    void beginWindow(int known) {
        for (int slot = 0; slot < known; slot++) {
            roster.set(slot * roster.floatsPerKey + SETTLED, 0);
        }
    }

    /** How many records the key is expected to have had since it was last accounted for. */
    float unaccounted(int slot) {
        return rate(slot) * owed(slot);
    }

    /** Returns the exposure that the table turned out to have, in its peers' units, or 0 if it cannot tell. */
    float endTable(TableContext occasion) {
        float correlation = agreement / (witnesses + 40);
        drift = Math.clamp(drift * (1 + Math.clamp(6 * correlation, -0.5f, 1f)), 1e-6f, 1f);
        float found = exposure.isComplete() && expected > 0 ? exposure.report(occasion.peers(), counted, expected) : 0;
        agreement = counted = expected = 0;
        witnesses = 0;
        return found;
    }

    /** The batch has a run of slots. */
    private void codeUnlessSent(RangeCoder coder, ValueCoder values, int size, long @Nullable [] sent) {
        if (sent == null) {
            values.code(coder, size, null, 0);
        } else {
            System.arraycopy(sent, batch.slots[0], batch.values, 0, size);
            coder.witness(batch.values, size);
        }
    }

    /** Adds the keys of the batch that have records to the listing from that cell on. Returns the next cell. */
    private int list(int size, TableCellBuffer listing, int firstCell) {
        int cell = firstCell;
        for (int index = 0; index < size; index++) {
            listing.slots[cell] = batch.slots[index];
            listing.columns[0][cell] = batch.values[index];
            cell += oneUnlessZero(batch.values[index]);
        }
        return cell;
    }

    /** @param areListed 1 if even a key without records counts as listed */
    private void codeBatch(RangeCoder coder, ValueCoder values, int size, int areListed) {
        expect(size);
        values.code(coder, size, null, 0);
        learn(size, areListed);
    }

    private void expect(int size) {

        float wear = 1 + exposure.elapsed() / LONGEST_MEMORY_TABLES;
        float wander = drift * exposure.elapsed();
        for (int index = 0; index < size; index++) {
            int slot = batch.slots[index];
            int at = slot * roster.floatsPerKey;
            float owed = owed(slot);
            float mean = roster.get(at + RATE) * owed;
            float doubt = roster.get(at + DOUBT) * wear + wander * roster.get(at + RATE);
            roster.set(at + DOUBT, doubt);
            // A rate that is itself an estimate adds to the variance of a Poisson count.
            batch.expect(
                    index,
                    slot,
                    mean,
                    corrected(mean, mean * (1 + owed * doubt)),
                    sureness(owed * doubt) << 1 | (roster.history(slot) & 1));
        }
    }

    private void learn(int size, int areListed) {

        for (int index = 0; index < size; index++) {
            int slot = batch.slots[index];
            int at = slot * roster.floatsPerKey;
            float found = Math.abs((float) batch.values[index]) + ForecastCoder.NEXT_TO_NOTHING;
            if (roster.teaches(index, batch.means[index])) {
                learnFromMiss(slot, batch.means[index], batch.variances[index], found);
            }
            float doubt = roster.get(at + DOUBT);
            float narrowing = 1 / (1 + owed(slot) * doubt);
            roster.set(at + RATE, (roster.get(at + RATE) + found * doubt) * narrowing);
            roster.set(at + DOUBT, doubt * narrowing);
            roster.set(at + SETTLED, exposure.ofWindow());
            roster.attend(slot, areListed | oneUnlessZero(batch.values[index]));
        }
    }

    /**
     * As {@link #expect}, for a run of slots in a complete table. Its loops are plain enough for vector instructions. A {@link
     * SmallCountCoder} learns by itself how far its counts spread, so only the other variances are corrected.
     */
    private void expectRun(int first, int size) {
        float wear = 1 + exposure.elapsed() / LONGEST_MEMORY_TABLES;
        float wander = drift * exposure.elapsed();
        float owed = exposure.ofTable();
        float[] rates = batch.rates;
        float[] doubts = batch.doubts;
        float[] means = batch.means;
        float[] variances = batch.variances;
        int[] hints = batch.hints;
        roster.getPairs(first, RATE, rates, doubts, size);
        for (int index = 0; index < size; index++) {
            float doubt = doubts[index] * wear + wander * rates[index];
            float mean = rates[index] * owed;
            doubts[index] = doubt;
            means[index] = mean;
            variances[index] = mean * (1 + owed * doubt);
            hints[index] = sureness(owed * doubt) << 1;
        }
        for (int index = 0; index < size; index++) {
            if (means[index] >= SmallCountCoder.MEAN_LIMIT) {
                variances[index] = corrected(means[index], variances[index]);
            }
        }
    }

    /** As {@link #learn}, after {@link #expectRun}. */
    private void learnRun(int first, int size) {
        float owed = exposure.ofTable();
        float[] rates = batch.rates;
        float[] doubts = batch.doubts;
        float[] found = batch.found;
        for (int index = 0; index < size; index++) {
            found[index] = Math.abs((float) batch.values[index]) + ForecastCoder.NEXT_TO_NOTHING;
        }
        for (int index = 0; index < size; index += TEACHING_STRIDE) {
            learnFromMissInRun(first, index);
        }
        for (int index = 0; index < size; index++) {
            float narrowing = 1 / (1 + owed * doubts[index]);
            rates[index] = (rates[index] + found[index] * doubts[index]) * narrowing;
            doubts[index] *= narrowing;
        }
        roster.setPairs(first, RATE, rates, doubts, batch.contexts, size);
        roster.attendAll(first, found, size);
    }

    private void learnFromMissInRun(int first, int index) {
        float mean = batch.means[index];
        float variance =
                mean < SmallCountCoder.MEAN_LIMIT ? corrected(mean, batch.variances[index]) : batch.variances[index];
        learnFromMiss(first + index, mean, variance, batch.found[index]);
    }

    private float corrected(float mean, float variance) {
        float factor = spread.factor(mean);
        return variance * factor * factor;
    }

    private static int sureness(float relativeDoubt) {
        return Math.max(0, Math.min(3, (ForecastCoder.grade(relativeDoubt) + 14) >> 2));
    }

    private void learnFromMiss(int slot, float mean, float variance, float found) {
        counted += found;
        expected += mean;
        float miss = (found - mean) / ForecastCoder.root(variance);
        if (mean >= 2 && Float.isFinite(miss)) {
            float score = Math.max(-2f, Math.min(2f, miss));
            spread.learn(mean, miss * spread.factor(mean));
            agreement += score * roster.lastMiss(slot);
            witnesses++;
            roster.setLastMiss(slot, score);
        }
    }

    private static int oneUnlessZero(long value) {
        return (int) ((value | -value) >>> 63);
    }

    private float rate(int slot) {
        return roster.get(slot * roster.floatsPerKey + RATE);
    }

    private float owed(int slot) {
        if (exposure.isComplete()) {
            return exposure.ofTable();
        }
        float unsettled = exposure.ofWindow() - roster.get(slot * roster.floatsPerKey + SETTLED);
        // The roster has rounded what was settled.
        return unsettled < exposure.ofTable() + exposure.ofWindow() / 2000 ? exposure.ofTable() : unsettled;
    }
}
