package skycube.wire.codec;

import java.util.Arrays;
import java.util.List;
import skycube.cube.Fold;

/** Codes the values of a lane's cells: the count of records, and then each further measure given that count. */
final class CellModel {
    private static final int IS_ECHO = Odds.of(0, 601);
    private static final int IS_IDENTITY = Odds.of(0, 602);
    private static final int OTHER = Odds.of(0, 603);
    /** Smaller values cost little anyway, and repeat by chance. */
    private static final int LEAST_ECHO = 24;
    /** After about so many wrong echoes, a block stops trying them. */
    private static final int PATIENCE = 24;

    private final Odds odds;
    private final Echoes echoes;
    private final Roster roster;
    private final Rates rates;
    private final int own;
    private final Fold[] folds;
    private final Measure[] measures;
    /** For each measure, whether its latest echoes were right. */
    private final int[] echoed;

    /** For each measure, about how many more echoes were wrong in this table than right. */
    private final int[] misses;

    private float usualRecords;

    CellModel(Memory memory, Roster roster, Rates rates, List<Fold> folds, int kind, int own) {
        this.odds = memory.odds;
        this.echoes = memory.echoes;
        this.roster = roster;
        this.rates = rates;
        this.own = own;
        this.folds = folds.toArray(Fold[]::new);
        echoed = new int[folds.size()];
        misses = new int[folds.size()];
        measures = new Measure[folds.size()];
        for (int measure = 1; measure < measures.length; measure++) {
            Fold fold = folds.get(measure);
            int measureKind = Odds.of(kind, 1000 + fold.ordinal());
            int measureOwn = Odds.of(own, 1000 + measure);
            measures[measure] = fold == Fold.COUNT
                    ? new Shares(odds, measureKind, measureOwn)
                    : new Amounts(odds, measureKind, measureOwn, fold == Fold.SUM);
        }
    }

    /** About how many records a table has, with no key counting for very many. */
    float usualRecords() {
        return 1 + usualRecords;
    }

    void beginTable() {
        usualRecords *= 0.75f;
        Arrays.fill(echoed, 1);
        Arrays.fill(misses, 0);
    }

    void code(Coder coder, CellListing listing, int cell, int slot) {
        coder.spend(8L * folds.length + 8);
        listing.place(cell, slot);
        if (folds.length > 0) {
            int cue = cue(slot);
            long wanted = listing.value(cell, 0);
            long records = isEcho(coder, cue, 0, wanted) ? echoes.get(cue) : rates.count(coder, slot, wanted);
            rates.learn(slot, Math.max(Forecast.NEXT_TO_NOTHING, records));
            usualRecords += Math.clamp(records, 0, 2_000) / 4f;
            keep(coder, listing, cell, 0, cue, records);
            for (int measure = 1; measure < folds.length; measure++) {
                codeMeasure(coder, listing, cell, measure, Odds.of(cue + folds[measure].ordinal(), records));
            }
        }
        roster.attend(slot, true);
    }

    private void codeMeasure(Coder coder, CellListing listing, int cell, int measure, int cue) {
        long records = listing.value(cell, 0);
        long wanted = listing.value(cell, measure);
        Fold fold = folds[measure];
        int context = Odds.of(own, measure << 1 | (records > 0 ? 1 : 0));
        long value;
        if ((records <= 0 || !fold.isAdditive())
                && odds.bit(coder, IS_IDENTITY + (records > 0 ? 1 : 0), context + 1, wanted == fold.identity())) {
            value = fold.identity();
        } else if (records <= 0) {
            value = odds.number(coder, OTHER, Odds.of(context, OTHER), wanted);
        } else {
            float[] floats = roster.floats();
            int at = listing.slot(cell) * roster.floatsPerKey + Rates.FLOATS + Measure.FLOATS * (measure - 1);
            value = isEcho(coder, cue, measure, wanted)
                    ? echoes.get(cue)
                    : measures[measure].code(coder, floats, at, records, wanted);
            measures[measure].learn(floats, at, records, Math.max(Forecast.NEXT_TO_NOTHING, value));
        }
        keep(coder, listing, cell, measure, cue, value);
    }

    private int cue(int slot) {
        int cue = 0;
        for (int column = 0; column < roster.columns; column++) {
            cue = Odds.of(cue, roster.name(slot, column));
        }
        return cue;
    }

    private boolean isEcho(Coder coder, int cue, int measure, long value) {
        if (misses[measure] > PATIENCE || !echoes.has(cue)) {
            return false;
        }
        int context = Odds.of(IS_ECHO, Math.min(measure, 1) << 8 | echoed[measure]);
        boolean isEcho = odds.bit(coder, context, Odds.of(own + measure, context), value == echoes.get(cue));
        misses[measure] = isEcho ? Math.max(0, misses[measure] - 4) : misses[measure] + 1;
        int history = echoed[measure] << 1 | (isEcho ? 1 : 0);
        echoed[measure] = history < 16 ? history : 8 | history & 7;
        return isEcho;
    }

    private void keep(Coder coder, CellListing listing, int cell, int measure, int cue, long value) {
        listing.set(cell, measure, coder.witness(value));
        if (value >= LEAST_ECHO) {
            echoes.put(cue, value);
        }
    }
}
