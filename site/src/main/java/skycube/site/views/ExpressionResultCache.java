package skycube.site.views;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.NumberedKeySet;
import skycube.cube.ScalarExpression;
import skycube.cube.aggregate.ComputedColumnProjection;

/**
 * Has each expression worked out once for each distinct value, as far as memory allows. An expression has one evaluation under way
 * at most, and pauses once it has proved too costly, so that it cannot keep the evaluator from the others. It is safe for any thread.
 */
final class ExpressionResultCache implements ComputedColumnProjection.Values {
    private static final int ROWS_AT_ONCE = 16_384;
    private static final long PAUSE_MILLIS = 60_000;
    private static final int ENTRY_BYTES = 48;

    /** A hub takes a longer text in a key for the site's fault. */
    private static final int MAX_VALUE_BYTES = 1 << 16;

    private record Pause(long until, TooCostlyException cause) {}

    /** The values of one expression, by the row of their arguments. */
    private static final class Known {
        final ReentrantLock turn = new ReentrantLock(true);
        NumberedKeySet arguments = new NumberedKeySet();
        List<byte[]> values = new ArrayList<>();
    }

    private final Map<ScalarExpression, Known> known = new ConcurrentHashMap<>();
    private final Map<ScalarExpression, Pause> pauses = new ConcurrentHashMap<>();
    private final AtomicLong bytes = new AtomicLong();
    private final ScalarExpression.Evaluator evaluator;
    private final long maxBytes;
    private final LongSupplier elapsedMillis;

    /** @param maxBytes beyond this, it forgets all values */
    ExpressionResultCache(ScalarExpression.Evaluator evaluator, long maxBytes, LongSupplier elapsedMillis) {
        this.evaluator = evaluator;
        this.maxBytes = maxBytes;
        this.elapsedMillis = elapsedMillis;
    }

    /** @throws TooCostlyException if the expression is, or has lately been, too slow or too large */
    @Override
    public List<byte[]> of(ScalarExpression scalar, List<byte[]> arguments) {
        var values = new ArrayList<byte[]>(arguments.size());
        while (values.size() < arguments.size()) {
            List<byte[]> some =
                    arguments.subList(values.size(), Math.min(arguments.size(), values.size() + ROWS_AT_ONCE));
            Known of = known.computeIfAbsent(scalar, _ -> new Known());
            of.turn.lock();
            try {
                int[] rows = some.stream().mapToInt(of.arguments::add).toArray();
                complete(scalar, of);
                Arrays.stream(rows).forEach(row -> values.add(of.values.get(row)));
            } catch (RuntimeException e) {
                of.arguments = new NumberedKeySet();
                of.values = new ArrayList<>();
                throw e;
            } finally {
                of.turn.unlock();
            }
        }
        return values;
    }

    /** Works out the value of each argument that has none yet. */
    private void complete(ScalarExpression scalar, Known of) {
        List<byte[]> fresh = IntStream.range(of.values.size(), of.arguments.size())
                .mapToObj(of.arguments::get)
                .toList();
        List<byte[]> values = fresh.isEmpty() ? List.of() : evaluate(scalar, fresh);
        of.values.addAll(values);
        long added = IntStream.range(0, fresh.size())
                .mapToLong(row -> ENTRY_BYTES + fresh.get(row).length + values.get(row).length)
                .sum();
        if (bytes.addAndGet(added) > maxBytes) {
            // One that is being worked out stays, so that its expression does not get a second turn.
            known.values().removeIf(other -> other == of || !other.turn.isLocked());
            bytes.set(0);
        }
    }

    private List<byte[]> evaluate(ScalarExpression scalar, List<byte[]> arguments) {
        pauses.values().removeIf(pause -> pause.until <= elapsedMillis.getAsLong());
        if (pauses.get(scalar) instanceof Pause pause) {
            throw pause.cause;
        }
        try {
            List<List<@Nullable Object>> rows =
                    arguments.stream().map(scalar::argumentsIn).toList();
            return evaluator.evaluate(scalar, ScalarExpression.Use.TEXT, rows, () -> false).stream()
                    .map(ExpressionResultCache::keyOf)
                    .toList();
        } catch (TooCostlyException e) {
            pauses.put(scalar, new Pause(elapsedMillis.getAsLong() + PAUSE_MILLIS, e));
            throw e;
        }
    }

    private static byte[] keyOf(byte[] text) {
        byte[] key = new GroupKeyBuilder().text(text, 0, text.length).toArray();
        if (key.length > MAX_VALUE_BYTES) {
            throw TooCostlyException.ofExpression("a value takes more than " + MAX_VALUE_BYTES + " bytes");
        }
        return key;
    }
}
