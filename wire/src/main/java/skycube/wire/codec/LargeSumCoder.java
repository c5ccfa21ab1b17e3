package skycube.wire.codec;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import skycube.cube.Fold;
import skycube.cube.KeyedTotals;
import skycube.cube.LargeSumConverter;
import skycube.wire.NumberedCells;

/** Codes a table's {@linkplain LargeSumConverter large sums}. Both ends know which words have stopped, so a table without any pays nothing. */
final class LargeSumCoder {
    private static final int HALF_BITS = LargeSumConverter.BITS / 2;
    private static final long SUM_BYTES = 150;

    private LargeSumCoder() {}

    /** Returns those that are known in full, by {@link NumberedCells#indexOf}. */
    static Map<Long, BigInteger> code(
            RangeCoder coder, List<Fold> folds, TableEncodingChoices draft, @Nullable KeyedTotals given) {
        TableCellBuffer listing = draft.listing();
        Map<Long, BigInteger> sums = Map.of();
        for (int measure = 0; measure < folds.size(); measure++) {
            for (int cell = 0, cells = folds.get(measure) == Fold.SUM ? listing.size : 0; cell < cells; cell++) {
                if (listing.columns[measure][cell] == Fold.UNBOUNDED
                        && code(coder, given == null ? BigInteger.ZERO : given.sum(draft.rows()[cell], measure))
                                instanceof BigInteger sum) {
                    sums = sums.isEmpty() ? new HashMap<>() : sums;
                    sums.put(NumberedCells.indexOf(cell, measure), sum);
                }
            }
        }
        return sums;
    }

    private static @Nullable BigInteger code(RangeCoder coder, BigInteger given) {
        if (coder.bits(1, LargeSumConverter.isFinite(given) ? 1 : 0) == 0) {
            return null;
        }
        coder.spend(SUM_BYTES);
        long high =
                coder.witness(coder.bits(HALF_BITS, given.shiftRight(HALF_BITS).longValue()));
        long low = coder.witness(coder.bits(HALF_BITS, given.longValue()));
        return BigInteger.valueOf(high).shiftLeft(HALF_BITS).add(BigInteger.valueOf(low));
    }
}
