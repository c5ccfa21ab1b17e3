package skycube.hub.asks;

import java.util.List;
import java.util.function.ToLongFunction;
import skycube.cube.GroupKey;
import skycube.wire.KeyBloomFilter;
import skycube.wire.OrderMessage.Ask;
import skycube.wire.OrderMessage.Detail;
import skycube.wire.OrderMessage.Orders;
import skycube.wire.OrderMessage.Steer;

/**
 * Keeps one message of orders within the link's limit, by leaving out the groups that do not fit. Producers choose how long
 * a group's name is, and 4,000 paths of 16 KB take 64 MB. Orders may be lost anyway, so what is left out is ordered again.
 */
final class OrderMessageSizeLimit {
    static final int MAX_NAME_BYTES = 16 << 20;

    /** For a name's length, and the numbers of a range. */
    private static final int OVERHEAD_BYTES = 24;

    private long bytes;

    private OrderMessageSizeLimit() {}

    /** Asks have the first claim to the room, since they make answers final. */
    static Orders applyTo(Orders orders) {
        var limit = new OrderMessageSizeLimit();
        List<Ask> asks = orders.asks().stream().map(limit::cut).toList();
        List<Steer> steers = orders.steers().stream().map(limit::cut).toList();
        return new Orders(
                orders.chain(),
                orders.seen(),
                steers,
                asks,
                limit.fitting(orders.details(), OrderMessageSizeLimit::bytesOf));
    }

    private Ask cut(Ask ask) {
        return new Ask(
                ask.view(),
                ask.window(),
                ask.restart(),
                ask.sieves(),
                fitting(ask.groups(), OrderMessageSizeLimit::bytesOf),
                fitting(ask.ranges(), range -> bytesOf(range.group())),
                fitting(ask.filters(), KeyBloomFilter::memoryBytes),
                fitting(ask.ranks(), order -> order.bytes().length + OVERHEAD_BYTES));
    }

    private Steer cut(Steer steer) {
        return new Steer(
                steer.view(),
                steer.length(),
                steer.sieves(),
                steer.anew(),
                fitting(steer.watch(), OrderMessageSizeLimit::bytesOf),
                steer.watchByTag(),
                steer.unwatch(),
                steer.awaited());
    }

    private static long bytesOf(GroupKey name) {
        return name.bytes().length + OVERHEAD_BYTES;
    }

    private static long bytesOf(Detail detail) {
        return detail.bands().entrySet().stream()
                .mapToLong(group -> bytesOf(group.getKey()) + group.getValue().size())
                .sum();
    }

    private <T> List<T> fitting(List<T> items, ToLongFunction<T> bytesOf) {
        for (int count = 0; count < items.size(); count++) {
            bytes += bytesOf.applyAsLong(items.get(count));
            if (bytes > MAX_NAME_BYTES) {
                return items.subList(0, count);
            }
        }
        return items;
    }
}
