package skycube.hub.asks;

import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.wire.ProportionalLimit;
import skycube.wire.SendThreshold;

/** Merges and compares the thresholds that several plans want of one view. */
final class SendThresholds {
    private static final Comparator<SendThreshold> BY_KIND = Comparator.comparingInt(SendThreshold::measure)
            .thenComparing(threshold -> threshold.share() > 0)
            .thenComparingInt(
                    threshold -> threshold.isRelative() ? threshold.proportion().per() : -1);

    private SendThresholds() {}

    /** Returns one threshold for each measure and kind, which lets through all that any of those does. */
    static List<SendThreshold> finest(Stream<SendThreshold> thresholds) {
        var finest = new TreeMap<SendThreshold, SendThreshold>(BY_KIND);
        thresholds.forEach(threshold -> finest.merge(threshold, threshold, SendThresholds::finer));
        return List.copyOf(finest.values());
    }

    /** Whether the difference is too small to be worth an order. */
    static boolean areClose(List<SendThreshold> wanted, List<SendThreshold> told) {
        return wanted.size() == told.size()
                && IntStream.range(0, wanted.size()).allMatch(i -> areClose(wanted.get(i), told.get(i)));
    }

    private static SendThreshold finer(SendThreshold a, SendThreshold b) {
        ProportionalLimit flatter =
                a.proportion().factor() <= b.proportion().factor() ? a.proportion() : b.proportion();
        double start = Math.min(a.proportion().of(0), b.proportion().of(0));
        return new SendThreshold(
                a.measure(),
                Math.min(a.floor(), b.floor()),
                Math.min(a.share(), b.share()),
                a.isRelative() ? flatter.startingAt(start) : flatter);
    }

    private static boolean areClose(SendThreshold wanted, SendThreshold told) {
        return wanted.measure() == told.measure()
                && wanted.proportion().equals(told.proportion())
                && areClose((double) wanted.floor(), (double) told.floor())
                && areClose(wanted.share(), told.share());
    }

    private static boolean areClose(double wanted, double told) {
        return wanted >= 0.75 * told && wanted <= 1.5 * told;
    }
}
