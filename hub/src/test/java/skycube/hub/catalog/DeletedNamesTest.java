package skycube.hub.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skycube.testing.Slow;
import skycube.wire.QueryDefinition;

class DeletedNamesTest {
    private final DeletedNames names = new DeletedNames();

    @Test
    void itKnowsEachOfAHundredThousandNamesAndHardlyAnyOther() {
        remember(100_000);

        assertThat(named("q", 100_000)).allMatch(names.matcher());
        assertThat(named("unused", 100_000)).filteredOn(names.matcher()).hasSizeLessThan(10);
    }

    @Test
    @Slow
    void beyondItsBoundItGrowsNoMoreAndTakesEveryNameForUsed() {
        long bytes = remember(2 * DeletedNames.MAX_NAMES);

        assertThat(bytes).isLessThan(1_200_000);
        assertThat(names.matcher().test("unused")).isTrue();
    }

    /** Returns the bytes of the entries that this takes. */
    private long remember(int count) {
        List<String> deleted = named("q", count);
        long bytes = 0;
        for (int first = 0; first < count; first += 1_000) {
            for (QueryDefinition entry : names.entriesFor(deleted.subList(first, first + 1_000), first, 1)) {
                names.onAdded(entry);
                bytes += entry.bytes();
            }
        }
        return bytes;
    }

    private static List<String> named(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(number -> prefix + number).toList();
    }
}
