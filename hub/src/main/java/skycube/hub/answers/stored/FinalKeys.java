package skycube.hub.answers.stored;

import java.util.Optional;
import java.util.OptionalLong;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Span;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;

/**
 * The keys of all that is stored of final answers. Each begins with 'f' and the hour of the windows' ends, so an hour expires as one range.
 *
 * <pre>
 * plan start end 0          a window's heading, of {@link FinalStorageFormat} or {@link SiteLists}
 * plan start end n          its rows
 * plan start end -1         what {@code ChangedWindowPolicy} has noted of the window
 * plan start end -2 query   no value: that query has given the window up
 * plan start end -3 name n  a block of {@link DerivedResultStore}
 * plan 'D'                  the plan's list of {@link Archive}s
 * plan 'A' id n             a block of an archive, or for -1 the ranges of its blocks' keys
 * plan 'Q' query ...        the same two for a {@link DerivedArchiveWriter}
 * 0 'S' digest              one of the {@link SiteLists}
 * </pre>
 *
 * <p>A query over answers has a fingerprint of its own in the place of a plan's: see {@link ReaderFinalStore}.
 *
 * <p>A window's start begins with the byte 0, which keeps its keys apart from those with a letter.
 */
final class FinalKeys {
    static final int HEADING = 0;
    static final int NOTE = -1;
    static final int GIVEN_UP = -2;
    static final int DERIVED = -3;
    static final int RANGES = -1;

    /** It stands in a plan's place in the keys that all plans share. */
    static final long NO_PLAN = 0;

    record WindowKey(long plan, Span window, int part) {}

    private FinalKeys() {}

    static long hourOf(Span window) {
        return Math.floorDiv(window.end(), FinalAnswerStore.HOUR_MILLIS);
    }

    static ByteWriter ofHour(long hour) {
        return StoreTable.FINALS.key().fixed(hour);
    }

    static ByteWriter ofPlan(long hour, long plan) {
        return ofHour(hour).fixed(plan);
    }

    /** The keys of the plan's single windows begin with this. */
    static byte[] ofWindows(long hour, long plan) {
        return ofPlan(hour, plan).oneByte(0).toArray();
    }

    static ByteWriter ofWindow(long plan, Span window) {
        return ofPlan(hourOf(window), plan).fixed(window.start()).fixed(window.end());
    }

    static ByteWriter ofPart(long plan, Span window, int part) {
        return ofWindow(plan, window).fixed(part);
    }

    static byte[] part(long plan, Span window, int part) {
        return ofPart(plan, window, part).toArray();
    }

    static ByteWriter ofDerivedArchives(long hour, long plan) {
        return ofPlan(hour, plan).oneByte('Q');
    }

    static byte[] siteList(long hour, long digest) {
        return ofPlan(hour, NO_PLAN).oneByte('S').fixed(digest).toArray();
    }

    /** The next plan that has anything in that hour, in the order of the keys. */
    static OptionalLong planAfter(Store store, long hour, OptionalLong last) {
        byte[] prefix = ofHour(hour).toArray();
        byte[] key = store.firstKeyFrom(
                prefix,
                last.isPresent() ? ofPlan(hour, last.getAsLong()).oneByte(0xff).toArray() : prefix);
        return key == null
                ? OptionalLong.empty()
                : OptionalLong.of(afterHour(key).fixed());
    }

    /** It is empty for a key that is not of one window. */
    static Optional<WindowKey> windowIn(byte[] key) {
        ByteReader in = afterHour(key);
        long plan = in.fixed();
        return key[key.length - in.remaining()] > 0
                ? Optional.empty()
                : Optional.of(new WindowKey(plan, new Span(in.fixed(), in.fixed()), (int) in.fixed()));
    }

    private static ByteReader afterHour(byte[] key) {
        var in = new ByteReader(key);
        in.skip(1 + Long.BYTES);
        return in;
    }
}
