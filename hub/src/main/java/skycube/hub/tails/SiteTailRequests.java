package skycube.hub.tails;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import skycube.cube.Now;
import skycube.hub.ledger.WindowId;
import skycube.hub.links.TailRoutes;
import skycube.wire.TailMessage;
import skycube.wire.TailMessage.TailPage;
import skycube.wire.TailMessage.TailRequest;
import skycube.wire.TailMessage.TailsWanted;
import skycube.wire.TailSendState;

/** What this hub and the other want of one site's tails, and by which way this hub fetches them. */
final class SiteTailRequests {
    /** After a page that could not be taken, as one from a leader whose first frame has yet to come. */
    private static final long PAUSE_MILLIS = 2_000;

    /** The pages that are under way cross again after a change of way, so the other hub stays the way while it delivers. */
    private static final long DELIVERING_MILLIS = 15_000;

    private record Arrival(TailPageReceiver fetch, TailPage page) {}

    private final String site;
    private final TailStore store;
    private final TailRoutes links;

    /** With about how many groups each has. */
    private final Map<WindowId, Long> wanted = new TreeMap<>();

    private final Map<TailRoutes.Way, TailPageReceiver> fetches = new LinkedHashMap<>();
    private final List<Arrival> arrivals = new ArrayList<>();
    private TailSendState ofPeer = new TailSendState();
    private Optional<TailRoutes.Way> peersWay = Optional.empty();
    private long pausedAt = Now.LONG_AGO;
    private long peersPageAt = Now.LONG_AGO;

    SiteTailRequests(String site, TailStore store, TailRoutes links) {
        this.site = site;
        this.store = store;
        this.links = links;
    }

    void want(WindowId window, long groups) {
        wanted.put(window, groups);
    }

    void retainWanted(Predicate<TailId> isWanted) {
        wanted.keySet().removeIf(window -> !isWanted.test(new TailId(site, window)));
    }

    boolean isIdle() {
        return wanted.isEmpty()
                && wantedByPeer().findAny().isEmpty()
                && fetches.values().stream().allMatch(TailPageReceiver::isIdle);
    }

    Stream<TailId> wantedByPeer() {
        return ofPeer.unsent().map(this::idOf);
    }

    void onPage(TailRoutes.Way way, TailPage page) {
        TailPageReceiver fetch = fetches.computeIfAbsent(way, TailPageReceiver::new);
        fetch.onPage(page).ifPresent(_ -> arrivals.add(new Arrival(fetch, page)));
    }

    void onPeersRequest(TailMessage message) {
        notePeersWay();
        ofPeer.onMessage(message);
    }

    /** Deletes a tail. If it is still wanted, it is fetched from its beginning. */
    void drop(TailId id) {
        store.drop(id);
        fetches.values().forEach(fetch -> fetch.withdraw(id));
    }

    /** Stores the pages that have come. */
    void storeArrivals(Consumer<TailId> onWhole, Now now) {
        for (Arrival arrival : arrivals) {
            peersPageAt = arrival.fetch.isThroughPeer() ? now.elapsed() : peersPageAt;
            arrival.fetch.tailOf(arrival.page).ifPresent(id -> {
                if (!arrival.fetch.isThroughPeer()) {
                    links.onPageFrom(site, id.window().view(), arrival.page, now);
                }
                if (!store.append(id, arrival.fetch.keyBefore(id, arrival.page), arrival.page.piece())) {
                    arrival.fetch.withdraw(id);
                    pausedAt = now.elapsed();
                } else if (arrival.page.piece().isLast()) {
                    wanted.remove(id.window());
                    onWhole.accept(id);
                }
            });
        }
        arrivals.clear();
    }

    /**
     * A tail crosses the site's link once, to the hub that leads it. That hub also fetches what only the other wants.
     *
     * @param creditBytes how much may be on its way here
     */
    void fetch(long creditBytes, Now now) {
        fetches.keySet().removeIf(way -> !links.isOpen(way));
        var byWay = new LinkedHashMap<TailRoutes.Way, List<TailId>>();
        if (now.since(pausedAt) >= PAUSE_MILLIS) {
            List<TailId> forPeer = wantedByPeer().toList();
            Stream.concat(forPeer.stream(), smallestFirst())
                    .distinct()
                    .filter(id -> !store.isWhole(id))
                    .limit(TailsWanted.MOST_REQUESTS)
                    .forEach(id -> (forPeer.contains(id)
                                    ? links.directWay(site)
                                    : links.bestWay(site, now.since(peersPageAt) < DELIVERING_MILLIS, now))
                            .ifPresent(way -> byWay.computeIfAbsent(way, _ -> new ArrayList<>())
                                    .add(id)));
        }
        byWay.keySet().forEach(way -> fetches.computeIfAbsent(way, TailPageReceiver::new));
        fetches.forEach((way, fetch) -> {
            fetch.ask(byWay.getOrDefault(way, List.of()), store, now);
            fetch.allow(creditBytes, now);
        });
    }

    /** Sends the other hub a page, and returns whether there was one to send. The link must have room for it. */
    boolean serveOne(Now now) {
        notePeersWay();
        Optional<TailPage> page = ofPeer.next(request -> store.pieceFrom(idOf(request), request.from()));
        page.ifPresent(next -> links.offerToPeer(site, next, now));
        return page.isPresent();
    }

    /** The other hub's requests end with their session. */
    void notePeersWay() {
        if (!peersWay.equals(links.wayThroughPeer(site))) {
            peersWay = links.wayThroughPeer(site);
            ofPeer = new TailSendState();
        }
    }

    private Stream<TailId> smallestFirst() {
        return wanted.entrySet().stream()
                .sorted(Comparator.comparingLong((Map.Entry<WindowId, Long> one) -> Long.highestOneBit(one.getValue()))
                        .thenComparing(one -> one.getKey().window()))
                .map(one -> new TailId(site, one.getKey()));
    }

    private TailId idOf(TailRequest request) {
        return new TailId(site, new WindowId(request.view(), request.window()));
    }
}
