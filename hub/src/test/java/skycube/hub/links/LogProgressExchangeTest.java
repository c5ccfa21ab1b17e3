package skycube.hub.links;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skycube.wire.Fleet;
import skycube.wire.LogHistory;
import skycube.wire.MessageCodec;
import skycube.wire.PeerMessage.LogHeard;
import skycube.wire.PeerMessage.LogsHeard;

final class LogProgressExchangeTest {
    @Test
    void theLongestHistoriesOfAFullFleetCrossInBoundedMessages() {
        LogHistory history = LogHistory.EMPTY;
        for (long epoch = 1; epoch <= LogHistory.MAX_EPOCHS; epoch++) {
            long time = 1_800_000_000_000L + 60_000 * epoch;
            history = history.with(new LogHistory.Epoch(epoch, 1_000_000 * epoch, time, time, false));
        }
        LogHistory longest = history;
        List<LogHeard> logs = IntStream.range(0, Fleet.MAX_SITES)
                .mapToObj(site -> new LogHeard("s" + site, longest, 1, 0))
                .toList();

        List<LogsHeard> messages = LogProgressExchange.inMessages(logs);

        assertThat(messages).allMatch(message -> MessageCodec.encode(message).length < 3 << 20);
        assertThat(messages.stream().flatMap(message -> message.logs().stream()).toList())
                .isEqualTo(logs);
        assertThat(messages).filteredOn(LogsHeard::isLast).containsExactly(messages.getLast());
        assertThat(LogProgressExchange.inMessages(List.of())).containsExactly(new LogsHeard(List.of(), true));
    }
}
