package skycube.app.answers;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import skycube.app.http.Problem;
import skycube.hub.Answer;
import skycube.sql.Rows;

/**
 * The answers that cursors point into, and what they cost of the heap. None is dropped early: when memory is short a new
 * pin is refused instead, until the {@link Mover} has made room. The last quarter is kept for small answers, so that
 * they never wait for a huge one. No method waits for a disk.
 */
final class Pins {
    /** The promised 30 s, and time for the page that carries the cursor to reach its reader. */
    static final long HOLD_MILLIS = 35_000;

    private static final long BYTES_PER_SITE = 64;
    private static final long BYTES_PER_ROLLUP_VALUE = 64;
    private static final long BYTES_PER_PIN = 512;
    /** Less is not worth two files. */
    private static final long LEAST_MOVED_BYTES = 16 << 10;

    /** Keeps a pin from expiring while a page of it is written, however slow the reader, and then renews it. */
    interface Hold extends AutoCloseable {
        @Override
        void close();
    }

    static final class Pin {
        final long id;
        final @Nullable String query;
        final Answer answer;

        private final Share share;
        private long expiresAt;
        private int holds;

        private Pin(long id, @Nullable String query, Answer answer, Share share) {
            this.id = id;
            this.query = query;
            this.answer = answer;
            this.share = share;
        }
    }

    /** Revisions that differ only in coverage, and queries with equal plans, share their rows, which count once. */
    static final class Share {
        final PinnedRows rows;

        private final List<Pin> pins = new ArrayList<>();
        private long chargedBytes;

        private Share(PinnedRows rows) {
            this.rows = rows;
        }
    }

    private final long budgetBytes;
    private final LongSupplier elapsed;
    /** Earliest expiry first. */
    private final LinkedHashMap<Long, Pin> byId = new LinkedHashMap<>();
    /** By the identity of the rows as they came, which it does not keep alive. */
    private final Map<Rows, Share> shares = new WeakHashMap<>();
    /** Oldest first. */
    private final LinkedHashSet<Share> movable = new LinkedHashSet<>();

    private final List<PinnedRows> expired = new ArrayList<>();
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
        Share share = Objects.requireNonNullElseGet(
                shares.get(answer.rows()), () -> new Share(new PinnedRows(answer.rows())));
        Answer pinned = answer.withRows(share.rows);
        return share.pins.stream()
                .filter(known -> Objects.equals(known.query, query) && known.answer.equals(pinned))
                .findFirst()
                .or(() -> admit(new Pin(nextId++, query, pinned, share), answer.rows()))
                .map(this::renew);
    }

    /** Finding a pin renews it, so that paging on is never refused. */
    synchronized Pin find(long id) {
        dropExpired();
        Pin pin = byId.get(id);
        if (pin == null) {
            throw new Problem(410, "that cursor's revision is gone; begin again without a cursor");
        }
        return renew(pin);
    }

    synchronized Hold hold(Pin pin) {
        find(pin.id).holds++;
        return () -> release(pin);
    }

    synchronized long heldBytes() {
        dropExpired();
        return heldBytes;
    }

    /** Whether it is time to move rows out, which is long before any pin would be refused. */
    boolean isFilling() {
        return heldBytes() > budgetBytes / 4;
    }

    synchronized Optional<Share> oldestMovable() {
        return movable.stream().findFirst();
    }

    /** Its rows have moved or expired. */
    synchronized void discharge(Share share) {
        movable.remove(share);
        heldBytes -= share.chargedBytes;
        share.chargedBytes = 0;
    }

    /** The rows that have lost their last pin since this was last asked. */
    synchronized List<PinnedRows> takeExpired() {
        dropExpired();
        List<PinnedRows> taken = List.copyOf(expired);
        expired.clear();
        return taken;
    }

    private Optional<Pin> admit(Pin pin, Rows rows) {
        Share share = pin.share;
        // An answer beyond any share must still be readable. At half the budget, only one such is held at a time.
        long rowBytes = share.pins.isEmpty() ? Math.min(rows.memoryBytes(), budgetBytes / 2) : 0;
        long bytes = ownBytes(pin.answer) + rowBytes;
        if (heldBytes + bytes > (bytes > budgetBytes / 1_000 ? budgetBytes / 4 * 3 : budgetBytes)) {
            return Optional.empty();
        }
        if (rowBytes >= LEAST_MOVED_BYTES && rows.listing().isPresent()) {
            movable.add(share);
        }
        shares.put(rows, share);
        share.pins.add(pin);
        share.chargedBytes += rowBytes;
        heldBytes += bytes;
        return Optional.of(pin);
    }

    private synchronized void release(Pin pin) {
        renew(pin).holds--;
    }

    private Pin renew(Pin pin) {
        pin.expiresAt = elapsed.getAsLong() + HOLD_MILLIS;
        byId.putLast(pin.id, pin);
        return pin;
    }

    private void dropExpired() {
        while (!byId.isEmpty() && byId.firstEntry().getValue().expiresAt < elapsed.getAsLong()) {
            Pin pin = byId.pollFirstEntry().getValue();
            if (pin.holds > 0) {
                renew(pin);
            } else {
                drop(pin);
            }
        }
    }

    private void drop(Pin pin) {
        Share share = pin.share;
        share.pins.remove(pin);
        heldBytes -= ownBytes(pin.answer);
        if (share.pins.isEmpty()) {
            share.rows.original().ifPresent(shares::remove);
            discharge(share);
            expired.add(share.rows);
        }
    }

    private static long ownBytes(Answer answer) {
        return BYTES_PER_PIN
                + BYTES_PER_SITE * answer.sites().size()
                + BYTES_PER_ROLLUP_VALUE
                        * answer.rollups().size()
                        * answer.rollupColumns().size();
    }
}
