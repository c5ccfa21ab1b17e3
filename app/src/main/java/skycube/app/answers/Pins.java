package skycube.app.answers;

import static java.util.Objects.requireNonNull;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import skycube.hub.Answer;
import skycube.sql.Rows;

/**
 * The answers that cursors point into. None is dropped early: when memory is short a new pin is refused instead, and
 * the last quarter is kept for small answers, so that one huge query cannot keep the others from being paged.
 */
final class Pins {
    /** The promised 30 s, and time for the page that carries the cursor to be written. */
    static final long HOLD_MILLIS = 35_000;

    private static final long BYTES_PER_SITE = 64;
    private static final long BYTES_PER_PIN = 256;

    record Pin(long id, @Nullable String query, Answer answer) {}

    private final long budgetBytes;
    private final LongSupplier elapsed;
    private final Map<Long, Pin> byId = new HashMap<>();
    /** By pin, earliest first. */
    private final LinkedHashMap<Long, Long> expiries = new LinkedHashMap<>();
    /** Revisions that differ only in coverage, and queries with equal plans, share their rows, which count once. */
    private final Map<Rows, List<Pin>> byRows = new IdentityHashMap<>();
    /** Random at first, so that a cursor from before a restart finds nothing. */
    private long nextId = new SecureRandom().nextLong();

    private long heldBytes;

    Pins(long budgetBytes, LongSupplier elapsed) {
        this.budgetBytes = budgetBytes;
        this.elapsed = elapsed;
    }

    /** Holds the answer from now on, or for longer. Empty if there is no room. */
    synchronized Optional<Pin> pin(@Nullable String query, Answer answer) {
        dropExpired();
        Optional<Pin> pin = byRows.getOrDefault(answer.rows(), List.of()).stream()
                .filter(known -> known.answer() == answer && Objects.equals(known.query(), query))
                .findFirst()
                .or(() -> admit(query, answer));
        pin.ifPresent(held -> expiries.putLast(held.id(), elapsed.getAsLong() + HOLD_MILLIS));
        return pin;
    }

    /** Finding a pin renews it, so that paging on is never refused. */
    synchronized Optional<Pin> find(long id) {
        dropExpired();
        return Optional.ofNullable(byId.get(id)).flatMap(pin -> pin(pin.query(), pin.answer()));
    }

    synchronized long heldBytes() {
        dropExpired();
        return heldBytes;
    }

    private Optional<Pin> admit(@Nullable String query, Answer answer) {
        long bytes = ownBytes(answer) + (byRows.containsKey(answer.rows()) ? 0 : charge(answer));
        long shareBytes = bytes > budgetBytes / 1_000 ? budgetBytes / 4 * 3 : budgetBytes;
        if (heldBytes + bytes > shareBytes) {
            return Optional.empty();
        }
        var pin = new Pin(nextId++, query, answer);
        byId.put(pin.id(), pin);
        byRows.computeIfAbsent(answer.rows(), _ -> new ArrayList<>()).add(pin);
        heldBytes += bytes;
        return Optional.of(pin);
    }

    private void dropExpired() {
        while (!expiries.isEmpty() && expiries.firstEntry().getValue() < elapsed.getAsLong()) {
            Pin pin = requireNonNull(byId.remove(expiries.pollFirstEntry().getKey()));
            List<Pin> sharers = requireNonNull(byRows.get(pin.answer().rows()));
            sharers.removeIf(each -> each == pin);
            heldBytes -= ownBytes(pin.answer());
            if (sharers.isEmpty()) {
                byRows.remove(pin.answer().rows());
                heldBytes -= charge(pin.answer());
            }
        }
    }

    /** An answer beyond any share must still be readable. At half the budget, only one such is held at a time. */
    private long charge(Answer answer) {
        return Math.min(answer.rows().memoryBytes(), budgetBytes / 2);
    }

    private static long ownBytes(Answer answer) {
        return BYTES_PER_PIN + BYTES_PER_SITE * answer.sites().size();
    }
}
