package skycube.hub.asks;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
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

/** The wishes of all plans that share one view and window length at one site, and what that site has been told. */
final class SiteOrderTracker {
    /**
     * A group that falls out of focus tends to come back, and naming it again costs as much as several reports of it.
     */
    private static final long WATCH_MILLIS = 25_000;

    /** A group that is out only while it is exact would be named again in the same window, so a watch lasts a window, up to this. */
    private static final long LONGEST_WATCH_MILLIS = 120_000;

    private static final int MANY_WATCHED = 200;
    private static final long SIEVE_MILLIS = 600_000;
    /** Orders can be lost on the way, so now and then they are all given anew. */
    private static final long RENEW_MILLIS = 600_000;

    private static final long REMIND_MILLIS = 3_000;
    private static final long TAG_REPLY_MILLIS = 150;

    /** A site goes through all its groups to find tags, which is worth it for so many. */
    private static final int LEAST_TAGS = 8;

    /** Going through a whole watch for each site and evaluation took two fifths of the hub's thread at 300 sites. */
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

    /** Those of the untold groups that must be spelled, since an earlier order for them has had no effect. */
    private final List<GroupKey> reminded = new ArrayList<>();

    private final Map<Waiter, Long> waitingAt = new HashMap<>();
    private final Map<Waiter, Basis> ahead = new HashMap<>();
    private List<SendThreshold> toldSieves = List.of();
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
            reminded.addAll(lost);
        }
        watch(wish.plan(), wish.watch(), now);
    }

    /** Whether nothing is wished, and the site has been told nothing. */
    boolean isBlank() {
        return byPlan.isEmpty() && ahead.isEmpty() && wantedAt.isEmpty() && toldSieves.isEmpty() && !toldAwaited;
    }

    /** Of the groups that are watched. */
    long nameBytes() {
        return nameBytes;
    }

    private void watch(long plan, WatchedGroups watch, Now now) {
        Watched last = watched.get(plan);
        Watched earlier =
                last != null && now.since(last.wholeAt) < WHOLE_MILLIS ? last : new Watched(List.of(), now.elapsed());
        watched.put(plan, new Watched(watch.names(), earlier.wholeAt));
        for (GroupKey group : watch.beyond(earlier.names)) {
            if (wantedAt.put(group, now.elapsed()) == null) {
                untold.add(group);
                nameBytes += group.bytes().length;
            }
        }
    }

    /** What the site must be told, if anything. A few groups are unwatched only along with other news. */
    Optional<Steer> news(Now now) {
        byPlan.values().removeIf(basis -> now.since(basis.at) > SIEVE_MILLIS);
        ahead.values().removeIf(basis -> now.since(basis.at) > Steer.AWAITED_MILLIS);
        watched.keySet().retainAll(byPlan.keySet());
        List<SendThreshold> sieves = finestSieves();
        boolean anew = now.since(renewedAt) > RENEW_MILLIS;
        boolean sievesHold = SendThresholds.areClose(sieves, toldSieves);
        waitingAt.values().removeIf(at -> now.since(at) > Steer.AWAITED_MILLIS);
        boolean awaited = !waitingAt.isEmpty();
        if (!anew && sievesHold && untold.isEmpty() && awaited == toldAwaited && !isMostlyStale(now)) {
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
        toldSieves = sievesHold ? toldSieves : sieves;
        renewedAt = anew ? now.elapsed() : renewedAt;
        List<GroupKey> watch =
                (anew ? wantedAt.keySet() : untold).stream().distinct().sorted().toList();
        Set<GroupKey> spelled = Set.copyOf(reminded);
        toldTags = sieves.stream().anyMatch(SendThreshold::isRelative)
                && watch.size() - spelled.size() >= LEAST_TAGS
                && !anew;
        untold.clear();
        reminded.clear();
        toldAt = now.elapsed();
        return Optional.of(new Steer(
                view,
                length,
                toldSieves,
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

    private List<SendThreshold> finestSieves() {
        return SendThresholds.finest(Stream.concat(byPlan.values().stream(), ahead.values().stream())
                .flatMap(basis -> basis.sieves.stream()));
    }
}
