package skycube.outer.hub;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import skycube.outer.ScanLimit;

@Timeout(60)
class ScanMemoryTest {
    private final ScanMemory memory = new ScanMemory(3_000);

    @Test
    void anOwnerThatHoldsItsShareLeavesRoomForAnotherAndAllOfTheRulesMemory() {
        assertThat(memory.take(reader("shop", false), 3_000)).isTrue();
        assertThat(memory.take(reader("shop", false), 1)).isFalse();

        assertThat(memory.take(reader("operator", false), 700)).isTrue();
        assertThat(memory.take(reader("operator", true), 3_000)).isTrue();
    }

    @Test
    void aQuestionWhoseTimeIsUpOrWhoseClientHasLeftWaitsForNoArchive() throws Exception {
        var done = new ArrayList<String>();

        memory.archive(reader("shop", false), () -> {
            memory.archive(new ScanLimit("ada", false, () -> true, () -> false), () -> done.add("ada"));
            memory.archive(new ScanLimit("bob", false, () -> false, () -> true), () -> done.add("bob"));
            done.add("shop");
        });

        assertThat(done).containsExactly("shop");
    }

    private static ScanLimit reader(String owner, boolean isForRule) {
        return ScanLimit.untimed(owner, isForRule, () -> false);
    }
}
