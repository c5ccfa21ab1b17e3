package skycube.hub.answers.stored;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.cube.Span;
import skycube.hub.MemoryStore;
import skycube.hub.model.ResultStore;

class DerivedResultStoreTest {
    @Test
    void aResultOutlastsARestartAndExpiresWithItsHour() {
        var store = new MemoryStore();
        var address = new ResultStore.Address(7, new Span(0, 60_000), 1);
        new FinalAnswerStore(store).derived().put(address, List.of(new byte[] {1}, new byte[] {2, 3}));
        var finals = new FinalAnswerStore(store);

        assertThat(finals.derived().get(address).orElseThrow()).containsExactly(new byte[] {1}, new byte[] {2, 3});
        assertThat(finals.derived().get(new ResultStore.Address(7, address.window(), 2)))
                .isEmpty();

        finals.expire(3 * FinalAnswerStore.HOUR_MILLIS, FinalAnswerStore.HOUR_MILLIS, (_, _) -> 0);
        assertThat(store.size()).isZero();
    }
}
