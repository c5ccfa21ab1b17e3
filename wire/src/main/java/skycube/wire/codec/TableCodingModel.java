package skycube.wire.codec;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.KeyedTotals;
import skycube.cube.NumberedKeySet;
import skycube.wire.KeyNumbers;
import skycube.wire.NumberedCells;

/**
 * A run of tables that resemble one another, such as the live blocks of one view, and what has been learned from them.
 * A table is coded column by column:
 *
 * <pre>
 * the number of new keys, and if there are any: the new names, and the new keys
 * its form, and if the lane knows keys, the exposure
 * in a large lane: whether its counts are a sum of {@link RecentCounts}, and are left out below
 * the count of every known key; or else which of them are listed, and the counts of those
 * the counts of the new keys
 * each further measure of all cells ({@link MeasureColumns})
 * for each sum whose word has stopped: whether it is known in full, and if so its bits
 * </pre>
 */
final class TableCodingModel {
    /**
     * @param view the view's number in the chain
     * @param regime see {@link BlockKind#laneOf}
     * @param leftOut the key that its tables lack, or {@link #WHOLE_KEYS}
     * @param table {@link #GROUPS}, {@link #COARSE}, or the number of a histogram
     */
    record Id(int view, int regime, int leftOut, int table) {}

    private enum Form {
        /** Every known key has a count, and those with none are not listed. */
        ALL_COUNTS,
        /** Every known key has a bit that says whether it is listed. */
        BITS,
        /** The table is tiny against its lane, and gives the gaps between its slots. */
        GAPS
    }

    static final int GROUPS = -1;
    static final int COARSE = -2;
    static final int WHOLE_KEYS = -1;
    static final int FLAG_CONTEXTS = 16;

    private static final int NEW_KEYS = HashedBitModel.of(0, 401);

    /** With this many known keys for each cell, a pass over them takes too long. */
    private static final int SPARSE_RATIO = 128;

    private static final int SPARE_KEYS = 512;

    final Id id;
    final KnownKeys roster;

    private final ModelMemory memory;
    private final List<Column.Type> types;
    private final List<Fold> folds;
    private final TrafficVolume exposure;
    private final CountModel rates;
    private final RecentCounts.Usefulness usefulness = new RecentCounts.Usefulness();

    private final MeasureColumns measures;
    /** Most lanes never need it. */
    private @Nullable KeyPresenceCoder listedKeys;
    /** The encoder's index from keys to slots, rebuilt when keys were forgotten. */
    private @Nullable NumberedKeySet slots;
    /** The size of the largest recent table. */
    private float peakCells;

    private int lastCells;
    /** About how many records a table has, with no key counting for very many. */
    private float usualRecords;
    /** A bit for each of the last three tables that is set if it had new keys. */
    private int growth = 7;

    /** An ordinal, since each reference that is written into a long-lived object makes work for the collector. */
    private int lastForm = Form.BITS.ordinal();

    private float lastExposure;
    private long lastFrame;

    TableCodingModel(ModelMemory memory, Id id, List<Column.Type> types, List<Fold> folds) {
        this.memory = memory;
        this.id = id;
        this.types = types;
        this.folds = folds;
        int[] offsets = MeasureColumns.offsetsOf(folds);
        roster = new KnownKeys(Math.max(1, types.size()), offsets[offsets.length - 1], memory.largeKeys);
        exposure = new TrafficVolume(memory.odds);
        rates = new CountModel(
                memory, roster, exposure, id.table() >= 0 ? ForecastValueKind.BUCKET : ForecastValueKind.COUNT);
        measures = new MeasureColumns(memory, roster, folds, offsets);
    }

    int width() {
        return folds.size();
    }

    long keyBytes() {
        return (long) roster.size() * roster.bytesPerKey();
    }

    long lastFrame() {
        return lastFrame;
    }

    /** @param given null at a decoder */
    NumberedCells code(RangeCoder coder, @Nullable KeyedTotals given, TableContext occasion) {
        long before = keyBytes();
        TableEncodingChoices draft = given == null
                ? TableEncodingChoices.blank(width())
                : TableEncodingChoices.of(given, types, slots(), memory.names);
        TableCellBuffer listing = draft.listing();
        int known = roster.size();
        introduce(coder, draft);
        codeCounts(coder, listing, known, occasion);
        long keyBytes = roster.keyBytes(listing, memory.names);
        coder.spend(keyBytes + (8L * width() + 8) * listing.size);
        measures.code(coder, listing, occasion);
        var cells = new NumberedCells(
                roster.snapshot(memory.names),
                listing.size,
                listing.slots,
                width() == 0 ? new long[0][] : listing.columns,
                listing.firstNew,
                keyBytes,
                LargeSumCoder.code(coder, folds, draft, given));
        endTable(listing);
        memory.account(keyBytes() - before);
        return cells;
    }

    /** The exposure that its last table turned out to have, in its peers' units, or 0 if it could not tell. */
    float lastExposure() {
        return lastExposure;
    }

    void retain(IntPredicate keeps) {
        int before = roster.size();
        roster.retain(keeps);
        slots = roster.size() == before ? slots : null;
    }

    private void introduce(RangeCoder coder, TableEncodingChoices draft) {
        boolean grows = memory.laneChances.bit(coder, growth, !draft.keys().isEmpty());
        growth = (growth << 1 & 7) | (grows ? 1 : 0);
        if (!grows) {
            return;
        }
        long keys = 1
                + memory.odds.number(
                        coder,
                        NEW_KEYS,
                        HashedBitModel.of(NEW_KEYS, Integer.numberOfLeadingZeros(roster.size()) / 2),
                        draft.keys().size() - 1);
        RangeCoder.require(keys > 0 && keys <= Integer.MAX_VALUE, "too many keys");
        coder.spend(keys);
        // Lanes that are alike share their contexts, so that views which come and go leave none behind.
        int own = HashedBitModel.of(
                HashedBitModel.of(Math.min(0, id.table()), roster.columns), Long.numberOfLeadingZeros(keys) / 4);
        NameDictionary names = memory.names;
        int firstNewName = names.size();
        long most = Math.min(Integer.MAX_VALUE, keys * roster.columns);
        names.introduce(coder, (int) coder.uniform(most + 1, draft.names().size()), draft.names());
        new NewKeyCoder(coder, memory.odds, own, roster.columns, firstNewName, names.size())
                .code((int) keys, draft.keys(), roster);
    }

    /** Codes which cells there are, and their records. */
    private void codeCounts(RangeCoder coder, TableCellBuffer listing, int known, TableContext given) {
        Form form = codeForm(coder, listing, known, given);
        TableContext occasion = form == Form.ALL_COUNTS ? given : given.incomplete();
        exposure.code(
                coder,
                occasion,
                known == 0 ? 0 : 1 + usualRecords,
                () -> rates.fit(listing, known, occasion.isComplete()));
        boolean mayRepeat = form == Form.ALL_COUNTS && roster.isLarge() && coder.claimSymbolStream();
        long[] sent = mayRepeat ? memory.recentCounts.code(coder, usefulness, roster, listing) : null;
        listing.firstNew = codeKnown(coder, form, listing, known, sent, occasion);
        listing.size = listing.firstNew;
        listing.reserve(coder, listing.size + roster.size() - known);
        for (int slot = known; slot < roster.size(); slot++) {
            listing.slots[listing.size++] = slot;
        }
        if (listing.firstNew < listing.size) {
            rates.codeNew(coder, listing, sent, occasion);
        }
        if (mayRepeat && sent == null) {
            memory.recentCounts.add(coder, usefulness, roster, listing);
        }
        lastExposure = rates.endTable(occasion);
    }

    private int codeKnown(
            RangeCoder coder,
            Form form,
            TableCellBuffer listing,
            int known,
            long @Nullable [] sent,
            TableContext occasion) {
        if (form != Form.GAPS) {
            coder.spend(4L * known);
            listing.reserve(coder, Math.min(roster.size(), lastCells + lastCells / 8 + ValueBatch.CAPACITY));
        }
        if (form == Form.ALL_COUNTS) {
            return rates.codeAll(coder, listing, known, sent, occasion);
        }
        if (form == Form.BITS && exposure.beginsWindow()) {
            rates.beginWindow(known);
        }
        listedKeys = listedKeys == null ? new KeyPresenceCoder(memory, roster, rates, exposure) : listedKeys;
        int cells =
                form == Form.BITS ? listedKeys.byBits(coder, listing, known) : listedKeys.byGaps(coder, listing, known);
        rates.codeListed(coder, listing, cells, occasion);
        return cells;
    }

    private Form codeForm(RangeCoder coder, TableCellBuffer listing, int known, TableContext occasion) {
        DirectBitModel chances = memory.laneChances;
        Form form;
        if (known > SPARE_KEYS && chances.bit(coder, 8 + lastForm, known > SPARSE_RATIO * (long) listing.size)) {
            form = Form.GAPS;
        } else {
            form = occasion.isComplete() && chances.bit(coder, 12 + lastForm, listing.hasRecordsInAll())
                    ? Form.ALL_COUNTS
                    : Form.BITS;
        }
        lastForm = form.ordinal();
        return form;
    }

    private void endTable(TableCellBuffer listing) {
        long records = 0;
        for (int cell = 0; cell < listing.size; cell++) {
            records += Math.max(0, Math.min(500, listing.columns[0][cell]));
        }
        usualRecords += (records - usualRecords) / 4;
        lastFrame = memory.frames();
        lastCells = listing.size;
        peakCells = Math.max(listing.size, peakCells * 0.98f);
        maybeTrim();
    }

    /** Watched keys come and go. Those that have gone must not make every later table slower. */
    private void maybeTrim() {
        int kept = SPARE_KEYS + (int) (16 * peakCells);
        if (roster.size() > 2L * kept) {
            float[] worths = new float[roster.size()];
            for (int slot = 0; slot < worths.length; slot++) {
                worths[slot] = roster.worth(slot);
            }
            Arrays.sort(worths);
            float bar = worths[worths.length - kept];
            retain(slot -> roster.worth(slot) > bar);
        }
    }

    private NumberedKeySet slots() {
        if (slots == null) {
            slots = new NumberedKeySet();
            KeyNumbers keys = roster.snapshot(memory.names);
            var key = new GroupKeyBuilder();
            for (int slot = 0; slot < roster.size(); slot++) {
                slots.add(keys.key(slot, key).bytes(), 0, key.length());
            }
        }
        return slots;
    }
}
