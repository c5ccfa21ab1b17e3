package skycube.site.uplink;

import java.util.Arrays;
import skycube.cube.NumberedKeySet;
import skycube.cube.ViewShape;
import skycube.cube.aggregate.SpanValues;
import skycube.wire.RankOrder.Target;
import skycube.wire.ValueInterval;

/** Counts each group's values by their {@linkplain ValueInterval#gradeOf grade}. A histogram spans only the grades that it has. */
final class GradeHistograms implements SpanValues.Reader {
    private static final long[] NONE = {0};

    private final int distributions;
    private final NumberedKeySet groups = new NumberedKeySet();

    /** By group and distribution: its first grade, and then the count of each from there on. */
    private long[][] histograms = {};

    private long[] inHand = NONE;
    private int place;

    GradeHistograms(ViewShape shape) {
        distributions = shape.distributions();
    }

    /** Those that have any value. */
    NumberedKeySet groups() {
        return groups;
    }

    long values(int group, int distribution) {
        long[] histogram = distribution < distributions ? histograms[group * distributions + distribution] : NONE;
        return Arrays.stream(histogram, 1, histogram.length).sum();
    }

    /** The grade of that percentile. The group must have values. */
    int gradeOf(int group, Target target) {
        long[] histogram = histograms[group * distributions + target.distribution()];
        long values = values(group, target.distribution());
        long rank = target.rankAmong(values);
        int at = 1;
        for (; rank > histogram[at]; at++) {
            rank -= histogram[at];
        }
        return (int) histogram[0] + at - 1;
    }

    @Override
    public boolean enter(int distribution, byte[] key, int keyLength, int bucket) {
        int index = groups.add(key, 0, keyLength) * distributions + distribution;
        if (groups.size() * distributions > histograms.length) {
            int before = histograms.length;
            histograms = Arrays.copyOf(histograms, 2 * groups.size() * distributions);
            Arrays.fill(histograms, before, histograms.length, NONE);
        }
        int grade = ValueInterval.gradeOf(bucket);
        inHand = histograms[index];
        if (grade < inHand[0] || grade - inHand[0] >= inHand.length - 1) {
            inHand = widened(inHand, grade);
            histograms[index] = inHand;
        }
        place = 1 + grade - (int) inHand[0];
        return true;
    }

    @Override
    public void add(long value, long count) {
        inHand[place] += count;
    }

    private static long[] widened(long[] histogram, int grade) {
        int grades = histogram.length - 1;
        int oldFirst = grades == 0 ? grade : (int) histogram[0];
        int first = Math.min(grade, oldFirst);
        long[] wider = new long[1 + Math.max(grade + 1, oldFirst + grades) - first];
        wider[0] = first;
        System.arraycopy(histogram, 1, wider, 1 + oldFirst - first, grades);
        return wider;
    }
}
