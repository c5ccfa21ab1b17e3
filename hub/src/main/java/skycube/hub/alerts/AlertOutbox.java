package skycube.hub.alerts;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Now;

/**
 * The alerts that have fired, and what each Alertmanager has yet to be told of them. Alertmanagers are numbered from 0, and one
 * that is slow or down delays no other. Safe for any thread, and no method waits for a disk.
 *
 * <p>An Alertmanager believes whichever hub spoke last. So a hub that may be behind, after a start or an absence, keeps its
 * renewals and ends to itself until it has seen current answers. New alerts never wait. Likewise, while a hub is cut off from
 * both a site and the other hub, it renews what that hub may have resolved only as often as the lease needs.
 */
public final class AlertOutbox {
    /** An Alertmanager ends a page by itself only after hearing nothing of it for this long. */
    public static final long LEASE_MILLIS = 3_600_000;

    /** An Alertmanager that restarts has forgotten its alerts, and has them back within this time. */
    static final long RENEW_MILLIS = 30_000;

    /** A page is ended this long after it was resolved, unless the answer of another window brings it back meanwhile. */
    static final long END_DELAY_MILLIS = 2_000;

    private static final int BATCH = 64;

    private final List<AlertmanagerQueue> receivers;
    private final Map<SortedMap<String, String>, FiredAlert> pages = new HashMap<>();
    private final Map<String, Set<FiredAlert>> byOwner = new HashMap<>();
    /** Pages that are resolved but not yet ended, with the elapsed time of that, oldest first. */
    private final LinkedHashMap<FiredAlert, Long> resolvedAt = new LinkedHashMap<>();

    private final Set<String> unsaved = new LinkedHashSet<>();
    private final CatchUpGracePeriod quiet;
    /** The cluster's time less the elapsed time. */
    private long timeOffset;

    private boolean twinMayKnowMore;

    public AlertOutbox(int receiverCount, Now start) {
        receivers = Stream.generate(AlertmanagerQueue::new).limit(receiverCount).toList();
        quiet = new CatchUpGracePeriod(start);
        timeOffset = start.wall() - start.elapsed();
    }

    /** The hub serves, and that is the cluster's time. */
    synchronized void onServing(long time, boolean isBackFromAbsence, Now now) {
        timeOffset = time - now.elapsed();
        quiet.onServing(isBackFromAbsence, now);
        endResolved(now);
    }

    synchronized void setTwinMayKnowMore(boolean mayKnowMore) {
        twinMayKnowMore = mayKnowMore;
    }

    /** Those are all the owner's firing alerts now. Its others are resolved. */
    public synchronized void setFiring(String owner, List<Alert> firing, Now now) {
        var kept = new HashSet<FiredAlert>();
        firing.forEach(alert -> kept.add(fire(owner, alert)));
        for (FiredAlert page : byOwner.getOrDefault(owner, Set.of())) {
            if (!kept.contains(page) && !page.isEnded) {
                resolvedAt.putIfAbsent(page, now.elapsed());
            }
        }
    }

    synchronized List<Alert> firingOf(String owner) {
        return byOwner.getOrDefault(owner, Set.of()).stream()
                .filter(page -> !page.isEnded && !resolvedAt.containsKey(page))
                .map(page -> page.alert)
                .toList();
    }

    synchronized List<String> owners() {
        return byOwner.keySet().stream().sorted().toList();
    }

    /** What to send that Alertmanager next. Unless it is empty, report how that went before asking again. */
    public synchronized List<AlertmanagerNotice> next(int receiver, Now now) {
        endResolved(now);
        long renewUpTo = quiet.isOver(now) ? now.elapsed() - RENEW_MILLIS : Long.MIN_VALUE;
        long time = now.elapsed() + timeOffset;
        return receivers
                .get(receiver)
                .take(BATCH, renewUpTo, page -> twinMayKnowMore && page.mayBeOver(time), now)
                .stream()
                .map(page -> page.notice(time))
                .toList();
    }

    public synchronized void onDelivered(int receiver) {
        receivers.get(receiver).onDelivered().forEach(this::forgetIfDone);
    }

    public synchronized void onFailed(int receiver) {
        receivers.get(receiver).onFailed();
    }

    /** How many firings and ends that Alertmanager has yet to take. */
    public synchronized int backlog(int receiver) {
        return receivers.get(receiver).backlog();
    }

    synchronized boolean hasUnsaved() {
        return !unsaved.isEmpty();
    }

    /** By owner, the bytes of its pages if they have changed since the last call. They are empty if it has none. */
    synchronized SortedMap<String, byte[]> takeUnsaved() {
        var changed = new TreeMap<String, byte[]>();
        for (String owner : unsaved) {
            var out = new ByteWriter();
            byOwner.getOrDefault(owner, Set.of()).forEach(page -> page.write(out));
            changed.put(owner, out.toArray());
        }
        unsaved.clear();
        return changed;
    }

    /**
     * Takes back what {@link #takeUnsaved} gave. An end that was not delivered comes back as firing, and its owner resolves it
     * again before the quiet period is over.
     */
    synchronized void restore(String owner, ByteReader in) {
        var restored = new ArrayList<FiredAlert>();
        while (in.remaining() > 0) {
            restored.add(FiredAlert.read(owner, in));
        }
        for (FiredAlert page : restored) {
            if (pages.putIfAbsent(page.alert.labels(), page) == null) {
                byOwner.computeIfAbsent(owner, _ -> new LinkedHashSet<>()).add(page);
                receivers.forEach(receiver -> receiver.onRestored(page));
            }
        }
    }

    private FiredAlert fire(String owner, Alert alert) {
        FiredAlert known = pages.get(alert.labels());
        FiredAlert page = known != null ? known : new FiredAlert(owner, alert);
        if (known == null || !known.owner.equals(owner)) {
            disown(page);
            page.owner = owner;
            pages.put(alert.labels(), page);
            byOwner.computeIfAbsent(owner, _ -> new LinkedHashSet<>()).add(page);
            unsaved.add(owner);
        }
        if (known == null || known.isEnded) {
            page.isEnded = false;
            receivers.forEach(receiver -> receiver.onFired(page));
        }
        page.alert = alert;
        resolvedAt.remove(page);
        return page;
    }

    private void endResolved(Now now) {
        while (quiet.isOver(now)
                && !resolvedAt.isEmpty()
                && now.since(resolvedAt.firstEntry().getValue()) >= END_DELAY_MILLIS) {
            Map.Entry<FiredAlert, Long> oldest = resolvedAt.pollFirstEntry();
            FiredAlert page = oldest.getKey();
            page.isEnded = true;
            page.endedAt = oldest.getValue() + timeOffset;
            receivers.forEach(receiver -> receiver.onEnded(page));
            forgetIfDone(page);
        }
    }

    private void forgetIfDone(FiredAlert page) {
        if (page.isEnded && receivers.stream().noneMatch(receiver -> receiver.owes(page))) {
            pages.remove(page.alert.labels());
            disown(page);
        }
    }

    private void disown(FiredAlert page) {
        byOwner.computeIfPresent(page.owner, (owner, owned) -> {
            owned.remove(page);
            unsaved.add(owner);
            return owned.isEmpty() ? null : owned;
        });
    }
}
