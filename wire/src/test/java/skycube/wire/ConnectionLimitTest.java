package skycube.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectionLimitTest {
    private final List<String> dropped = new ArrayList<>();
    private final ConnectionLimit<String> limit = new ConnectionLimit<>(6, dropped::add);

    @Test
    void amongEqualsTheOldestIsDroppedAndOneThatLeftMakesRoom() {
        for (String name : List.of("a", "b", "c", "d")) {
            limit.add(name, name, 2);
        }
        limit.remove("c");
        limit.raiseCost("c", 100);
        limit.add("e", "e", 2);
        limit.add("f", "f", 2);

        assertThat(dropped).containsExactly("a", "b");
    }

    @Test
    void aFloodFromOneSourceDisplacesOnlyItself() {
        limit.add("patient", "elsewhere", 1);
        for (int i = 0; i < 100; i++) {
            limit.add("flood " + i, "attacker", 1);
        }

        assertThat(dropped).hasSize(95).doesNotContain("patient").startsWith("flood 0");
    }

    @Test
    void aConnectionThatGrowsGoesBeforeAnOlderSmallOne() {
        limit.add("small", "proxy", 1);
        limit.add("large", "proxy", 1);
        limit.raiseCost("large", 5);
        assertThat(dropped).isEmpty();

        limit.raiseCost("large", 6);
        assertThat(dropped).containsExactly("large");
    }
}
