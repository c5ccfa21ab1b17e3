package skycube.wire.codec;

import skycube.cube.Fold;

/** Codes one of a table's further measures, given its cells' records, which are coded first. */
sealed interface MeasureModel permits FilteredCountModel, SumModel {
    /** How many floats a measure keeps for each key in the {@link KnownKeys}. They are blank for a new key. */
    static int floatsOf(Fold fold) {
        return isShare(fold) ? FilteredCountModel.FLOATS : SumModel.FLOATS;
    }

    static boolean isShare(Fold fold) {
        return fold.isAdditive() && fold != Fold.SUM;
    }

    void code(RangeCoder coder, TableCellBuffer listing, long[] values, TableContext occasion);
}
