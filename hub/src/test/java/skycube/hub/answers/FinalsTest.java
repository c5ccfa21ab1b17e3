package skycube.hub.answers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import skycube.cube.Span;
import skycube.hub.Store;

final class FinalsTest {
    private static final long PLAN = 7;
    private static final Span WINDOW = new Span(0, 60_000);

    @Test
    void aCopiedAnswerOutlastsACrash() {
        var finals = new Finals(new CrashedStore());

        finals.putPart(PLAN, WINDOW, 1, new byte[] {42});
        finals.putCopiedHeading(PLAN, WINDOW, new byte[] {1});

        assertThat(finals.has(PLAN, WINDOW)).isTrue();
        assertThat(finals.part(PLAN, WINDOW, 1)).containsExactly(42);
    }

    /** Reads find only what a crash would leave. */
    private static final class CrashedStore implements Store {
        private final SortedMap<byte[], byte[]> synced = new TreeMap<>(Arrays::compareUnsigned);
        private final List<Change> written = new ArrayList<>();

        @Override
        public byte[] get(byte[] key) {
            return synced.get(key);
        }

        @Override
        public void scan(byte[] prefix, BiConsumer<byte[], byte[]> visitor) {
            throw new AssertionError("final answers are read by key");
        }

        @Override
        public void write(List<Change> changes) {
            written.addAll(changes);
        }

        @Override
        public void sync() {
            written.stream().map(Put.class::cast).forEach(put -> synced.put(put.key(), put.value()));
        }
    }
}
