package skycube.postgres;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Estimates the heap that a statement takes while it is read and filled in, and waits for a child. Its tokens take far more than its text. */
final class StatementMemory {
    /** A character may be a token of its own, of which there are two copies. */
    private static final long BYTES_PER_CHARACTER = 256;

    /** Two bytes may be an element of an array. */
    private static final long BYTES_PER_VALUE_BYTE = 64;

    /** The limits on tokens and on parameters keep a statement below this. */
    private static final long MAX_BYTES = 12 << 20;

    /** The limit on sessions allows each one so much, so an ordinary statement is never refused. */
    private static final long FREE_BYTES = 1 << 20;

    private StatementMemory() {}

    /** What must be counted against the {@link ResultBudget}. */
    static long bytesOf(String sql, List<byte @Nullable []> values) {
        long uses = sql.chars().filter(character -> character == '$').count();
        long longest = values.stream()
                .mapToLong(value -> value == null ? 0 : value.length)
                .max()
                .orElse(0);
        long bytes = BYTES_PER_CHARACTER * sql.length() + BYTES_PER_VALUE_BYTE * uses * longest;
        return Math.clamp(bytes - FREE_BYTES, 0, MAX_BYTES);
    }
}
