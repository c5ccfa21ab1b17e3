package skycube.hub.asks;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.cube.GroupKey;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.wire.OrderMessage.Steer;
import skycube.wire.SendThreshold;

/**
 * Merges what all plans with one view and window length want of one site, and remembers what that site has been told.
 */
final class SiteOrderTracker {
    /**
     * A group that no longer decides an answer often does so again soon, and naming it again costs as much as several
     * reports of it.
     */
    private static final long WATCH_MILLIS = 25_000;

    /** A group that is out only while it is exact would be named again in the same window, so a watch lasts a window, up to this. */
    private static final long LONGEST_WATCH_MILLIS = 120_000;

    private static final int MANY_WATCHED = 200;
    private static final long THRESHOLD_MILLIS = 600_000;
    /** Orders can be lost on the way, so now and then they are all given anew. */
    private static final long RENEW_MILLIS = 600_000;

    private static final long REMIND_MILLIS = 3_000;
    private static final long TAG_REPLY_MILLIS = 150;

    /** A site goes through all its groups to find tags, which is worth it for so many. */
    private static final int LEAST_TAGS = 8;

    /**
     * A whole watch list is compared only this often. Doing so in each evaluation would take two fifths of the hub's
     * thread at 300 sites.
     */
    private static final long WHOLE_MILLIS = 5_000;

    private record Basis(List<SendThreshold> sieves, long records, long at) {}

    /** @param wholeAt all those names have been noted as wanted since then */
    private record Watched(List<GroupKey> names, long wholeAt) {}

    private record Waiter(long plan, Span window) {}

    private final long view;
    private final long length;
    private final Map<Long, Basis> byPlan = new TreeMap<>();
    private final Map<Long, Watched> watched = new TreeMap<>();
    private final Map<GroupKey, Long> wantedAt = new LinkedHashMap<>();
    private final List<GroupKey> untold = new ArrayList<>();

    /** Those of the untold groups that must be spelled, since an answer is held for them or an earlier order has had no effect. */
    private final List<GroupKey> toSpell = new ArrayList<>();

    private final Set<GroupKey> toldByTag = new HashSet<>();

    private final Map<Waiter, Long> waitingAt = new HashMap<>();
    private final Map<Waiter, Basis> ahead = new HashMap<>();
    private List<SendThreshold> toldThresholds = List.of();
    private long nameBytes;
    private boolean toldAwaited;
    private boolean toldTags;
    private long renewedAt;
    private long toldAt = Now.LONG_AGO;

    /** @param renewedAt when the site is known to have had no orders */
    SiteOrderTracker(long view, long length, long renewedAt) {
        this.renewedAt = renewedAt;
        this.view = view;
        this.length = length;
    }

    void add(OpenWindowSteering.Wish wish, Now now) {
        var waiter = new Waiter(wish.plan(), wish.windowId().window());
        waitingAt.compute(waiter, (_, _) -> wish.awaited() ? now.elapsed() : null);
        ahead.compute(
                waiter,
                (_, _) -> wish.ahead().isEmpty() ? null : new Basis(wish.ahead(), wish.records(), now.elapsed()));
        Basis basis = byPlan.get(wish.plan());
        // A site that withholds nothing needs no orders, unless that is only because this plan once wanted everything.
        if (!wish.withholds()
                && wish.sieves().stream().noneMatch(SendThreshold::isRelative)
                && (basis == null
                        || !basis.sieves.contains(SendThreshold.OPEN)
                        || wish.sieves().contains(SendThreshold.OPEN))) {
            return;
        }
        // The first moments of a window say little about the rest of it.
        if (basis == null || wish.records() >= basis.records / 3 || now.since(basis.at) > WATCH_MILLIS) {
            byPlan.put(wish.plan(), new Basis(wish.sieves(), wish.records(), now.elapsed()));
        }
        // A group that was named a while ago and is still not current: that order was lost, or the site did not know
        // its tag.
        if (now.since(toldAt) > (toldTags ? TAG_REPLY_MILLIS : REMIND_MILLIS)) {
            List<GroupKey> lost =
                    wish.inexact().stream().filter(wantedAt::containsKey).toList();
            untold.addAll(lost);
            toSpell.addAll(lost);
        }
        watch(wish, now);
    }

    /** Whether nothing is wished, and the site has been told nothing. */
    boolean isBlank() {
        return byPlan.isEmpty() && ahead.isEmpty() && wantedAt.isEmpty() && toldThresholds.isEmpty() && !toldAwaited;
    }

    /** Of the groups that are watched. */
    long nameBytes() {
        return nameBytes;
    }

    /** Listings and rankings, whose thresholds are shares, cannot spare the time to find out which tags a site does not know. */
    private void watch(OpenWindowSteering.Wish wish, Now now) {
        boolean isUrgent = wish.sieves().stream().anyMatch(threshold -> threshold.share() > 0);
        WatchedGroups watch = wish.watch();
        Watched last = watched.get(wish.plan());
        Watched earlier =
                last != null && now.since(last.wholeAt) < WHOLE_MILLIS ? last : new Watched(List.of(), now.elapsed());
        watched.put(wish.plan(), new Watched(watch.names(), earlier.wholeAt));
        for (GroupKey group : watch.beyond(earlier.names)) {
            boolean isNew = wantedAt.put(group, now.elapsed()) == null;
            nameBytes += isNew ? group.bytes().length : 0;
            if (isNew || (isUrgent && toldByTag.remove(group))) {
                untold.add(group);
                if (isUrgent) {
                    toSpell.add(group);
                }
            }
        }
    }

    /** What the site must be told, if anything. A few groups are unwatched only along with other news. */
    Optional<Steer> news(Now now) {
        byPlan.values().removeIf(basis -> now.since(basis.at) > THRESHOLD_MILLIS);
        ahead.values().removeIf(basis -> now.since(basis.at) > Steer.AWAITED_MILLIS);
        watched.keySet().retainAll(byPlan.keySet());
        List<SendThreshold> sieves = finestThresholds();
        boolean anew = now.since(renewedAt) > RENEW_MILLIS;
        boolean thresholdsHold = SendThresholds.areClose(sieves, toldThresholds);
        waitingAt.values().removeIf(at -> now.since(at) > Steer.AWAITED_MILLIS);
        boolean awaited = !waitingAt.isEmpty();
        if (!anew && thresholdsHold && untold.isEmpty() && awaited == toldAwaited && !isMostlyStale(now)) {
            return Optional.empty();
        }
        toldAwaited = awaited;
        List<GroupKey> stale = stale(now).toList();
        stale.forEach(wantedAt::remove);
        nameBytes -= stale.stream().mapToLong(group -> group.bytes().length).sum();
        anew |= nameBytes < (long) Steer.TAG_BYTES * stale.size();
        if (wantedAt.size() > Steer.MAX_WATCHED) {
            keepOnlyPresentWatches();
            anew = true;
        }
        // The site drops every group that has one of these tags, so any that is still wanted is named again.
        Set<Integer> staleTags = stale.stream().map(Steer::tagOf).collect(Collectors.toSet());
        wantedAt.keySet().stream()
                .filter(group -> staleTags.contains(Steer.tagOf(group)))
                .forEach(untold::add);
        toldThresholds = thresholdsHold ? toldThresholds : sieves;
        renewedAt = anew ? now.elapsed() : renewedAt;
        List<GroupKey> watch =
                (anew ? wantedAt.keySet() : untold).stream().distinct().sorted().toList();
        Set<GroupKey> spelled = Set.copyOf(toSpell);
        toldTags = sieves.stream().anyMatch(SendThreshold::isRelative)
                && watch.size() - spelled.size() >= LEAST_TAGS
                && !anew;
        toldByTag.addAll(toldTags ? watch : List.of());
        toldByTag.removeIf(group -> spelled.contains(group) || !wantedAt.containsKey(group));
        untold.clear();
        toSpell.clear();
        toldAt = now.elapsed();
        return Optional.of(new Steer(
                view,
                length,
                toldThresholds,
                anew,
                watch.stream()
                        .filter(group -> !toldTags || spelled.contains(group))
                        .toList(),
                watch.stream()
                        .filter(group -> toldTags && !spelled.contains(group))
                        .map(Steer::tagOf)
                        .toList(),
                anew ? List.of() : stale.stream().map(Steer::tagOf).toList(),
                awaited));
    }

    /** If even those are too many, the plans with the shortest lists keep theirs. */
    private void keepOnlyPresentWatches() {
        wantedAt.keySet()
                .retainAll(watched.values().stream()
                        .map(Watched::names)
                        .sorted(Comparator.comparingInt(List::size))
                        .flatMap(List::stream)
                        .distinct()
                        .limit(Steer.MAX_WATCHED)
                        .collect(Collectors.toSet()));
        nameBytes = wantedAt.keySet().stream()
                .mapToLong(group -> group.bytes().length)
                .sum();
    }

    private Stream<GroupKey> stale(Now now) {
        return wantedAt.entrySet().stream()
                .filter(entry -> now.since(entry.getValue()) > Math.clamp(length, WATCH_MILLIS, LONGEST_WATCH_MILLIS))
                .map(Map.Entry::getKey);
    }

    private boolean isMostlyStale(Now now) {
        return wantedAt.size() > MANY_WATCHED && stale(now).count() > wantedAt.size() / 2;
    }

    private List<SendThreshold> finestThresholds() {
        return SendThresholds.finest(Stream.concat(byPlan.values().stream(), ahead.values().stream())
                .flatMap(basis -> basis.sieves.stream()));
    }
}
