package skycube.hub.asks;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import skycube.cube.Now;
import skycube.hub.ledger.WindowId;
import skycube.wire.FrameChainId;
import skycube.wire.OrderMessage.Ask;
import skycube.wire.OrderMessage.Detail;
import skycube.wire.OrderMessage.Orders;
import skycube.wire.OrderMessage.Steer;

/** Gathers the orders for one site into few messages, and leaves out what several plans ask alike. */
public final class SiteOrderBatcher {
    /** An ask is not repeated within this time. Whoever still needs it then asks again. */
    public static final long MEMORY_MILLIS = 5_000;

    private record Rhythm(long view, long length) {}

    private record Asked(long at, Set<Object> items) {}

    private final Map<Rhythm, SiteOrderTracker> standing = new LinkedHashMap<>();
    private final Map<Rhythm, SiteOrderTracker> touched = new LinkedHashMap<>();

    /** By the length of the windows, the views for which the site was told that it has no orders. Most never get any. */
    private final Map<Long, LongOpenHashSet> withoutOrders = new HashMap<>();

    private final Map<WindowId, Asked> asked = new HashMap<>();
    private final List<Ask> asks = new ArrayList<>();
    private final List<Detail> details = new ArrayList<>();
    /** At least what the names in {@link #asked} take. */
    private long askedBytes;

    private boolean isNew = true;

    /** Returns true once. The site then needs every wish again. */
    public boolean takeIsNew() {
        boolean wasNew = isNew;
        isNew = false;
        return wasNew;
    }

    public void steer(OpenWindowSteering.Wish wish, Now now) {
        var rhythm = new Rhythm(wish.windowId().view(), wish.windowId().window().length());
        SiteOrderTracker orders = standing.computeIfAbsent(
                rhythm,
                _ -> new SiteOrderTracker(
                        rhythm.view,
                        rhythm.length,
                        viewsWithoutOrders(rhythm.length).remove(rhythm.view) ? now.elapsed() : Now.LONG_AGO));
        orders.add(wish, now);
        touched.put(rhythm, orders);
    }

    public void add(Detail detail) {
        details.add(detail);
    }

    public void ask(Ask ask, Now now) {
        Set<Object> items = asked.compute(
                        new WindowId(ask.view(), ask.window()),
                        (_, old) -> old == null || now.since(old.at) > MEMORY_MILLIS
                                ? new Asked(now.elapsed(), new HashSet<>())
                                : old)
                .items;
        boolean restarts = ask.restart() && items.add(Boolean.TRUE);
        var news = new Ask(
                ask.view(),
                ask.window(),
                ask.restart(),
                ask.sieves().stream().filter(items::add).toList(),
                ask.groups().stream().filter(items::add).sorted().toList(),
                ask.ranges().stream().filter(items::add).toList(),
                ask.filters().stream()
                        .filter(filter -> items.add(filter.hashCode()))
                        .toList(),
                ask.ranks().isEmpty()
                                || items.add(
                                        ask.ranks().getLast().id() + ask.ranks().size())
                        ? ask.ranks()
                        : List.of());
        if (restarts || news.hasItems()) {
            asks.add(news);
            askedBytes += news.nameBytes();
        }
    }

    /** Forgets the standing orders of every view and window length that the test does not accept. */
    public void retain(BiPredicate<Long, Long> isInUse) {
        standing.keySet().removeIf(rhythm -> !isInUse.test(rhythm.view, rhythm.length));
        withoutOrders.forEach((length, views) -> views.removeIf((long view) -> !isInUse.test(view, length)));
        withoutOrders.values().removeIf(Set::isEmpty);
    }

    /** Forgets what it has ordered, as in a new chain, if the names in that take more. The next evaluations order anew. */
    public void forgetIfOver(long maxBytes) {
        if (standing.values().stream().mapToLong(SiteOrderTracker::nameBytes).sum() > maxBytes) {
            standing.clear();
        }
        if (askedBytes > maxBytes) {
            asked.clear();
            askedBytes = 0;
        }
    }

    public boolean hasNews() {
        return !touched.isEmpty() || !asks.isEmpty() || !details.isEmpty();
    }

    public Optional<Orders> take(FrameChainId chain, long seen, Now now) {
        List<Steer> steers = touched.values().stream()
                .flatMap(orders -> orders.news(now).stream())
                .toList();
        touched.forEach((rhythm, orders) -> {
            if (orders.isBlank() && standing.remove(rhythm, orders)) {
                viewsWithoutOrders(rhythm.length).add(rhythm.view);
            }
        });
        touched.clear();
        if (steers.isEmpty() && asks.isEmpty() && details.isEmpty()) {
            return Optional.empty();
        }
        var orders = OrderMessageSizeLimit.applyTo(new Orders(chain, seen, steers, asks, List.copyOf(details)));
        details.clear();
        asks.clear();
        asked.values().removeIf(old -> now.since(old.at) > MEMORY_MILLIS);
        return Optional.of(orders);
    }

    private LongOpenHashSet viewsWithoutOrders(long length) {
        return withoutOrders.computeIfAbsent(length, _ -> new LongOpenHashSet());
    }
}
