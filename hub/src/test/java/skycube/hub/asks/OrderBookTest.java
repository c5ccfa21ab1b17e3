package skycube.hub.asks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skycube.cube.Name;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.ledger.WindowId;
import skycube.wire.Chain;
import skycube.wire.Messages;
import skycube.wire.OrderMessage.Ask;
import skycube.wire.OrderMessage.Orders;

final class OrderBookTest {
    @Test
    void anAskForThousandsOfLongNamesCrossesInSeveralRoundsOfBoundedMessages() {
        var random = new SplittableRandom(1);
        var lacking = new ArrayList<Name>();
        for (int i = 0; i < 2_500; i++) {
            var name = new byte[16_000];
            random.nextBytes(name);
            lacking.add(new Name(name));
        }
        var book = new OrderBook();

        for (int round = 0; round < 3; round++) {
            var now = new Now(round * (OrderBook.MEMORY_MILLIS + 1), 0);
            book.ask(new Ask(1, new Span(0, 5_000), false, List.of(), lacking, List.of()), now);
            Orders orders = book.take(new Chain(1, 0), 0, now).orElseThrow();
            assertThat(Messages.encode(orders).length).isLessThan(OrderLimit.MAX_NAME_BYTES);
            lacking.removeAll(orders.asks().getFirst().groups());
        }

        assertThat(lacking).isEmpty();
    }

    @Test
    void watchedNamesThatTakeTooMuchAreForgottenAndTheNextOrdersBeginAnew() {
        var book = new OrderBook();

        List<Boolean> anew = IntStream.range(0, 6)
                .mapToObj(round -> {
                    var watch = new Watch(List.of(new Name((round + "x".repeat(999)).getBytes(UTF_8))));
                    var windowId = new WindowId(1, new Span(0, 5_000));
                    var now = new Now(round, 0);
                    book.steer(
                            new Steering.Wish(1, windowId, List.of(), 1, watch, List.of(), true, false, List.of()),
                            now);
                    Orders orders = book.take(new Chain(1, 0), 0, now).orElseThrow();
                    book.forgetIfOver(2_500);
                    return orders.steers().getFirst().anew();
                })
                .toList();

        assertThat(anew).containsExactly(true, false, false, true, false, false);
    }
}
