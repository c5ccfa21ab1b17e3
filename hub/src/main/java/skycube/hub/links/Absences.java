package skycube.hub.links;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Now;
import skycube.hub.Store;
import skycube.wire.Dialing;

/**
 * Notes for each site up to when it may have reported to the other hub unknown to this one, which was stopped, paused or cut
 * off. The other hub may have made finals from those reports, which are gone if its disk and the site are lost too.
 *
 * <pre>
 * 'A'          wallTime wasPeerUp: when this hub last ran
 * 'M' site     the end of the newest absence in which the site may have reported
 * </pre>
 */
final class Absences {
    private static final byte[] LAST_RUN_KEY = {'A'};
    private static final char MISSED = 'M';
    private static final long SAVE_MILLIS = 1_000;

    /** If the other hub was down before a shorter absence, it is taken not to have come and gone again within it. */
    private static final long HUB_RETURN_MILLIS = 60_000;

    /** A site that runs sends a frame more often. */
    private static final long GONE_MILLIS = 15_000;

    /** A plain restart takes less. To count it would turn windows into 410 after every replacement of a hub. */
    private static final long BRIEF_MILLIS = 15_000;

    private record Departure(long wallTime, boolean wasPeerUp) {}

    private final Store store;
    private final DiskLosses diskLosses;
    private final Predicate<SiteLine> hasPeerHeardNoMore;
    private Optional<Departure> lastRun;
    /** When the absence began, if one is under way. */
    private Optional<Departure> absence;

    private boolean isCatchingUp = true;

    /** @param hasPeerHeardNoMore whether the other hub is connected, and knows no more of that site's log than this one */
    Absences(Store store, DiskLosses diskLosses, Predicate<SiteLine> hasPeerHeardNoMore, Now start) {
        this.store = store;
        this.diskLosses = diskLosses;
        this.hasPeerHeardNoMore = hasPeerHeardNoMore;
        lastRun = Optional.ofNullable(store.get(LAST_RUN_KEY))
                .map(ByteReader::new)
                .map(in -> new Departure(in.signed(), in.flag()));
        absence = lastRun.filter(run -> isLong(run, start));
    }

    /** The hub has been paused. Like a start, that is an absence until {@link #onCaughtUp}. */
    void onResumed(Now now) {
        isCatchingUp = true;
        absence = absence.or(() -> lastRun.filter(run -> isLong(run, now)));
    }

    void onCaughtUp(Collection<SiteLine> lines, long time, Now now) {
        isCatchingUp = false;
        end(lines, time, now);
    }

    /** @param isPeerUp whether this hub or any site that it hears is connected to the other hub */
    void poll(boolean isPeerUp, Now now) {
        boolean isSaved = lastRun.filter(
                        run -> run.wasPeerUp == isPeerUp && Math.abs(now.wall() - run.wallTime) < SAVE_MILLIS)
                .isPresent();
        if (!isCatchingUp && !isSaved) {
            lastRun = Optional.of(new Departure(now.wall(), isPeerUp));
            store.write(List.of(new Store.Put(
                    LAST_RUN_KEY,
                    new ByteWriter().signed(now.wall()).flag(isPeerUp).toArray())));
        }
    }

    /** This hub does not hear the other, and no site bears out that the other is down. */
    void onCutOff(Now now) {
        if (!isCatchingUp && absence.isEmpty()) {
            // It takes this long to notice.
            absence = Optional.of(new Departure(now.wall() - Dialing.HUB_SILENCE_MILLIS, true));
        }
    }

    boolean isCutOff() {
        return !isCatchingUp && absence.isPresent();
    }

    /** That absence is noted only when a site is heard again, since until then all the others may simply be dead. */
    void onInTouchAgain(Collection<SiteLine> lines, long time, Now now) {
        end(isLong(absence.orElseThrow(), now) ? lines : List.of(), time, now);
    }

    /** The other hub may have lost finals with that site, unknown to this one, of windows that end by the time returned. */
    long finalsLostUpTo(SiteLine line, Now now) {
        if (isCatchingUp && mayHaveMissedReports(line, now)) {
            return diskLosses.atOtherHub();
        }
        return store.get(key(line)) instanceof byte[] missed
                ? Math.min(new ByteReader(missed).signed(), diskLosses.atOtherHub())
                : Long.MIN_VALUE;
    }

    private void end(Collection<SiteLine> lines, long time, Now now) {
        store.write(lines.stream()
                .filter(line -> mayHaveMissedReports(line, now))
                .<Store.Change>map(line ->
                        new Store.Put(key(line), new ByteWriter().signed(time).toArray()))
                .toList());
        absence = Optional.empty();
    }

    private boolean mayHaveMissedReports(SiteLine line, Now now) {
        if (!(absence.orElse(null) instanceof Departure(long leftAt, boolean wasPeerUp))) {
            return false;
        }
        long awayMillis = now.wall() - leftAt;
        // Otherwise a site that has been lost for days would cost all the windows of those days.
        boolean wasSiteGone = line.silentMillis(now) > awayMillis + GONE_MILLIS;
        boolean doesPeerVouch = diskLosses.atOtherHub() < leftAt
                && line.silentMillis(now) > GONE_MILLIS
                && hasPeerHeardNoMore.test(line);
        return (wasPeerUp || awayMillis >= HUB_RETURN_MILLIS) && !wasSiteGone && !doesPeerVouch;
    }

    private static boolean isLong(Departure departure, Now end) {
        return end.wall() - departure.wallTime >= BRIEF_MILLIS;
    }

    private static byte[] key(SiteLine line) {
        return new ByteWriter().oneByte(MISSED).text(line.site().name()).toArray();
    }
}
