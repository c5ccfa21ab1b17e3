package skycube.lab.traffic;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import skycube.cube.Batch;
import skycube.cube.ByteWriter;
import skycube.cube.Name;

/** Gathers requests into the columns of {@link Schema#CDN}. */
final class BatchBuilder {
    private final long[] times;
    private final TextColumn domains;
    private final TextColumn paths;
    private final long[] statuses;
    private final long[] bytes;
    private final long[] latencies;
    private int size;

    BatchBuilder(int capacity) {
        times = new long[capacity];
        domains = new TextColumn(capacity);
        paths = new TextColumn(capacity);
        statuses = new long[capacity];
        bytes = new long[capacity];
        latencies = new long[capacity];
    }

    void add(long timeMillis, Request request) {
        times[size] = timeMillis;
        domains.set(size, request.domain());
        paths.set(size, request.path());
        statuses[size] = request.status();
        bytes[size] = request.bytes();
        latencies[size++] = request.latencyMicros();
    }

    Batch build() {
        return new Batch(
                size,
                times,
                List.of(
                        domains.build(),
                        paths.build(),
                        new Batch.Integers(statuses),
                        new Batch.Integers(bytes),
                        new Batch.Integers(latencies)));
    }

    private static final class TextColumn {
        private final Map<Name, Integer> entries = new HashMap<>();
        private final ByteWriter bytes = new ByteWriter();
        private final IntArrayList offsets = IntArrayList.of(0);
        private final int[] codes;

        TextColumn(int capacity) {
            codes = new int[capacity];
        }

        void set(int record, byte[] text) {
            codes[record] = entries.computeIfAbsent(new Name(text), _ -> {
                offsets.add(bytes.raw(text, 0, text.length).size());
                return offsets.size() - 2;
            });
        }

        Batch.Texts build() {
            return new Batch.Texts(entries.size(), bytes.toArray(), offsets.toIntArray(), codes);
        }
    }
}
