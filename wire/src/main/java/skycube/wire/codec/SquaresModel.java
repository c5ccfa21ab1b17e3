package skycube.wire.codec;

/**
 * Codes a sum of squares, as a variance has. Given the count n and the sum S of the same terms, it is S²/n and a rest, and is odd just if
 * S is. Half the rest crosses, against (n − 1)(S/n)² times the key's past relative variance. It takes over a {@link SumModel}'s floats.
 */
final class SquaresModel {
    private static final int RESTS = 0;
    private static final int TERMS = 1;

    /** The relative variance of all keys counts as much as this many of a key's own records. */
    private static final float PRIOR = 32;

    private static final float KEPT = 0.95f;

    /** The measure that has S. */
    final int root;

    private final ModelMemory memory;
    private final KnownKeys roster;
    private final int offset;
    private final VarianceCorrection spread;
    private final MovingAverage usual = new MovingAverage(1, 256);

    /** @param offset where its floats begin among a key's */
    SquaresModel(ModelMemory memory, KnownKeys roster, int offset, int root) {
        this.memory = memory;
        this.roster = roster;
        this.offset = offset;
        this.root = root;
        spread = memory.newSpread(ForecastValueKind.SQUARES);
    }

    /** Every cell must have the parity, or it could not be coded. A few may lack the size, where a square goes on in another sum. */
    static boolean fits(TableCellBuffer listing, long[] sums, long[] squares) {
        int likely = 0;
        for (int cell = 0; cell < listing.size; cell++) {
            if (((sums[cell] ^ squares[cell]) & 1) != 0) {
                return false;
            }
            likely += sums[cell] != 0 && squares[cell] >= least(listing.columns[0][cell], sums[cell]) ? 1 : 0;
        }
        return 2 * likely > listing.size;
    }

    /** The column must {@link #fits fit} its root's, which is coded before it. */
    void code(RangeCoder coder, TableCellBuffer listing, long[] column) {
        ForecastCoder forecast = memory.forecast(ForecastValueKind.SQUARES, roster);
        for (int cell = 0; cell < listing.size; cell++) {
            long records = listing.columns[0][cell];
            long sum = listing.columns[root][cell];
            int at = listing.slots[cell] * roster.floatsPerKey + offset;
            float terms = Math.max(0, records - 1f);
            float average = sum / (terms + 1);
            float unit = average * average / 2;
            float mean = terms * unit * relativeVariance(at);
            float deviation = mean / ForecastCoder.root(terms + 1);
            float factor = spread.factor(terms);
            long least = least(records, sum);
            long rest = forecast.code(
                    coder,
                    mean,
                    deviation * deviation * factor * factor,
                    Math.min(7, ForecastCoder.grade(terms + 1) >> 2),
                    (column[cell] - least) >> 1);
            column[cell] = coder.witness(least + 2 * rest);
            if (mean > 0 && rest >= 0) {
                spread.learn(terms, (rest - mean) / deviation);
                learn(at, terms, rest / unit);
            }
        }
    }

    private float relativeVariance(int at) {
        return (roster.get(at + RESTS) + PRIOR * usual.get()) / (roster.get(at + TERMS) + PRIOR);
    }

    private void learn(int at, float terms, float rest) {
        roster.set(at + RESTS, roster.get(at + RESTS) * KEPT + rest);
        roster.set(at + TERMS, roster.get(at + TERMS) * KEPT + terms);
        usual.add(Math.min(16, rest / terms) + ForecastCoder.NEXT_TO_NOTHING);
    }

    /** About S²/n and no more, with the parity of S. Any number with that parity would be lossless. */
    private static long least(long records, long sum) {
        long odd = sum & 1;
        return (((long) ((double) sum * sum / Math.max(1, records)) - odd) & -2) + odd;
    }
}
