package skycube.hub.alerts;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import skycube.cube.Now;

/**
 * Queues what one Alertmanager has yet to be told. No call looks at more alerts than it hands out. The {@link
 * AlertOutbox}'s lock guards it.
 */
final class AlertmanagerQueue {
    /** A renewal that it lists within this time of this hub's own is taken for that one. */
    private static final long SAME_RENEWAL_MILLIS = 1_000;

    /** A page has not lapsed within this time, even if the Alertmanager's clock is minutes ahead. */
    private static final long SURELY_HELD_MILLIS = AlertOutbox.LEASE_MILLIS * 5 / 6;

    /** A page's stored delivery is renewed only this often, since that rewrites all pages of its rule. */
    private static final long STORE_EVERY_MILLIS = 120_000;

    /** What is known of one page at this Alertmanager, in elapsed time. */
    private static final class Lease {
        long sentAt = Now.LONG_AGO;

        /** When it was last sent or passed over. */
        long reviewedAt = Now.LONG_AGO;

        /** When the last request with it began that the Alertmanager has taken. */
        long deliveredAt = Now.LONG_AGO;

        long renewedByTwinAt = Now.LONG_AGO;

        /** When it was first found that the other hub has ended it. */
        long foundEndedAt = Now.LONG_AGO;

        PageDelivery stored = PageDelivery.NONE;
    }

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
        leases.computeIfPresent(firedAlert, (_, old) -> {
            var lease = new Lease();
            lease.stored = old.stored;
            return lease;
        });
    }

    /** No window can resolve it before that elapsed time, so an end that was found earlier is no longer the last word. */
    void onStillTrue(FiredAlert firedAlert, long resolvableAt) {
        if (leases.get(firedAlert) instanceof Lease lease
                && lease.foundEndedAt != Now.LONG_AGO
                && lease.foundEndedAt < resolvableAt) {
            onFired(firedAlert);
        }
    }

    /** The process before this one may have sent it, so it is due for renewal. */
    void onRestored(FiredAlert firedAlert, PageDelivery delivery) {
        Lease lease = leaseOf(firedAlert);
        lease.stored = delivery;
        lease.deliveredAt = delivery.deliveredAt();
        lease.foundEndedAt = delivery.foundEndedAt();
    }

    boolean isStoredDeliveryOutdated(FiredAlert firedAlert) {
        return leases.get(firedAlert) instanceof Lease lease
                && (lease.deliveredAt - lease.stored.deliveredAt() >= STORE_EVERY_MILLIS
                        || lease.foundEndedAt != lease.stored.foundEndedAt());
    }

    /** The caller must store it. */
    PageDelivery takeDelivery(FiredAlert firedAlert) {
        if (!(leases.get(firedAlert) instanceof Lease lease)) {
            return PageDelivery.NONE;
        }
        lease.stored = new PageDelivery(lease.deliveredAt, lease.foundEndedAt);
        return lease.stored;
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

    boolean hasTaken(FiredAlert firedAlert) {
        return leases.get(firedAlert) instanceof Lease lease && lease.deliveredAt != Now.LONG_AGO;
    }

    /** When the last {@link #take} was, in elapsed time. */
    long takenAt() {
        return takenAt;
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
            FiredAlert firedAlert = news.removeFirst();
            if (firedAlert.isEnded || !firedAlert.isLeftToTwin) {
                send(firedAlert, now);
            }
        }
        while (underWay.size() < most
                && !leases.isEmpty()
                && leases.firstEntry().getValue().reviewedAt <= renewUpTo) {
            FiredAlert firedAlert = leases.firstEntry().getKey();
            long sentAt = leases.firstEntry().getValue().sentAt;
            boolean isHeld = sentAt > failedAt && now.since(sentAt) < AlertOutbox.LEASE_MILLIS / 3;
            if (isResolved.test(firedAlert) || (isHeld && mayWait.test(firedAlert))) {
                review(firedAlert, now);
            } else {
                send(firedAlert, now);
            }
        }
        return List.copyOf(underWay);
    }

    /** The pages of the last {@link #take} that it has taken before. */
    Stream<FiredAlert> repeated() {
        return underWay.stream().filter(this::hasTaken);
    }

    /** Leaves those of the {@link #repeated} pages to the next renewals. */
    void putOff(Predicate<FiredAlert> which) {
        for (FiredAlert firedAlert : repeated().filter(which).toList()) {
            underWay.remove(firedAlert);
            leaseOf(firedAlert).sentAt = Now.LONG_AGO;
        }
    }

    /**
     * A page that it does not list has been ended by the other hub, unless it has lapsed or the Alertmanager has restarted.
     *
     * @param renewedAt in elapsed time. It is empty if the page is not listed
     */
    void onListed(FiredAlert firedAlert, OptionalLong renewedAt, long uptimeMillis, Now now) {
        if (!(leases.get(firedAlert) instanceof Lease lease)) {
            return;
        }
        if (renewedAt.isPresent()) {
            lease.foundEndedAt = Now.LONG_AGO;
            lease.renewedByTwinAt = renewedAt.getAsLong() > lease.deliveredAt + SAME_RENEWAL_MILLIS
                    ? renewedAt.getAsLong()
                    : Now.LONG_AGO;
        } else if (lease.foundEndedAt == Now.LONG_AGO
                && now.since(lease.deliveredAt) < Math.min(uptimeMillis, SURELY_HELD_MILLIS)) {
            lease.foundEndedAt = now.elapsed();
        }
    }

    /**
     * Drops from the last {@link #take} what would undo the other hub's newer word, and returns the rest. It comes up again with the renewals.
     *
     * @param mayLackSites if it is false, this hub has caught up with that word within 15 s, and its own counts from then on
     */
    List<FiredAlert> dropOutdated(boolean mayLackSites, Now now) {
        underWay.removeIf(firedAlert -> {
            Lease lease = leaseOf(firedAlert);
            return firedAlert.isEnded
                    ? firedAlert.isEndLate() && now.since(lease.renewedByTwinAt) < CatchUpGracePeriod.CATCH_UP_MILLIS
                    : lease.foundEndedAt != Now.LONG_AGO
                            && (mayLackSites || now.since(lease.foundEndedAt) < CatchUpGracePeriod.CATCH_UP_MILLIS);
        });
        return List.copyOf(underWay);
    }

    /** Returns the pages of the last {@link #take} that it needs no more: those that were sent as ended. */
    List<FiredAlert> onDelivered() {
        underWay.stream()
                .filter(firedAlert -> !news.contains(firedAlert))
                .forEach(firedAlert -> leaseOf(firedAlert).deliveredAt = takenAt);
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
        review(firedAlert, now).sentAt = now.elapsed();
    }

    /** Moves its lease to the end of the line. */
    private Lease review(FiredAlert firedAlert, Now now) {
        Lease lease = leaseOf(firedAlert);
        lease.reviewedAt = now.elapsed();
        leases.putLast(firedAlert, lease);
        return lease;
    }

    private Lease leaseOf(FiredAlert firedAlert) {
        return leases.computeIfAbsent(firedAlert, _ -> new Lease());
    }
}
