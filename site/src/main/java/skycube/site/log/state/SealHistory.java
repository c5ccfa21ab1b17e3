package skycube.site.log.state;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Span;
import skycube.site.CommittedRecords;
import skycube.site.RetentionHorizon;

/**
 * The seals that an answer may still name: all since the oldest record or retained total, one for each minute and hour of the roll-up, and
 * the site's first. By default those are at most 17,280 + 10,080 + 9,600, and 17,280 more for each day of
 * retained totals. Each notes how many late records came before
 * it, so a span's late count outlives its records too. Not safe for several threads.
 *
 * <pre>
 * horizon:7 late count (time position lateBefore)*     each number of a seal less that of the seal before
 * </pre>
 */
public final class SealHistory {
    private final LongArrayList times = new LongArrayList();
    private final LongArrayList positions = new LongArrayList();
    private final LongArrayList lateBefore = new LongArrayList();
    private RetentionHorizon horizon = RetentionHorizon.NONE;
    private long late;

    /** Counts a batch's late records, which are booked at the time of the newest seal. */
    public void countLate(int records) {
        late += records;
    }

    public void add(long position, long sealedBefore, RetentionHorizon newHorizon) {
        if (sealedBefore > before(times.size(), times)) {
            times.add(sealedBefore);
            positions.add(position);
            lateBefore.add(late);
        }
        RetentionHorizon old = horizon;
        horizon = newHorizon;
        // Only the seals that one of the horizon's limits has just passed can have expired.
        dropExpired(old.retainedFrom(), horizon.retainedFrom());
        dropExpired(old.minutesFrom(), horizon.minutesFrom());
        dropExpired(old.hoursFrom(), horizon.hoursFrom());
    }

    public boolean hasSealed(long millis) {
        return firstAtOrBeyond(millis) < times.size();
    }

    /** See {@link CommittedRecords#sealPosition}. */
    public long position(long millis) {
        return positions.getLong(sealOf(millis));
    }

    /** How many late records were booked in the part of the span whose records have expired. */
    public long expiredLate(Span span) {
        long end = keptPartOf(span).start();
        return end == span.start() ? 0 : lateBefore.getLong(sealOf(end)) - lateBefore.getLong(sealOf(span.start()));
    }

    /** The part of the span whose records have not expired, which may be empty. */
    public Span keptPartOf(Span span) {
        return new Span(Math.max(span.start(), Math.min(horizon.recordsFrom(), span.end())), span.end());
    }

    int size() {
        return times.size();
    }

    public RetentionHorizon horizon() {
        return horizon;
    }

    public void write(ByteWriter out) {
        out.varint(horizon.begunAt()).varint(horizon.recordsFrom()).varint(horizon.minutesFrom());
        out.varint(horizon.hoursFrom()).varint(horizon.rollUpBefore());
        out.varint(horizon.retainedFrom()).varint(horizon.overdueBefore());
        out.varint(late).varint(times.size());
        for (int seal = 0; seal < times.size(); seal++) {
            for (LongArrayList column : columns()) {
                out.varint(column.getLong(seal) - before(seal, column));
            }
        }
    }

    /** @param hasRetained false for the bytes of a release whose horizon had only its first five times */
    public static SealHistory read(ByteReader in, boolean hasRetained) {
        var seals = new SealHistory();
        seals.horizon = hasRetained
                ? new RetentionHorizon(
                        in.varint(), in.varint(), in.varint(), in.varint(), in.varint(), in.varint(), in.varint())
                : new RetentionHorizon(in.varint(), in.varint(), in.varint(), in.varint(), in.varint());
        seals.late = in.varint();
        for (int left = in.count(); left > 0; left--) {
            for (LongArrayList column : seals.columns()) {
                column.add(before(column.size(), column) + in.varint());
            }
        }
        return seals;
    }

    /** Looks at the seals of those times. A seal stands for the times after the seal before it, up to its own. */
    private void dropExpired(long from, long to) {
        if (from >= to) {
            return;
        }
        int end = Math.min(times.size(), firstAtOrBeyond(to) + 1);
        int kept = firstAtOrBeyond(from);
        for (int seal = kept; seal < end; seal++) {
            if (horizon.knowsAnyTime(before(kept, times), times.getLong(seal))) {
                times.set(kept, times.getLong(seal));
                positions.set(kept, positions.getLong(seal));
                lateBefore.set(kept++, lateBefore.getLong(seal));
            }
        }
        for (LongArrayList column : columns()) {
            column.removeElements(kept, end);
        }
    }

    private List<LongArrayList> columns() {
        return List.of(times, positions, lateBefore);
    }

    private static long before(int seal, LongArrayList column) {
        return seal == 0 ? 0 : column.getLong(seal - 1);
    }

    private int sealOf(long millis) {
        int index = firstAtOrBeyond(millis);
        if (index == times.size()) {
            throw new IllegalStateException(millis + " is not sealed yet");
        }
        return index;
    }

    private int firstAtOrBeyond(long millis) {
        int found = Arrays.binarySearch(times.elements(), 0, times.size(), millis);
        return found >= 0 ? found : -found - 1;
    }
}
