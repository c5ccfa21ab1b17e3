package skycube.wire.codec;

import java.util.function.IntUnaryOperator;

/** The chances of a {@link ForecastCoder}'s symbols in a context that has seen nothing yet. Each leaves some room for far wider spreads. */
final class SymbolPriors {
    private static final double WIDE_SHARE = 0.06f;
    private static final double ESCAPE_SHARE = 0.002;

    private SymbolPriors() {}

    /** Negative binomial distributions, which are those of counts that come in bursts. */
    static float[] fromZero(double mean, double variance) {
        return ofCounts(mean, variance, ValueQuantizer::of);
    }

    /** The same for a {@link SmallCountCoder}, whose symbols are the counts themselves. */
    static float[] ofSmallCounts(double mean, double variance) {
        return ofCounts(mean, variance, count -> count);
    }

    private static float[] ofCounts(double mean, double variance, IntUnaryOperator symbolOf) {
        double[] chances = new double[SymbolFrequencies.SYMBOLS];
        addNegativeBinomial(chances, symbolOf, 1 - WIDE_SHARE, mean, Math.max(variance, 1.02 * mean));
        addNegativeBinomial(chances, symbolOf, WIDE_SHARE, 2 * mean, 16 * (variance + mean));
        return normalized(chances);
    }

    /** A normal distribution, with the tails of Cauchy's. */
    static float[] around(double deviation) {
        double[] chances = new double[SymbolFrequencies.SYMBOLS];
        for (int symbol = 0; symbol < ForecastCoder.ESCAPE; symbol++) {
            for (long distance = ValueQuantizer.first(symbol >> 1);
                    distance < ValueQuantizer.first((symbol >> 1) + 1);
                    distance++) {
                double score = (distance + (symbol % 2 == 0 ? 0.25 : 0.75)) / deviation;
                chances[symbol] += StrictMath.exp(-score * score / 2) + WIDE_SHARE / (1 + score * score);
            }
        }
        return normalized(chances);
    }

    private static void addNegativeBinomial(
            double[] chances, IntUnaryOperator symbolOf, double share, double mean, double variance) {
        double success = mean / variance;
        double rounds = mean * success / (1 - success);
        double chance = share * StrictMath.pow(success, rounds);
        for (int value = 0;
                symbolOf.applyAsInt(value) < ForecastCoder.ESCAPE && (value < mean || chance > 1e-9);
                value++) {
            chances[symbolOf.applyAsInt(value)] += chance;
            chance *= (value + rounds) / (value + 1) * (1 - success);
        }
    }

    private static float[] normalized(double[] chances) {
        double total = 0;
        for (double chance : chances) {
            total += chance;
        }
        float[] shares = new float[chances.length];
        for (int symbol = 0; symbol < shares.length; symbol++) {
            shares[symbol] = (float)
                    (symbol == ForecastCoder.ESCAPE ? ESCAPE_SHARE : (1 - ESCAPE_SHARE) * chances[symbol] / total);
        }
        return shares;
    }
}
