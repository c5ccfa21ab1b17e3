package skycube.hub.alerts;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Predicate;
import skycube.cube.Now;

/**
 * Queues what one Alertmanager has yet to be told. No call looks at more alerts than it hands out. The {@link
 * AlertOutbox}'s lock guards it.
 */
final class AlertmanagerQueue {
    /** In elapsed time, when a page was last sent, and when it was last sent or passed over. */
    private record Lease(long sentAt, long reviewedAt) {}

    /** Pages that have fired or ended since it was last told of them, oldest first. */
    private final LinkedHashSet<FiredAlert> news = new LinkedHashSet<>();
    /** Each page that it may hold, the one that is next up for renewal first. */
    private final LinkedHashMap<FiredAlert, Lease> leases = new LinkedHashMap<>();

    private final List<FiredAlert> underWay = new ArrayList<>();
    private long takenAt;
    /** It may have restarted then, and forgotten all that it was sent before. */
    private long failedAt = Now.LONG_AGO;

    void onFired(FiredAlert firedAlert) {
        news.add(firedAlert);
    }

    /** The process before this one may have sent it, so it is due for renewal. */
    void onRestored(FiredAlert firedAlert) {
        leases.put(firedAlert, new Lease(Now.LONG_AGO, Now.LONG_AGO));
    }

    /** Of a page that it was never offered it need hear nothing, so an Alertmanager that is down causes no backlog. */
    void onEnded(FiredAlert firedAlert) {
        if (leases.containsKey(firedAlert)) {
            news.add(firedAlert);
        } else {
            news.remove(firedAlert);
        }
    }

    boolean owes(FiredAlert firedAlert) {
        return news.contains(firedAlert) || leases.containsKey(firedAlert);
    }

    int backlog() {
        return news.size();
    }

    /**
     * News first, and then the renewals of pages that were last reviewed by that elapsed time.
     *
     * @param isResolved says which pages are not to be renewed
     * @param mayWait says which pages are to be renewed only when their lease needs it
     */
    List<FiredAlert> take(
            int most, long renewUpTo, Predicate<FiredAlert> isResolved, Predicate<FiredAlert> mayWait, Now now) {
        underWay.clear();
        takenAt = now.elapsed();
        while (underWay.size() < most && !news.isEmpty()) {
            send(news.removeFirst(), now);
        }
        while (underWay.size() < most
                && !leases.isEmpty()
                && leases.firstEntry().getValue().reviewedAt() <= renewUpTo) {
            FiredAlert firedAlert = leases.firstEntry().getKey();
            long sentAt = leases.firstEntry().getValue().sentAt();
            boolean isHeld = sentAt > failedAt && now.since(sentAt) < AlertOutbox.LEASE_MILLIS / 3;
            if (isResolved.test(firedAlert) || (isHeld && mayWait.test(firedAlert))) {
                leases.putLast(firedAlert, new Lease(sentAt, now.elapsed()));
            } else {
                send(firedAlert, now);
            }
        }
        return List.copyOf(underWay);
    }

    /** Returns the pages of the last {@link #take} that it needs no more: those that were sent as ended. */
    List<FiredAlert> onDelivered() {
        return releaseEndedBy(Long.MAX_VALUE);
    }

    /** Returns those pages of the last {@link #take} that had ended by that time, and gives up on them. */
    List<FiredAlert> onRefused(long lapsedBy) {
        failedAt = takenAt;
        return releaseEndedBy(lapsedBy);
    }

    private List<FiredAlert> releaseEndedBy(long time) {
        List<FiredAlert> done = underWay.stream()
                .filter(firedAlert -> firedAlert.isEnded && firedAlert.endedAt <= time && !news.contains(firedAlert))
                .toList();
        done.forEach(leases::remove);
        return done;
    }

    void onFailed() {
        failedAt = takenAt;
        underWay.reversed().forEach(news::addFirst);
    }

    private void send(FiredAlert firedAlert, Now now) {
        underWay.add(firedAlert);
        leases.putLast(firedAlert, new Lease(now.elapsed(), now.elapsed()));
    }
}
