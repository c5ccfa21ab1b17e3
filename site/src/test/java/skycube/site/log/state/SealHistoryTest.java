package skycube.site.log.state;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.site.RetentionHorizon.HOUR_MILLIS;
import static skycube.site.RetentionHorizon.MINUTE_MILLIS;

import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Span;
import skycube.site.Retention;

class SealHistoryTest {
    private static final long START = 1_800_000_125_000L;
    private static final Retention RETENTION = new Retention(10 * MINUTE_MILLIS, 3 * HOUR_MILLIS, 10 * HOUR_MILLIS);

    private final SplittableRandom random = new SplittableRandom(1);
    private final TreeMap<Long, Long> positions = new TreeMap<>();
    private final TreeMap<Long, Integer> late = new TreeMap<>();
    private final SealHistory seals = new SealHistory();
    private long time = START;

    @Test
    void everySpanThatCanBeAnsweredKeepsItsSealAndItsLateCountThroughACheckpoint() {
        live(14 * HOUR_MILLIS, 30);
        SealHistory read = SealHistory.read(new ByteReader(bytes()), true);

        long keptFrom = read.horizon().recordsFrom();
        int known = 0;
        for (long end = START - MINUTE_MILLIS; end <= keptFrom; end += Span.SLICE_MILLIS) {
            var span = new Span(START - HOUR_MILLIS, end);
            if (read.horizon().knowsEndsOf(span)) {
                known++;
                assertThat(read.position(end))
                        .isEqualTo(positions.ceilingEntry(end).getValue());
                assertThat(read.expiredLate(span))
                        .isEqualTo(late.headMap(end).values().stream()
                                .mapToLong(Integer::longValue)
                                .sum());
            }
        }
        assertThat(known)
                .as("13 before the site began, 170 minutes and 7 more hours")
                .isBetween(190, 193);
    }

    @Test
    void theirSizeLevelsOff() {
        live(12 * HOUR_MILLIS, 1);
        int size = bytes().length;
        live(24 * HOUR_MILLIS, 1);

        assertThat(bytes().length).isLessThan(size * 105 / 100).isLessThan(8 * (120 + 180 + 10));
    }

    @Test
    void exactlyTheSealsRemainThatStandForAKnownTime() {
        live(14 * HOUR_MILLIS, 30);

        long before = 0;
        int expected = 0;
        for (long sealed : positions.keySet()) {
            expected += seals.horizon().knowsAnyTime(before, sealed) ? 1 : 0;
            before = sealed;
        }
        assertThat(seals.size()).isEqualTo(expected);
    }

    private void live(long millis, int maxSlicesPerSeal) {
        for (long end = time + millis; time < end; time += Span.SLICE_MILLIS * (1 + random.nextInt(maxSlicesPerSeal))) {
            positions.put(time, positions.size() * 3L + 1);
            seals.add(positions.get(time), time, seals.horizon().afterSeal(time, time, RETENTION));
            late.put(time, random.nextInt(3));
            seals.countLate(late.get(time));
        }
    }

    private byte[] bytes() {
        var out = new ByteWriter();
        seals.write(out);
        return out.toArray();
    }
}
