package skycube.hub.links;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Now;
import skycube.hub.Store;

/**
 * Notes for each site up to when it may have reported to the other hub while this one did not run. The other hub may have made
 * finals from those reports, which are lost if its disk and the site are lost too.
 *
 * <pre>
 * 'A'          wallTime wasPeerUp: when this hub last ran
 * 'M' site     the end of the newest absence in which the site may have reported
 * </pre>
 */
final class Absences {
    private static final byte[] LAST_RUN_KEY = {'A'};
    private static final char MISSED = 'M';
    private static final long SAVE_MILLIS = 5_000;

    /** A site or a hub that was gone before an absence this short is taken not to have come and gone again within it. */
    private static final long SHORT_MILLIS = 60_000;

    /** A site that runs sends a frame more often. */
    private static final long GONE_MILLIS = 10_000;

    private record Run(long wallTime, boolean wasPeerUp) {}

    private final Store store;
    private final DiskLosses diskLosses;
    private final Predicate<SiteLine> hasPeerHeardNoMore;
    private Optional<Run> lastRun;
    private boolean isAway = true;

    /** @param hasPeerHeardNoMore whether the other hub is connected, and knows no more of that site's log than this one */
    Absences(Store store, DiskLosses diskLosses, Predicate<SiteLine> hasPeerHeardNoMore) {
        this.store = store;
        this.diskLosses = diskLosses;
        this.hasPeerHeardNoMore = hasPeerHeardNoMore;
        lastRun = Optional.ofNullable(store.get(LAST_RUN_KEY))
                .map(ByteReader::new)
                .map(in -> new Run(in.signed(), in.flag()));
    }

    /** The hub has been paused. Like a start, that is an absence until {@link #onCaughtUp}. */
    void onResumed() {
        isAway = true;
    }

    void onCaughtUp(Collection<SiteLine> lines, long time, Now now) {
        store.write(lines.stream()
                .filter(line -> mayBeMissingReports(line, now))
                .<Store.Change>map(line ->
                        new Store.Put(key(line), new ByteWriter().signed(time).toArray()))
                .toList());
        isAway = false;
    }

    void poll(boolean isPeerUp, Now now) {
        boolean isSaved = lastRun.filter(
                        run -> run.wasPeerUp == isPeerUp && Math.abs(now.wall() - run.wallTime) < SAVE_MILLIS)
                .isPresent();
        if (!isAway && !isSaved) {
            lastRun = Optional.of(new Run(now.wall(), isPeerUp));
            store.write(List.of(new Store.Put(
                    LAST_RUN_KEY,
                    new ByteWriter().signed(now.wall()).flag(isPeerUp).toArray())));
        }
    }

    /** The other hub may have lost finals with that site, unknown to this one, of windows that end by the time returned. */
    long finalsLostUpTo(SiteLine line, Now now) {
        if (mayBeMissingReports(line, now)) {
            return diskLosses.atOtherHub();
        }
        return store.get(key(line)) instanceof byte[] missed
                ? Math.min(new ByteReader(missed).signed(), diskLosses.atOtherHub())
                : Long.MIN_VALUE;
    }

    private boolean mayBeMissingReports(SiteLine line, Now now) {
        if (!isAway || !(lastRun.orElse(null) instanceof Run(long leftAt, boolean wasPeerUp))) {
            return false;
        }
        long awayMillis = now.wall() - leftAt;
        boolean wasEitherGone = !wasPeerUp || line.silentMillis(now) > awayMillis + GONE_MILLIS;
        boolean hasPeerKeptItsDisk = diskLosses.atOtherHub() < leftAt;
        return !(wasEitherGone && awayMillis < SHORT_MILLIS)
                && !(hasPeerKeptItsDisk && !line.hasBeenHeard() && hasPeerHeardNoMore.test(line));
    }

    private static byte[] key(SiteLine line) {
        return new ByteWriter().oneByte(MISSED).text(line.site().name()).toArray();
    }
}
