package skycube.hub.asks;

import java.util.List;
import java.util.function.Function;
import skycube.cube.Name;
import skycube.cube.Range;
import skycube.wire.OrderMessage.Ask;
import skycube.wire.OrderMessage.Orders;
import skycube.wire.OrderMessage.Steer;

/**
 * Keeps one message of orders within the link's limit, by leaving out the groups that do not fit. Producers choose how long
 * a group's name is, and 4,000 paths of 16 KB take 64 MB. Orders may be lost anyway, so what is left out is ordered again.
 */
final class OrderLimit {
    static final int MAX_NAME_BYTES = 16 << 20;

    /** For a name's length, and the numbers of a range. */
    private static final int OVERHEAD_BYTES = 24;

    private long bytes;

    private OrderLimit() {}

    /** Asks have the first claim to the room, since they make answers final. */
    static Orders applyTo(Orders orders) {
        var limit = new OrderLimit();
        List<Ask> asks = orders.asks().stream().map(limit::cut).toList();
        List<Steer> steers = orders.steers().stream().map(limit::cut).toList();
        return new Orders(orders.chain(), orders.seen(), steers, asks);
    }

    private Ask cut(Ask ask) {
        return new Ask(
                ask.view(),
                ask.window(),
                ask.restart(),
                ask.sieves(),
                fitting(ask.groups(), name -> name),
                fitting(ask.ranges(), Range::group));
    }

    private Steer cut(Steer steer) {
        return new Steer(
                steer.view(),
                steer.length(),
                steer.sieves(),
                steer.anew(),
                fitting(steer.watch(), name -> name),
                steer.unwatch(),
                steer.awaited());
    }

    private <T> List<T> fitting(List<T> items, Function<T, Name> nameOf) {
        for (int count = 0; count < items.size(); count++) {
            bytes += nameOf.apply(items.get(count)).bytes().length + OVERHEAD_BYTES;
            if (bytes > MAX_NAME_BYTES) {
                return items.subList(0, count);
            }
        }
        return items;
    }
}
