package skycube.cube.aggregate;

import java.util.Arrays;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * The exact values in one bucket of one group, as offsets from the bucket's low end. Each distinct offset comes once,
 * in rising order, so the bytes grow with the variety of the values and hardly with their number.
 *
 * <pre>
 * varint  twice the distance from the offset before (or from 0), plus 1 if a count follows
 * varint  how often it occurs, unless that is once
 * </pre>
 */
final class BucketValueRuns {
    private final ByteWriter out = new ByteWriter();
    private long previous;

    private BucketValueRuns() {}

    /** Codes the first offsets of an array, which it leaves as it is. */
    static byte[] ofOffsets(long[] offsets, int count) {
        long[] sorted = Arrays.copyOf(offsets, count);
        Arrays.sort(sorted);
        var runs = new BucketValueRuns();
        int start = 0;
        for (int i = 1; i <= count; i++) {
            if (i == count || sorted[i] != sorted[start]) {
                runs.add(sorted[start], i - start);
                start = i;
            }
        }
        return runs.out.toArray();
    }

    static byte[] ofCounts(int[] countByOffset) {
        var runs = new BucketValueRuns();
        for (int offset = 0; offset < countByOffset.length; offset++) {
            if (countByOffset[offset] > 0) {
                runs.add(offset, countByOffset[offset]);
            }
        }
        return runs.out.toArray();
    }

    static byte[] merge(byte[] first, byte[] second) {
        var runs = new BucketValueRuns();
        var a = new Cursor(first);
        var b = new Cursor(second);
        while (a.hasRun() || b.hasRun()) {
            long offset = Math.min(a.offset, b.offset);
            runs.add(offset, a.take(offset) + b.take(offset));
        }
        return runs.out.toArray();
    }

    private void add(long offset, long count) {
        out.varint((offset - previous) << 1 | (count > 1 ? 1 : 0));
        if (count > 1) {
            out.varint(count);
        }
        previous = offset;
    }

    static final class Cursor {
        private static final long ENDED = Long.MAX_VALUE;

        private final ByteReader in;
        private long offset;
        private long count;

        Cursor(byte[] runs) {
            in = new ByteReader(runs);
            advance();
        }

        boolean hasRun() {
            return offset != ENDED;
        }

        long offset() {
            return offset;
        }

        /** If the next run is of that offset, passes it and returns its count. Otherwise returns 0. */
        long take(long wanted) {
            if (offset != wanted) {
                return 0;
            }
            long taken = count;
            advance();
            return taken;
        }

        private void advance() {
            if (in.remaining() == 0) {
                offset = ENDED;
                return;
            }
            long head = in.varint();
            offset += head >>> 1;
            count = (head & 1) == 0 ? 1 : in.varint();
        }
    }
}
