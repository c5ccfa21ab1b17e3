package skycube.hub.alerts;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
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
 * both a site and the other hub, it renews what that hub may have resolved only as often as the lease needs, and ends a page
 * only once that hub has stopped renewing it. Before it renews or ends a page on which the other hub may be ahead, the sender
 * reads what the Alertmanager holds.
 *
 * <p>A page that no Alertmanager has taken outlives its alert, and is sent as firing once one answers.
 */
public final class AlertOutbox {
    /** An Alertmanager ends an alert by itself only after hearing nothing of it for this long. */
    public static final long LEASE_MILLIS = 3_600_000;

    /** An Alertmanager that restarts has forgotten its alerts, and has them back within this time. */
    static final long RENEW_MILLIS = 30_000;

    /**
     * An alert is ended this long after it was resolved, unless the answer of another window brings it back meanwhile.
     */
    static final long END_DELAY_MILLIS = 2_000;

    /** A page for a window that has ended lasts as long as a window, up to this. Alertmanager waits 30 s by default before it tells anybody. */
    private static final long LATE_PAGE_MILLIS = 35_000;

    /** A hub for which an alert is true renews its page within this time, even if its answers are 15 s old. */
    private static final long LONGEST_RENEWAL_GAP_MILLIS = 2 * RENEW_MILLIS;

    /** A page that no Alertmanager has taken waits this long for one, even if its alert is resolved. */
    private static final long LONGEST_WAIT_MILLIS = 86_400_000;

    /** A page that has waited for longer than this lasts {@link #LATE_PAGE_MILLIS} from its delivery. */
    private static final long SHORT_WAIT_MILLIS = 5_000;

    /** While the outbox has more pages than this, of about 1 kB each, only a few of each owner wait after their alerts. */
    private static final int MANY_PAGES = 10_000;

    private static final int FEW_WAITING = 10;
    private static final int BATCH = 64;

    /**
     * @param at in elapsed time
     * @param wasBehind whether the hub was catching up then
     */
    private record Resolution(long at, boolean wasBehind) {}

    private final List<AlertmanagerQueue> receivers;
    private final Map<SortedMap<String, String>, FiredAlert> firedAlerts = new HashMap<>();
    private final Map<String, Set<FiredAlert>> byOwner = new HashMap<>();
    /** The alerts that are resolved but not yet ended, oldest first. */
    private final LinkedHashMap<FiredAlert, Resolution> resolutions = new LinkedHashMap<>();
    /** By owner, the labels of its alerts that have not fired. */
    private final Map<String, Set<SortedMap<String, String>>> unfired = new HashMap<>();

    /** The restored pages that are known to have reached no Alertmanager, until {@link #sendRestoredNews}. */
    private final List<FiredAlert> restoredNews = new ArrayList<>();

    private final Set<String> unsaved = new LinkedHashSet<>();
    private final CatchUpGracePeriod gracePeriod;
    /** The cluster's time less the elapsed time. */
    private long timeOffset;

    private HubReach reach = HubReach.WITHOUT_TWIN;
    /** The last elapsed time at which it lacked both a site and the other hub. */
    private long apartAt = Now.LONG_AGO;

    public AlertOutbox(int receiverCount, Now start) {
        receivers = Stream.generate(AlertmanagerQueue::new).limit(receiverCount).toList();
        gracePeriod = new CatchUpGracePeriod(start);
        timeOffset = start.wall() - start.elapsed();
    }

    /** The hub serves, and that is the cluster's time. */
    synchronized void onServing(long time, boolean isBackFromAbsence, Now now) {
        timeOffset = time - now.elapsed();
        gracePeriod.onServing(isBackFromAbsence, now);
        endResolved(now);
    }

    synchronized void setReach(HubReach newest) {
        reach = newest;
    }

    /** Those are all the owner's firing alerts now. Its others are resolved. */
    public synchronized void setFiring(String owner, List<Alert> firing, Now now) {
        setAlerts(owner, firing, 0, 0, now);
    }

    /** Those are all a rule's alerts now, in any state, and its windows have that length and that slide. */
    synchronized void setAlerts(String owner, List<Alert> alerts, long windowMillis, long slideMillis, Now now) {
        var kept = new HashSet<FiredAlert>();
        unfired.remove(owner);
        for (Alert alert : alerts) {
            if (alert.state() == Alert.State.FIRING) {
                boolean isLate = alert.trueUntil() < now.elapsed() + timeOffset;
                FiredAlert firedAlert = fire(
                        owner, alert, now.elapsed() + (isLate ? Math.min(windowMillis, LATE_PAGE_MILLIS) : 0), now);
                firedAlert.resolvableAt = alert.trueUntil() + slideMillis;
                receivers.forEach(receiver -> receiver.onStillTrue(firedAlert, firedAlert.resolvableAt - timeOffset));
                kept.add(firedAlert);
                noteDelivery(firedAlert);
            } else {
                unfired.computeIfAbsent(owner, _ -> new HashSet<>()).add(alert.labels());
            }
        }
        for (FiredAlert firedAlert : byOwner.getOrDefault(owner, Set.of())) {
            if (!kept.contains(firedAlert) && !firedAlert.isEnded) {
                resolutions.putIfAbsent(
                        firedAlert,
                        new Resolution(Math.max(now.elapsed(), firedAlert.lastsUntil), !gracePeriod.isOver(now)));
            }
        }
        limitWaiting(owner, firedAlerts.size() > MANY_PAGES ? FEW_WAITING : RuleState.MAX_ALERTS);
    }

    /** Of the owner's pages whose alerts are resolved, only so many of the oldest still wait for an Alertmanager. */
    synchronized void limitWaiting(String owner, int most) {
        resolvedAndWaiting(owner).skip(most).forEach(page -> page.waitsSince = OptionalLong.empty());
    }

    /**
     * A page whose alert is resolved need not wait if the other hub has delivered its own. It still ends late enough not to cut that one short.
     *
     * @param twinPresentSince a hub that came later than an alert may have left it to this one
     * @param hasDelivered says whether that hub has delivered the pages of the window with an end, for some sites
     */
    synchronized void onTwinDelivered(
            String owner, long twinPresentSince, BiPredicate<Long, Set<String>> hasDelivered, Now now) {
        resolvedAndWaiting(owner).forEach(page -> {
            long resolvedAt = requireNonNull(resolutions.get(page)).at + timeOffset;
            if (twinPresentSince < page.alert.since()
                    && hasDelivered.test(Math.min(page.alert.trueUntil(), resolvedAt), page.alert.sites())) {
                page.isLeftToTwin = true;
                stopWaiting(page, now.elapsed());
            }
        });
    }

    private Stream<FiredAlert> resolvedAndWaiting(String owner) {
        return byOwner.getOrDefault(owner, Set.of()).stream()
                .filter(page -> page.waitsSince.isPresent() && resolutions.containsKey(page));
    }

    private void stopWaiting(FiredAlert page, long deliveredAt) {
        if (deliveredAt - page.waitsSince.orElse(deliveredAt) > SHORT_WAIT_MILLIS) {
            page.lastsUntil = Math.max(page.lastsUntil, deliveredAt + LATE_PAGE_MILLIS);
            resolutions.computeIfPresent(
                    page, (_, old) -> new Resolution(Math.max(old.at, page.lastsUntil), old.wasBehind));
        }
        page.waitsSince = OptionalLong.empty();
    }

    /** Of the owner's pages, exactly those with these labels are not renewed for now. */
    synchronized void withholdRenewals(String owner, Set<SortedMap<String, String>> labels) {
        byOwner.getOrDefault(owner, Set.of()).forEach(page -> page.isWithheld = labels.contains(page.alert.labels()));
    }

    synchronized List<Alert> firingOf(String owner) {
        return byOwner.getOrDefault(owner, Set.of()).stream()
                .filter(firedAlert -> !firedAlert.isEnded && !resolutions.containsKey(firedAlert))
                .map(firedAlert -> firedAlert.alert)
                .toList();
    }

    /** Whether every Alertmanager has taken all the owner's pages that have not ended. */
    synchronized boolean hasDelivered(String owner) {
        return byOwner.getOrDefault(owner, Set.of()).stream()
                .allMatch(page -> page.isEnded || receivers.stream().allMatch(receiver -> receiver.hasTaken(page)));
    }

    synchronized List<String> owners() {
        return byOwner.keySet().stream().sorted().toList();
    }

    /** What to send that Alertmanager next. Unless it is empty, report how that went before asking again. */
    public synchronized List<AlertmanagerNotice> next(int receiver, Now now) {
        endResolved(now);
        long renewUpTo =
                gracePeriod.isOver(now) && !reach.hasJustGoneQuiet(now) ? now.elapsed() - RENEW_MILLIS : Long.MIN_VALUE;
        long time = now.elapsed() + timeOffset;
        return receivers
                .get(receiver)
                .take(
                        BATCH,
                        renewUpTo,
                        firedAlert -> firedAlert.isWithheld
                                || (resolutions.containsKey(firedAlert) && firedAlert.waitsSince.isEmpty()),
                        firedAlert -> firedAlert.mayBeOver(time, reach.onlyTwinMayHear()),
                        now)
                .stream()
                .map(firedAlert -> firedAlert.notice(time, reach.onlyTwinMayHear()))
                .toList();
    }

    /** The names of those alerts in the last {@link #next} on which the other hub may be ahead. Have them listed, and send {@link #withoutOutdated} instead. */
    public synchronized Set<String> namesToCheck(int receiver, Now now) {
        return namesOf(receivers
                .get(receiver)
                .repeated()
                .filter(firedAlert -> firedAlert.mayBeOutdated(now.elapsed() + timeOffset)));
    }

    /**
     * What is left to send of the last {@link #next}.
     *
     * @param isOutOfReach whether both the last request and the list have failed. The next request may get through all the same
     */
    public synchronized List<AlertmanagerNotice> withoutOutdated(int receiver, boolean isOutOfReach, Now now) {
        if (isOutOfReach && mayLackSites(now)) {
            // The alerts about the missing sites still go, and show when it is back.
            receivers.get(receiver).putOff(firedAlert -> firedAlert.mayBeOutdated(now.elapsed() + timeOffset));
        }
        return receivers.get(receiver).dropOutdated(mayLackSites(now), now).stream()
                .map(firedAlert -> firedAlert.notice(now.elapsed() + timeOffset, reach.onlyTwinMayHear()))
                .toList();
    }

    /** While the hubs are apart, the names of the alerts that the other hub may be renewing although they are resolved here, or may end although they are not. */
    public synchronized Set<String> namesInDoubt(Now now) {
        return !mayLackSites(now)
                ? Set.of()
                : namesOf(firedAlerts.values().stream()
                        .filter(firedAlert -> resolutions.containsKey(firedAlert)
                                || firedAlert.mayBeOutdated(now.elapsed() + timeOffset)));
    }

    public synchronized void onListed(int receiver, AlertmanagerListing listing, Now now) {
        for (FiredAlert firedAlert : firedAlerts.values()) {
            if (listing.names().contains(firedAlert.name())) {
                OptionalLong renewedAt = listing.lapseTimeOf(firedAlert.alert).stream()
                        .map(lapsesAt -> Math.min(now.elapsed(), lapsesAt - LEASE_MILLIS - timeOffset))
                        .findAny();
                firedAlert.seenRenewedAt = Math.max(firedAlert.seenRenewedAt, renewedAt.orElse(Long.MIN_VALUE));
                receivers.get(receiver).onListed(firedAlert, renewedAt, listing.uptimeMillis(), now);
                noteDelivery(firedAlert);
            }
        }
    }

    private static Set<String> namesOf(Stream<FiredAlert> alerts) {
        return alerts.map(FiredAlert::name).collect(Collectors.toCollection(TreeSet::new));
    }

    public synchronized void onDelivered(int receiver) {
        receivers.get(receiver).onDelivered().forEach(this::forgetIfDone);
        receivers.get(receiver).repeated().forEach(page -> {
            stopWaiting(page, receivers.get(receiver).takenAt());
            noteDelivery(page);
        });
    }

    private void noteDelivery(FiredAlert firedAlert) {
        if (receivers.stream().anyMatch(receiver -> receiver.isStoredDeliveryOutdated(firedAlert))) {
            unsaved.add(firedAlert.owner);
        }
    }

    /**
     * The Alertmanager, or a proxy before it, has called the request invalid. To repeat it at once would hold up all other alerts, so its
     * pages go again with the renewals, and its ends until those pages would have lapsed anyway.
     */
    public synchronized void onRefused(int receiver, Now now) {
        long lapsedBy = now.elapsed() + timeOffset - LEASE_MILLIS;
        receivers.get(receiver).onRefused(lapsedBy).forEach(this::forgetIfDone);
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

    /**
     * By owner, the bytes of its fired alerts if they have changed since the last call. They are empty if it has none.
     * Each alert is followed by the number of Alertmanagers, and by its {@link PageDelivery} at each
     */
    synchronized SortedMap<String, byte[]> takeUnsaved() {
        var changed = new TreeMap<String, byte[]>();
        for (String owner : unsaved) {
            var out = new ByteWriter();
            for (FiredAlert firedAlert : byOwner.getOrDefault(owner, Set.of())) {
                firedAlert.write(out);
                out.varint(receivers.size());
                receivers.forEach(receiver -> receiver.takeDelivery(firedAlert).write(out, timeOffset));
            }
            changed.put(owner, out.toArray());
        }
        unsaved.clear();
        return changed;
    }

    /**
     * Takes back what {@link #takeUnsaved} gave. An end that was not delivered comes back as firing, and its owner resolves it
     * again before the quiet period is over.
     */
    synchronized void restore(String owner, ByteReader in, boolean withDeliveries, Now now) {
        var restored = new LinkedHashMap<FiredAlert, List<PageDelivery>>();
        while (in.remaining() > 0) {
            FiredAlert firedAlert = FiredAlert.read(owner, in);
            long count = withDeliveries ? in.varint() : 0;
            List<PageDelivery> deliveries = readDeliveries(count, in, now);
            restored.put(firedAlert, deliveries);
            if (count == receivers.size() && deliveries.stream().allMatch(PageDelivery.NONE::equals)) {
                restoredNews.add(firedAlert);
                beginWait(firedAlert, now);
            }
        }
        restored.forEach((firedAlert, deliveries) -> {
            if (firedAlerts.putIfAbsent(firedAlert.alert.labels(), firedAlert) == null) {
                byOwner.computeIfAbsent(owner, _ -> new LinkedHashSet<>()).add(firedAlert);
                for (int receiver = 0; receiver < receivers.size(); receiver++) {
                    receivers.get(receiver).onRestored(firedAlert, deliveries.get(receiver));
                }
            }
        });
    }

    /** An alert is stored before its page is. Those of the stored alerts that fire and have no page get one that is only due for renewal. */
    synchronized void restoreUnsaved(String owner, List<Alert> stored) {
        for (Alert alert : stored) {
            if (alert.state() == Alert.State.FIRING && !firedAlerts.containsKey(alert.labels())) {
                var firedAlert = new FiredAlert(owner, alert);
                firedAlerts.put(alert.labels(), firedAlert);
                byOwner.computeIfAbsent(owner, _ -> new LinkedHashSet<>()).add(firedAlert);
                unsaved.add(owner);
                receivers.forEach(receiver -> receiver.onRestored(firedAlert, PageDelivery.NONE));
            }
        }
    }

    /** Sends the pages that the process before this one had no time to send, unless the other hub was there to page. */
    synchronized void sendRestoredNews(boolean hasTwinPaged, Now now) {
        for (FiredAlert firedAlert : restoredNews) {
            if (!hasTwinPaged && !firedAlert.isEnded && firedAlert.equals(firedAlerts.get(firedAlert.alert.labels()))) {
                firedAlert.lastsUntil = now.elapsed() + LATE_PAGE_MILLIS;
                receivers.forEach(receiver -> receiver.onFired(firedAlert));
            }
        }
        restoredNews.clear();
    }

    /** They count for nothing if the number of Alertmanagers has changed. */
    private List<PageDelivery> readDeliveries(long count, ByteReader in, Now now) {
        var deliveries = new ArrayList<PageDelivery>();
        while (deliveries.size() < count) {
            deliveries.add(PageDelivery.read(in, now));
        }
        return count == receivers.size() ? deliveries : Collections.nCopies(receivers.size(), PageDelivery.NONE);
    }

    private FiredAlert fire(String owner, Alert alert, long lastsUntil, Now now) {
        FiredAlert known = firedAlerts.get(alert.labels());
        FiredAlert firedAlert = known != null ? known : new FiredAlert(owner, alert);
        if (known == null || !known.owner.equals(owner)) {
            disown(firedAlert);
            firedAlert.owner = owner;
            firedAlerts.put(alert.labels(), firedAlert);
            byOwner.computeIfAbsent(owner, _ -> new LinkedHashSet<>()).add(firedAlert);
            unsaved.add(owner);
        }
        // The other hub may have ended a page whose end this one has held back.
        boolean mayHaveEnded = resolutions.remove(firedAlert) instanceof Resolution undone && undone.wasBehind;
        if (known == null || known.isEnded || known.isLeftToTwin) {
            beginWait(firedAlert, now);
        }
        if (known == null || known.isEnded || known.isLeftToTwin || mayHaveEnded) {
            firedAlert.lastsUntil = lastsUntil;
            firedAlert.isLeftToTwin = false;
            firedAlert.isEnded = false;
            receivers.forEach(receiver -> receiver.onFired(firedAlert));
        }
        firedAlert.alert = alert;
        return firedAlert;
    }

    /** If a hub reaches no Alertmanager, nor the other hub, the sites that it misses may be well. */
    private void beginWait(FiredAlert page, Now now) {
        boolean mayBeOwnFault =
                SiteAlerts.isName(page.owner) && !reach.onlyTwinMayHear().isEmpty();
        page.waitsSince = receivers.isEmpty() || mayBeOwnFault ? OptionalLong.empty() : OptionalLong.of(now.elapsed());
    }

    private void endResolved(Now now) {
        if (!reach.onlyTwinMayHear().isEmpty()) {
            apartAt = now.elapsed();
        }
        if (!gracePeriod.isOver(now)) {
            return;
        }
        resolutions.entrySet().removeIf(entry -> {
            FiredAlert firedAlert = entry.getKey();
            Resolution resolution = entry.getValue();
            if (now.since(resolution.at) < END_DELAY_MILLIS
                    || (firedAlert.waitsSince.isPresent() && now.since(resolution.at) < LONGEST_WAIT_MILLIS)
                    || mayFireAtTwin(firedAlert, resolution, now)
                    || (resolution.wasBehind && hasSuccessor(firedAlert))) {
                return false;
            }
            firedAlert.isEnded = true;
            firedAlert.waitsSince = OptionalLong.empty();
            firedAlert.endedAt = resolution.at + timeOffset;
            receivers.forEach(receiver -> receiver.onEnded(firedAlert));
            forgetIfDone(firedAlert);
            return true;
        });
    }

    /** Whether its answers may lack sites that the other hub hears. They may for a while after the hubs have met again. */
    private boolean mayLackSites(Now now) {
        return now.since(apartAt) < CatchUpGracePeriod.CATCH_UP_MILLIS;
    }

    private boolean mayFireAtTwin(FiredAlert firedAlert, Resolution resolution, Now now) {
        return mayLackSites(now)
                && now.since(Math.max(resolution.at, firedAlert.seenRenewedAt)) < LONGEST_RENEWAL_GAP_MILLIS;
    }

    /** Whether an alert with its labels has yet to fire here. It may be firing at the other hub, whose wait began sooner. */
    private boolean hasSuccessor(FiredAlert firedAlert) {
        return unfired.values().stream().anyMatch(labels -> labels.contains(firedAlert.alert.labels()));
    }

    private void forgetIfDone(FiredAlert firedAlert) {
        if (firedAlert.isEnded && receivers.stream().noneMatch(receiver -> receiver.owes(firedAlert))) {
            firedAlerts.remove(firedAlert.alert.labels());
            disown(firedAlert);
        }
    }

    private void disown(FiredAlert firedAlert) {
        byOwner.computeIfPresent(firedAlert.owner, (owner, owned) -> {
            owned.remove(firedAlert);
            unsaved.add(owner);
            return owned.isEmpty() ? null : owned;
        });
    }
}
