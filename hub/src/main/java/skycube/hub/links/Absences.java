package skycube.hub.links;

import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Now;
import skycube.hub.Store;
import skycube.wire.Dialing;

/**
 * Finds out when this hub was stopped, paused or cut off while the other may have run, and notes in {@link MissedReports}
 * which sites may have reported meanwhile. Times are by this machine's clock.
 *
 * <pre>
 * 'A'     time wasPeerUp isCutOff [cutOffAt]: when this hub last ran
 * </pre>
 */
final class Absences {
    private static final byte[] KEY = {'A'};
    private static final long SAVE_MILLIS = 1_000;

    /** A plain restart takes less. To count it would turn windows into 410 after every replacement of a hub. */
    private static final long BRIEF_MILLIS = 15_000;

    /** If the other hub was down before a shorter absence, it is taken not to have come and gone again within it. */
    private static final long HUB_RETURN_MILLIS = 60_000;

    /** A site that runs sends a frame more often. */
    private static final long GONE_MILLIS = 15_000;

    private final Store store;
    private final MissedReports missed;
    private OptionalLong ranAt = OptionalLong.empty();
    private boolean wasPeerUp;
    private boolean isCatchingUp;
    /** When the hub was stopped or paused, if that counts, until it has caught up. */
    private OptionalLong stoppedAt = OptionalLong.empty();

    private OptionalLong cutOffAt = OptionalLong.empty();

    Absences(Store store, MissedReports missed, Now start) {
        this.store = store;
        this.missed = missed;
        if (store.get(KEY) instanceof byte[] stored) {
            var in = new ByteReader(stored);
            ranAt = OptionalLong.of(in.signed());
            wasPeerUp = in.flag();
            cutOffAt = in.flag() ? OptionalLong.of(in.signed()) : OptionalLong.empty();
        }
        onResumed(start);
    }

    /** The hub has started, or has been paused. */
    void onResumed(Now now) {
        isCatchingUp = true;
        long awayMillis = now.wall() - ranAt.orElse(now.wall());
        if (awayMillis >= (wasPeerUp ? BRIEF_MILLIS : HUB_RETURN_MILLIS)) {
            stoppedAt = ranAt;
        }
    }

    void onCaughtUp(Collection<SiteLine> lines, long time, Now now) {
        noteStop(lines, time, now);
        stoppedAt = OptionalLong.empty();
        isCatchingUp = false;
    }

    /** Notes the stop that the hub is catching up from, if there is one, as if it ended at that time. */
    void noteStop(Collection<SiteLine> lines, long time, Now now) {
        stoppedAt.ifPresent(leftAt -> note(lines, leftAt, time, now));
    }

    /** This hub does not hear the other, and no site bears out that the other is down. */
    void onCutOff(Now now) {
        if (!isCatchingUp && cutOffAt.isEmpty()) {
            // It takes this long to notice.
            cutOffAt = OptionalLong.of(now.wall() - Dialing.HUB_SILENCE_MILLIS);
        }
    }

    boolean isCutOff() {
        return cutOffAt.isPresent();
    }

    /** That absence is noted only when a site is heard again, since until then all the others may simply be dead. */
    void onInTouchAgain(Collection<SiteLine> lines, long time, Now now) {
        long leftAt = cutOffAt.orElseThrow();
        if (now.wall() - leftAt >= BRIEF_MILLIS) {
            note(lines, leftAt, time, now);
        }
        cutOffAt = OptionalLong.empty();
    }

    /** @param isPeerUp whether this hub or any site that it hears is connected to the other hub */
    void poll(boolean isPeerUp, Now now) {
        boolean isSaved = isPeerUp == wasPeerUp && Math.abs(now.wall() - ranAt.orElse(0)) < SAVE_MILLIS;
        if (isCatchingUp || isSaved) {
            return;
        }
        ranAt = OptionalLong.of(now.wall());
        wasPeerUp = isPeerUp;
        var out = new ByteWriter().signed(now.wall()).flag(isPeerUp).flag(cutOffAt.isPresent());
        cutOffAt.ifPresent(out::signed);
        store.write(List.of(new Store.Put(KEY, out.toArray())));
    }

    /** A site that fell silent earlier is left out, or one that has been lost for days would cost all their windows. */
    private void note(Collection<SiteLine> lines, long leftAt, long time, Now now) {
        long awayMillis = now.wall() - leftAt;
        List<String> sites = lines.stream()
                .filter(line -> line.silentMillis(now) <= awayMillis + GONE_MILLIS)
                .map(line -> line.site().name())
                .toList();
        missed.add(sites, Math.min(leftAt, time - awayMillis), time);
    }
}
