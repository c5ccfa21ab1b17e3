package skycube.hub.asks;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.cube.GroupKey;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.ledger.WindowId;
import skycube.wire.SendThreshold;

final class SteeringChangeFilterTest {
    private final SteeringChangeFilter gate = new SteeringChangeFilter();
    private long newestChainAt = Now.LONG_AGO;
    private int withholding = 3;

    @Test
    void aWindowThatWithholdsNothingPassesOnce() {
        withholding = 0;

        assertThat(List.of(passes(0, 100), passes(5, 100, "a"), passes(50, 100)))
                .containsExactly(true, false, false);
    }

    @Test
    void anotherPassesWithANewNameOrThresholdAndToRenewItsWatch() {
        assertThat(passes(0, 100, "a", "b")).isTrue();
        assertThat(passes(1, 110, "b")).isFalse();
        assertThat(passes(2, 100, "c")).isTrue();
        assertThat(passes(3, 50, "c")).isTrue();
        assertThat(passes(16, 50, "c")).isFalse();
        assertThat(passes(17, 50, "c")).isTrue();
    }

    @Test
    void aSiteThatBeginsAChainOrBeginsToWithholdGetsTheSameWishAgain() {
        assertThat(passes(0, 100)).isTrue();

        newestChainAt = 500;
        assertThat(List.of(passes(1, 100), passes(2, 100))).containsExactly(true, false);

        withholding++;
        assertThat(List.of(passes(3, 100), passes(4, 100))).containsExactly(true, false);
    }

    private boolean passes(int second, long floor, String... names) {
        var watch = new WatchedGroups(Stream.of(names)
                .map(name -> new GroupKey(new GroupKeyBuilder().text(name).toArray()))
                .toList());
        var id = new WindowId(1, new Span(0, 60_000));
        var wish = new OpenWindowSteering.Wish(
                1,
                id,
                List.of(new SendThreshold(0, floor, 0)),
                1_000,
                watch,
                List.of(),
                withholding > 0,
                false,
                List.of());
        return gate.passes(List.of(wish), withholding, newestChainAt, new Now(1_000L * second, 0));
    }
}
