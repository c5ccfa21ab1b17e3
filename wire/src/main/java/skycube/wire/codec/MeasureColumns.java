package skycube.wire.codec;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Fold;

/**
 * Codes the measures that follow a lane's counts, each by its {@link MeasureModel}. A codec is not told what a measure means, so the
 * encoder looks for sums of squares by itself. A table with several sums names for each the sum whose terms it squares, or none. Such
 * columns come last, and are coded by a {@link SquaresModel}.
 */
final class MeasureColumns {
    private static final int ROOT = HashedBitModel.of(0, 611);
    private static final int NONE = 0;

    /** A table with fewer cells would not repay the symbol stream, by which a frame shows that it may name roots. */
    private static final int LARGE_KEYS_PER_LEAST_CELL = 16;

    /** Only the first sums are tried, since each is tried against each. */
    private static final int MAX_SUMS = 32;

    private final ModelMemory memory;
    private final KnownKeys roster;
    private final int[] sums;

    /** These are by measure, and have nothing for the counts. */
    private final int[] offsets;

    private final MeasureModel[] models;
    private final @Nullable SquaresModel[] squares;
    private boolean hasSquares;

    /** @param offsets see {@link #offsetsOf} */
    MeasureColumns(ModelMemory memory, KnownKeys roster, List<Fold> folds, int[] offsets) {
        this.memory = memory;
        this.roster = roster;
        this.offsets = offsets;
        sums = IntStream.range(1, folds.size())
                .filter(measure -> folds.get(measure) == Fold.SUM)
                .limit(MAX_SUMS)
                .toArray();
        squares = new SquaresModel[folds.size()];
        models = new MeasureModel[folds.size()];
        for (int measure = 1; measure < models.length; measure++) {
            models[measure] = MeasureModel.isShare(folds.get(measure))
                    ? new FilteredCountModel(memory, roster, offsets[measure])
                    : new SumModel(memory, roster, offsets[measure], folds.get(measure));
        }
    }

    /** Where each measure's floats begin among a key's, and then how many those are. */
    static int[] offsetsOf(List<Fold> folds) {
        int[] offsets = new int[Math.max(1, folds.size()) + 1];
        offsets[1] = CountModel.FLOATS;
        for (int measure = 1; measure < folds.size(); measure++) {
            offsets[measure + 1] = offsets[measure] + MeasureModel.floatsOf(folds.get(measure));
        }
        return offsets;
    }

    void code(RangeCoder coder, TableCellBuffer listing, TableContext occasion) {
        if (listing.size > (hasSquares ? 0 : memory.largeKeys / LARGE_KEYS_PER_LEAST_CELL)
                && sums.length > 1
                && coder.claimSymbolStream()) {
            codeRoots(coder, listing);
        }
        for (int measure = 1; measure < models.length; measure++) {
            if (!hasSquares || squares[measure] == null) {
                models[measure].code(coder, listing, listing.column(measure), occasion);
            }
        }
        for (int measure = 1; hasSquares && measure < models.length; measure++) {
            if (squares[measure] instanceof SquaresModel model) {
                model.code(coder, listing, listing.column(measure));
            }
        }
    }

    private void codeRoots(RangeCoder coder, TableCellBuffer listing) {
        int[] wanted = coder instanceof RangeEncoder ? findRoots(listing) : new int[models.length];
        for (int measure : sums) {
            int last = rootOf(measure);
            long root = memory.odds.number(coder, ROOT, HashedBitModel.of(ROOT, last), wanted[measure]);
            RangeCoder.require(root >= 0 && root < models.length, "the squares of a measure beyond the last");
            if (root != last) {
                coder.spend(roster.size());
                roster.blank(offsets[measure], SumModel.FLOATS);
                squares[measure] = root == NONE ? null : new SquaresModel(memory, roster, offsets[measure], (int) root);
            }
        }
        RangeCoder.require(
                Arrays.stream(sums).allMatch(measure -> rootOf(rootOf(measure)) == NONE), "the squares of squares");
        hasSquares = Arrays.stream(sums).anyMatch(measure -> rootOf(measure) != NONE);
    }

    private int rootOf(int measure) {
        return squares[measure] instanceof SquaresModel model ? model.root : NONE;
    }

    /** By measure. A root has no root of its own. */
    private int[] findRoots(TableCellBuffer listing) {
        int[] roots = new int[models.length];
        boolean[] isRoot = new boolean[models.length];
        for (int measure : sums) {
            roots[measure] = Arrays.stream(sums)
                    .filter(root -> !isRoot[measure] && root != measure && roots[root] == NONE)
                    .filter(root -> SquaresModel.fits(listing, listing.columns[root], listing.columns[measure]))
                    .findFirst()
                    .orElse(NONE);
            isRoot[roots[measure]] = true;
        }
        return roots;
    }
}
