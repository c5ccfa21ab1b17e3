package skycube.hub.links;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Now;
import skycube.hub.model.Store;
import skycube.wire.Dialing;

/**
 * Finds out when this hub was stopped, paused or cut off while the other may have run, and notes in {@link MissedReports}
 * which sites may have reported meanwhile. That is likely if the absence was long, and the site was there before it. It is
 * unlikely if only one of the two holds, and then counts only if the other hub was up, or had the time to come and go. It also
 * finds the {@link HiddenSites}. Times are by this machine's clock.
 *
 * <pre>
 * 'A'     time wasPeerUp isCutOff [cutOffAt] [sitesInTouch* [wasPeerUp sitesInTouch*]]: when this hub last ran, and was cut off
 * </pre>
 */
final class Absences {
    private static final byte[] KEY = {'A'};
    private static final long SAVE_MILLIS = 1_000;

    /** A plain restart takes less. So does a site to notice that the other hub is down, until when this one seems cut off. */
    private static final long BRIEF_MILLIS = 15_000;

    /** If the other hub was down before a shorter absence, it is taken not to have come and gone again within it. */
    private static final long HUB_RETURN_MILLIS = 60_000;

    /** A site that runs says something more often. */
    private static final long GONE_MILLIS = 15_000;

    /** A site and the other hub that were both last heard within this time may have gone behind one partition. */
    private static final long TOGETHER_MILLIS = 22_000;

    /** @param sitesInTouch those that had lately been connected, also if their link was too starved for a whole frame */
    private record Departure(long at, boolean wasPeerUp, List<String> sitesInTouch) {}

    private record Stop(Departure departure, boolean isLong) {}

    private final Store store;
    private final MissedReports missed;
    /** By elapsed time. */
    private final Map<String, Long> inTouchAt = new TreeMap<>();

    /** The sites that were there with the other hub when an absence began, which has just ended. */
    private final Set<String> leftWithPeer = new HashSet<>();

    private long peerUpAt = Now.LONG_AGO;
    private Optional<Departure> lastRun = Optional.empty();
    private boolean isCatchingUp;
    /** From a start or a pause until the hub has caught up. */
    private Optional<Stop> stop = Optional.empty();

    private Optional<Departure> cutOff = Optional.empty();

    Absences(Store store, MissedReports missed, Now start) {
        this.store = store;
        this.missed = missed;
        if (store.get(KEY) instanceof byte[] stored) {
            load(new ByteReader(stored));
        }
        onResumed(start);
    }

    /** The hub has started, or has been paused. */
    void onResumed(Now now) {
        isCatchingUp = true;
        stop = lastRun.map(
                run -> new Stop(run, now.wall() - run.at >= (run.wasPeerUp ? BRIEF_MILLIS : HUB_RETURN_MILLIS)));
        stop.filter(Stop::isLong).ifPresent(_ -> missed.onLongAbsence());
    }

    void onCaughtUp(Collection<SiteReceiver> lines, long time, Now now) {
        noteStop(lines, time, now);
        stop = Optional.empty();
        isCatchingUp = false;
    }

    /** Notes the stop that the hub is catching up from, if there is one, as if it ended at that time. */
    void noteStop(Collection<SiteReceiver> lines, long time, Now now) {
        stop.ifPresent(last -> note(lines, last.departure, last.isLong, time, now));
    }

    void onInTouchWith(String site, Now now) {
        inTouchAt.put(site, now.elapsed());
    }

    /** This hub does not hear the other, and no site bears out that the other is down. */
    void onCutOff(Now now) {
        if (!isCatchingUp && cutOff.isEmpty()) {
            boolean wasPeerUp = lastRun.filter(Departure::wasPeerUp).isPresent();
            // It takes this long to notice.
            cutOff = Optional.of(new Departure(now.wall() - Dialing.HUB_SILENCE_MILLIS, wasPeerUp, sitesInTouch(now)));
        }
    }

    boolean isCutOff() {
        return cutOff.isPresent();
    }

    /** That absence is noted only when a site is heard again, since until then all the others may simply be dead. */
    void onInTouchAgain(Collection<SiteReceiver> lines, long time, Now now) {
        Departure left = cutOff.orElseThrow();
        if (now.wall() - left.at >= BRIEF_MILLIS) {
            note(lines, left, true, time, now);
            missed.onLongAbsence();
        }
        cutOff = Optional.empty();
    }

    /** @param isPeerUp whether this hub or any site that it hears is connected to the other hub */
    void poll(boolean isPeerUp, Now now) {
        boolean isSaved = lastRun.filter(
                        run -> run.wasPeerUp == isPeerUp && Math.abs(now.wall() - run.at) < SAVE_MILLIS)
                .isPresent();
        if (!isCatchingUp && !isSaved) {
            save(new Departure(now.wall(), isPeerUp, sitesInTouch(now)));
        }
    }

    /** @param isPeerUp as for {@link #poll} */
    void findHiddenSites(
            Collection<SiteReceiver> lines, Set<String> inReach, boolean isPeerUp, LongSupplier time, Now now) {
        peerUpAt = isPeerUp ? now.elapsed() : peerUpAt;
        HiddenSites hidden = missed.hiddenSites();
        for (SiteReceiver line : lines) {
            String site = line.site().name();
            if (hidden.isHidden(site)) {
                if (inReach.contains(site)) {
                    hidden.onBack(site, time.getAsLong());
                }
            } else if (!isPeerUp && !inReach.contains(site) && hasLeftWithPeer(line, now)) {
                hidden.onHidden(site, time.getAsLong());
            }
        }
        leftWithPeer.clear();
    }

    private boolean hasLeftWithPeer(SiteReceiver line, Now now) {
        String site = line.site().name();
        boolean wasThere = inTouchAt.containsKey(site) || line.silentMillis(now) <= TOGETHER_MILLIS;
        return leftWithPeer.contains(site) || (wasThere && now.since(peerUpAt) <= TOGETHER_MILLIS);
    }

    private List<String> sitesInTouch(Now now) {
        inTouchAt.values().removeIf(time -> now.since(time) > GONE_MILLIS);
        return List.copyOf(inTouchAt.keySet());
    }

    private void note(Collection<SiteReceiver> lines, Departure left, boolean isLong, long time, Now now) {
        long awayMillis = now.wall() - left.at;
        long from = Math.min(left.at, time - awayMillis);
        for (SiteReceiver line : lines) {
            String site = line.site().name();
            boolean wasThere = left.sitesInTouch.contains(site) || line.silentMillis(now) <= awayMillis + GONE_MILLIS;
            if (isLong && wasThere) {
                missed.addLikely(site, from, time);
            } else if (left.wasPeerUp ? isLong || wasThere : isLong && awayMillis >= HUB_RETURN_MILLIS) {
                missed.addUnlikely(site, from, time);
            }
            if (left.wasPeerUp && wasThere) {
                leftWithPeer.add(site);
            }
        }
    }

    private void save(Departure run) {
        lastRun = Optional.of(run);
        var out = new ByteWriter().signed(run.at).flag(run.wasPeerUp).flag(cutOff.isPresent());
        cutOff.ifPresent(left -> out.signed(left.at));
        out.list(run.sitesInTouch, out::text);
        cutOff.ifPresent(left -> out.flag(left.wasPeerUp).list(left.sitesInTouch, out::text));
        store.write(List.of(new Store.Put(KEY, out.toArray())));
    }

    private void load(ByteReader in) {
        long ranAt = in.signed();
        boolean wasPeerUp = in.flag();
        Optional<Long> cutOffAt = in.flag() ? Optional.of(in.signed()) : Optional.empty();
        boolean hasSites = in.remaining() > 0;
        lastRun = Optional.of(new Departure(ranAt, wasPeerUp, hasSites ? in.list(in::text) : List.of()));
        cutOff = cutOffAt.map(
                at -> hasSites ? new Departure(at, in.flag(), in.list(in::text)) : new Departure(at, true, List.of()));
    }
}
