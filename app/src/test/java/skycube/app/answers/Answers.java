package skycube.app.answers;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.sql.Row;
import skycube.sql.Rows;

/** Made-up answers, whose row {@code i} is {@code {"n": i}}. */
public final class Answers {
    private Answers() {}

    public static class Counting implements Rows {
        public final AtomicInteger pagesTaken = new AtomicInteger();
        private final int count;

        public Counting(int count) {
            this.count = count;
        }

        @Override
        public int count() {
            return count;
        }

        @Override
        public long memoryBytes() {
            return 16L * count;
        }

        @Override
        public List<Row> page(int offset, int limit) {
            pagesTaken.incrementAndGet();
            return LongStream.range(offset, Math.min(count, offset + limit))
                    .mapToObj(n -> new Row(List.of(new Row.Exact(n)), false))
                    .toList();
        }
    }

    /** The source for a cursor that must not need one. */
    static Answer unasked() {
        throw new AssertionError("the answer was looked up again");
    }

    public static Answer of(int rows) {
        return of(0, "r", false, new Counting(rows));
    }

    public static Answer of(long start, String revision, boolean isFinal, Rows rows) {
        return new Answer(
                new Span(start, start + 5_000),
                revision,
                isFinal,
                true,
                List.of(),
                List.of(),
                List.of(),
                List.of("n"),
                rows,
                null,
                List.of(),
                List.of());
    }

    public static Rows listing(Row... rows) {
        return new Rows() {
            @Override
            public int count() {
                return rows.length;
            }

            @Override
            public long memoryBytes() {
                return 16L * rows.length;
            }

            @Override
            public List<Row> page(int offset, int limit) {
                return Stream.of(rows).skip(offset).limit(limit).toList();
            }
        };
    }
}
