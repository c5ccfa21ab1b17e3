package skycube.wire.codec;

/** Codes which of its {@link KnownKeys} a table lists, if it does not give a count for them all. */
final class KeyPresenceCoder {
    static final int CONTEXTS = 16 * 3 * 2 * 12;

    private static final int SLOT_GAP = HashedBitModel.of(0, 403);

    private final ModelMemory memory;
    private final KnownKeys roster;
    private final CountModel rates;
    private final TrafficVolume exposure;
    /** The grade of the share of its window at which a key that is not watched tends to be sent. */
    private final MovingAverage usualRelease = new MovingAverage(0, 32);

    KeyPresenceCoder(ModelMemory memory, KnownKeys roster, CountModel rates, TrafficVolume exposure) {
        this.memory = memory;
        this.roster = roster;
        this.rates = rates;
        this.exposure = exposure;
    }

    /**
     * Codes a bit for each key, and returns how many are listed. A watched key is listed every time, and another when it has
     * gathered enough of its window's records.
     */
    int byBits(RangeCoder coder, TableCellBuffer listing, int known) {
        int moment = exposure.isRepeat() ? 2 : exposure.beginsWindow() ? 1 : 0;
        float perWindow = exposure.usual() / exposure.ofWindow();
        int release = (int) usualRelease.get();
        int lastByHabit = 0;
        int cell = 0;
        for (int slot = 0; slot < known; slot++) {
            int history = roster.history(slot);
            int habit = (history & 7) << 1 | (history >> 3 & 7) / 7;
            int grade = ForecastCoder.grade(rates.unaccounted(slot) * perWindow + 0.1f);
            int size = Math.max(0, Math.min(11, (grade - release + 24) >> 2));
            int context = ((habit * 3 + moment) * 2 + (lastByHabit >> habit & 1)) * 12 + size;
            if (memory.listingChances.bit(coder, context, cell < listing.size && listing.slots[cell] == slot)) {
                listing.reserve(coder, cell);
                listing.slots[cell++] = slot;
                lastByHabit |= 1 << habit;
                if ((history & 1) == 0) {
                    usualRelease.add(grade);
                }
            } else {
                lastByHabit &= ~(1 << habit);
                if (!exposure.isRepeat()) {
                    roster.attend(slot, 0);
                }
            }
        }
        return cell;
    }

    /** Codes the gaps between the listed slots, and returns how many those are. */
    int byGaps(RangeCoder coder, TableCellBuffer listing, int known) {
        long cells = memory.odds.number(coder, SLOT_GAP, ~SLOT_GAP, listing.size - (roster.size() - known));
        RangeCoder.require(cells >= 0 && cells <= known, "too many keys");
        coder.spend(16 * cells);
        listing.reserve(coder, (int) cells + roster.size() - known);
        long slot = -1;
        for (int cell = 0; cell < cells; cell++) {
            int context = HashedBitModel.of(SLOT_GAP, Long.numberOfLeadingZeros(known / cells));
            long gap = memory.odds.number(coder, context, ~context, listing.slots[cell] - slot - 1);
            RangeCoder.require(gap >= 0 && gap < known - slot - 1, "a key beyond the last");
            slot += gap + 1;
            listing.slots[cell] = (int) slot;
        }
        return (int) cells;
    }
}
