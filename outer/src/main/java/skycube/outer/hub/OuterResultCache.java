package skycube.outer.hub;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.ResultStore;
import skycube.outer.OuterRows;
import skycube.outer.OuterSqlRunner;
import skycube.sql.Rows;

/**
 * Keeps the rows that outer SQL has given: the newest of each window in memory, and final ones on the disk too. So a final answer
 * is computed once, and does not change with DuckDB's version. Equal queries share their rows. It is safe for any thread.
 */
final class OuterResultCache {
    private static final int ENTRY_BYTES = 512;

    /** @param reader the fingerprint of the filter that the parts' rows have passed, if any */
    private record Window(long query, Span span, OptionalLong reader) {}

    /** @param inputs for each part, what decides its rows */
    private record Result(List<Object> inputs, OuterRows rows, Answer answer) {}

    private final ResultStore finals;
    private final Cache<Window, Result> recent;

    OuterResultCache(ResultStore finals, long memoryBytes) {
        this.finals = finals;
        recent = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(memoryBytes)
                .weigher((Window _, Result result) -> (int)
                        Math.min(Integer.MAX_VALUE, ENTRY_BYTES + result.rows().memoryBytes()))
                .build();
    }

    Optional<OuterRows> get(CompiledQuery query, List<Answer> parts) {
        return Optional.ofNullable(recent.getIfPresent(windowOf(query, parts)))
                .filter(result -> result.inputs().equals(inputsOf(parts)))
                .map(Result::rows)
                .or(() -> addressOf(query, parts)
                        .flatMap(finals::get)
                        .map(blocks -> remember(query, parts, OuterRows.ofBlocks(blocks, query.cut()))));
    }

    /** The answer that was last made for those parts' window, from whatever parts, if it is still in memory. */
    Optional<Answer> newest(CompiledQuery query, List<Answer> parts) {
        return Optional.ofNullable(recent.getIfPresent(windowOf(query, parts))).map(Result::answer);
    }

    OuterRows put(CompiledQuery query, List<Answer> parts, OuterRows rows) {
        addressOf(query, parts).ifPresent(address -> finals.put(address, rows.blocks()));
        return remember(query, parts, rows);
    }

    private OuterRows remember(CompiledQuery query, List<Answer> parts, OuterRows rows) {
        Answer answer = new OuterSqlRunner(query.cut(), query.plans())
                .answer(parts.getFirst().window(), parts, rows);
        recent.put(windowOf(query, parts), new Result(inputsOf(parts), rows, answer));
        return rows;
    }

    private static Window windowOf(CompiledQuery query, List<Answer> parts) {
        return new Window(
                query.fingerprint(),
                parts.getFirst().window(),
                parts.getFirst().rows() instanceof FilteredRows own ? own.fingerprint() : OptionalLong.empty());
    }

    /** It is empty unless all parts are final, and for a derived query, whose finals are stored whole. A hub that discards its finals may make them again over other sites, so it names their positions. */
    private static Optional<ResultStore.Address> addressOf(CompiledQuery query, List<Answer> parts) {
        return query.derived().isEmpty() && parts.stream().allMatch(Answer::isFinal)
                ? Optional.of(new ResultStore.Address(
                        query.plans().getFirst().fingerprint(),
                        parts.getFirst().window(),
                        query.fingerprint()
                                + parts.stream()
                                        .mapToLong(OuterResultCache::positionsOf)
                                        .sum()))
                : Optional.empty();
    }

    /** A final answer's rows follow from what it covers. An open one's are known by their identity, and are not kept alive by it. */
    private static List<Object> inputsOf(List<Answer> parts) {
        return parts.stream()
                .<Object>map(part -> part.rows() instanceof SourceTables sources
                        ? sources.fingerprint()
                        : part.isFinal()
                                ? positionsOf(part)
                                : List.of(part.sites(), part.missing(), new SameRows(part.rows())))
                .toList();
    }

    private static long positionsOf(Answer part) {
        return part.sites().stream().mapToLong(Answer.Coverage::through).sum();
    }

    private static final class SameRows extends WeakReference<Rows> {
        SameRows(Rows rows) {
            super(rows instanceof FilteredRows own ? own.source() : rows);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof SameRows same && get() != null && get() == same.get();
        }

        @Override
        public int hashCode() {
            return 0;
        }
    }
}
