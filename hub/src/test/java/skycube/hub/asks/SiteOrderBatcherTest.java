package skycube.hub.asks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skycube.cube.GroupKey;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.ledger.WindowId;
import skycube.wire.FrameChainId;
import skycube.wire.MessageCodec;
import skycube.wire.OrderMessage.Ask;
import skycube.wire.OrderMessage.Orders;

final class SiteOrderBatcherTest {
    @Test
    void anAskForThousandsOfLongNamesCrossesInSeveralRoundsOfBoundedMessages() {
        var random = new SplittableRandom(1);
        var lacking = new ArrayList<GroupKey>();
        for (int i = 0; i < 2_500; i++) {
            var name = new byte[16_000];
            random.nextBytes(name);
            lacking.add(new GroupKey(name));
        }
        var book = new SiteOrderBatcher();

        for (int round = 0; round < 3; round++) {
            var now = new Now(round * (SiteOrderBatcher.MEMORY_MILLIS + 1), 0);
            book.ask(new Ask(1, new Span(0, 5_000), false, List.of(), lacking, List.of()), now);
            Orders orders = book.take(new FrameChainId(1, 0), 0, now).orElseThrow();
            assertThat(MessageCodec.encode(orders).length).isLessThan(OrderMessageSizeLimit.MAX_NAME_BYTES);
            lacking.removeAll(orders.asks().getFirst().groups());
        }

        assertThat(lacking).isEmpty();
    }

    @Test
    void watchedNamesThatTakeTooMuchAreForgottenAndTheNextOrdersBeginAnew() {
        var book = new SiteOrderBatcher();

        List<Boolean> anew = IntStream.range(0, 6)
                .mapToObj(round -> {
                    var watch = new WatchedGroups(List.of(new GroupKey((round + "x".repeat(999)).getBytes(UTF_8))));
                    var windowId = new WindowId(1, new Span(0, 5_000));
                    var now = new Now(round, 0);
                    book.steer(
                            new OpenWindowSteering.Wish(
                                    1, windowId, List.of(), 1, watch, List.of(), true, false, List.of()),
                            now);
                    Orders orders = book.take(new FrameChainId(1, 0), 0, now).orElseThrow();
                    book.forgetIfOver(2_500);
                    return orders.steers().getFirst().anew();
                })
                .toList();

        assertThat(anew).containsExactly(true, false, false, true, false, false);
    }
}
