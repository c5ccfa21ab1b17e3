package skycube.wire.codec;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import skycube.cube.Cells;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.Key;
import skycube.cube.Keys;
import skycube.cube.Sums;

/**
 * A run of tables that resemble one another, such as the live blocks of one view, and what has been learned from them.
 * A table is coded as
 *
 * <pre>
 * the number of new keys, and if there are any: the new names, and the new keys
 * if the lane knows keys: the exposure, and which of them are listed, each followed by its values
 * the values of the new keys
 * for each sum whose word has stopped: whether it is known in full, and if so its bits
 * </pre>
 *
 * Known keys take a bit each, listed or not. A table that is tiny against its lane gives gaps between slots instead.
 */
final class Lane {
    /**
     * @param view the view's number in the chain
     * @param regime see {@link Regime#lane}
     * @param table {@link #GROUPS}, {@link #COARSE}, or the number of a histogram
     */
    record Id(int view, int regime, int table) {}

    static final int GROUPS = -1;
    static final int COARSE = -2;

    private static final int NEW_KEYS = Odds.of(0, 401);
    private static final int IS_SPARSE = Odds.of(0, 402);
    private static final int SLOT_GAP = Odds.of(0, 403);

    /** With this many known keys for each cell, a pass over them takes too long. */
    private static final int SPARSE_RATIO = 128;

    private static final int SPARE_KEYS = 512;

    final Roster roster;

    private final Memory memory;
    private final int own;
    private final List<Column.Type> types;
    private final List<Fold> folds;
    private final Rates rates;
    private final Exposure exposure;
    private final CellModel values;
    /** The encoder's index from keys to slots, rebuilt when keys were forgotten. */
    private @Nullable Keys slots;

    /** The size of the largest recent table. */
    private float peakCells;

    private long lastFrame;

    Lane(Memory memory, Id id, List<Column.Type> types, List<Fold> folds) {
        this.memory = memory;
        this.types = types;
        this.folds = folds;
        own = Odds.of(Odds.of(id.view(), id.regime()), id.table());
        roster = new Roster(Math.max(1, types.size()), Rates.FLOATS + Measure.FLOATS * Math.max(0, width() - 1));
        int kind = Odds.of(Math.min(0, id.table()), types.size());
        exposure = new Exposure(memory.odds, own);
        rates = new Rates(roster, exposure, memory.odds, kind, own);
        values = new CellModel(memory, roster, rates, folds, kind, own);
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

    /** @param cells to a decoder, an empty table, which it fills */
    Cells code(Coder coder, Cells cells, Occasion occasion) {
        long before = keyBytes();
        boolean isEncoding = coder instanceof RangeEncoder;
        TableDraft draft = isEncoding ? TableDraft.of(cells, types, slots(), memory.names) : TableDraft.blank(width());
        CellListing listing = draft.listing();
        int known = roster.size();
        introduce(coder, draft);
        codeCells(coder, listing, known, occasion);
        fill(coder, listing, isEncoding ? null : cells);
        codeLargeSums(coder, listing, cells);
        lastFrame = memory.frames();
        peakCells = Math.max(listing.size(), peakCells * 0.98f);
        maybeTrim();
        memory.account(keyBytes() - before);
        return cells;
    }

    void retain(IntPredicate keeps) {
        int before = roster.size();
        roster.retain(keeps);
        slots = roster.size() == before ? slots : null;
    }

    private void introduce(Coder coder, TableDraft draft) {
        int keys = count(coder, NEW_KEYS, draft.keys().size());
        if (keys > 0) {
            Names names = memory.names;
            int firstNewName = names.size();
            int most = (int) Math.min(Integer.MAX_VALUE, (long) keys * roster.columns);
            names.introduce(coder, (int) coder.uniform(most + 1L, draft.names().size()), draft.names());
            new Newcomers(coder, memory.odds, own, roster.columns, firstNewName, names.size())
                    .code(keys, draft.keys(), roster);
        }
    }

    private void codeCells(Coder coder, CellListing listing, int known, Occasion occasion) {
        boolean isSparse = known > SPARE_KEYS && flag(coder, IS_SPARSE, known > SPARSE_RATIO * (long) listing.size());
        Occasion met = isSparse ? new Occasion(false, occasion.window(), occasion.position()) : occasion;
        exposure.code(
                coder, met, known == 0 ? 0 : values.usualRecords(), () -> rates.fit(listing, known, met.isComplete()));
        values.beginTable();
        int cell = isSparse ? byGaps(coder, listing, known) : byBits(coder, listing, known);
        for (int slot = known; slot < roster.size(); slot++) {
            values.code(coder, listing, cell++, slot);
        }
        rates.endTable();
    }

    private int byBits(Coder coder, CellListing listing, int known) {
        coder.spend(known);
        int cell = 0;
        for (int slot = 0; slot < known; slot++) {
            if (rates.listed(coder, slot, listing.slot(cell) == slot)) {
                values.code(coder, listing, cell++, slot);
            } else if (!exposure.isRepeat()) {
                roster.attend(slot, false);
            }
        }
        return cell;
    }

    private int byGaps(Coder coder, CellListing listing, int known) {
        int cells = count(coder, SLOT_GAP, listing.size() - (roster.size() - known));
        long slot = -1;
        for (int cell = 0; cell < cells; cell++) {
            int context = Odds.of(SLOT_GAP, Integer.numberOfLeadingZeros(known / cells));
            long gap = memory.odds.number(coder, context, Odds.of(own, context), listing.slot(cell) - slot - 1);
            Coder.require(gap >= 0 && gap < known - slot - 1, "a key beyond the last");
            slot += gap + 1;
            values.code(coder, listing, cell, (int) slot);
        }
        return cells;
    }

    /** Puts the keys together again for a decoder. An encoder only pays for that. */
    private void fill(Coder coder, CellListing listing, @Nullable Cells cells) {
        var key = new Key();
        for (int cell = 0; cell < listing.size(); cell++) {
            int slot = listing.slot(cell);
            for (int column = 0; column < roster.columns; column++) {
                coder.spend(memory.names.length(roster.name(slot, column)));
            }
            if (cells != null) {
                Coder.require(cells.row(roster.key(slot, memory.names, key)) == cell, "a key twice");
                for (int measure = 0; measure < width(); measure++) {
                    cells.set(cell, measure, listing.value(cell, measure));
                }
            }
        }
    }

    /** Both ends know which words have stopped, so a table without {@linkplain Sums large sums} pays nothing. */
    private void codeLargeSums(Coder coder, CellListing listing, Cells cells) {
        for (int measure = 0; measure < width(); measure++) {
            for (int cell = 0; folds.get(measure) == Fold.SUM && cell < listing.size(); cell++) {
                if (listing.value(cell, measure) == Fold.UNBOUNDED) {
                    Key key = roster.key(listing.slot(cell), memory.names, new Key());
                    coder.spend(key.length());
                    codeLargeSum(coder, cells, cells.keys().find(key.bytes(), 0, key.length()), measure);
                }
            }
        }
    }

    private static void codeLargeSum(Coder coder, Cells cells, int row, int measure) {
        BigInteger given = cells.sum(row, measure);
        if (coder.bits(1, Sums.isFinite(given) ? 1 : 0) == 0) {
            return;
        }
        int half = Sums.BITS / 2;
        long high = coder.witness(coder.bits(half, given.shiftRight(half).longValue()));
        long low = coder.witness(coder.bits(half, given.longValue()));
        if (coder instanceof RangeDecoder) {
            cells.setSum(row, measure, BigInteger.valueOf(high).shiftLeft(half).add(BigInteger.valueOf(low)));
        }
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

    private Keys slots() {
        if (slots == null) {
            slots = new Keys();
            var key = new Key();
            for (int slot = 0; slot < roster.size(); slot++) {
                slots.add(roster.key(slot, memory.names, key).bytes(), 0, key.length());
            }
        }
        return slots;
    }

    private boolean flag(Coder coder, int field, boolean value) {
        return memory.odds.bit(coder, field, Odds.of(own, field), value);
    }

    private int count(Coder coder, int field, int value) {
        long count = memory.odds.number(coder, field, Odds.of(own, field), value);
        coder.spend(count);
        Coder.require(count <= Integer.MAX_VALUE, "too many keys");
        return (int) count;
    }
}
