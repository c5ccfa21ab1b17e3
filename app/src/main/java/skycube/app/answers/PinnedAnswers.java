package skycube.app.answers;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import skycube.app.http.Problem;
import skycube.duckdb.SharedCapacity;
import skycube.outer.ReaderScope;
import skycube.sql.Rows;

/**
 * The answers that cursors point into, and what they cost of the heap. None is dropped early: when memory is short a new
 * pin is refused instead, until the {@link PinnedAnswerWriter} has made room. The last quarter is kept for small answers, so that
 * they never wait for a huge one. Each token has its {@linkplain SharedCapacity share}, against which its pins and their rows count in full, whoever else pages those rows. No method waits for a disk.
 */
final class PinnedAnswers {
    /** The promised 30 s, and time for the page that carries the cursor to reach its reader. */
    static final long HOLD_MILLIS = 35_000;

    private static final long BYTES_PER_PIN = 512;
    /** Less is not worth reading back. */
    private static final long LEAST_MOVED_BYTES = 16 << 10;

    /** Keeps a pin from expiring while a page of it is written, however slow the reader, and then renews it. */
    interface Hold extends AutoCloseable {
        @Override
        void close();
    }

    static final class Pin {
        /** As its cursors name it. */
        final String id;
        /** Its id and its reader's {@link PageCursor#keySuffixOf suffix}. */
        final String key;

        final AnswerHeading heading;
        final PinnedRows rows;
        final PinRecoveryFile recoveryFile;

        private final Share share;
        private long expiresAt;
        private int holds;

        private Pin(String id, ReaderScope reader, AnswerHeading heading, Share share) {
            this.id = id;
            this.key = id + PageCursor.keySuffixOf(reader);
            this.heading = heading;
            this.rows = share.rows;
            this.recoveryFile = new PinRecoveryFile(key, heading, rows);
            this.share = share;
        }
    }

    /** One token's revisions that differ only in coverage, and its queries with equal plans, share their rows, which count once. */
    static final class Share {
        final PinnedRows rows;
        final String owner;

        private final List<Pin> pins = new ArrayList<>();
        private long chargedBytes;

        private Share(PinnedRows rows, String owner) {
            this.owner = owner;
            this.rows = rows;
        }
    }

    private final long budgetBytes;
    private final LongSupplier elapsed;
    /** Earliest expiry first. */
    private final LinkedHashMap<String, Pin> byKey = new LinkedHashMap<>();
    /** By the identity of the rows as they came, which it does not keep alive, and then by owner. */
    private final Map<Rows, Map<String, Share>> shares = new WeakHashMap<>();
    /** Oldest first. */
    private final LinkedHashSet<Share> movable = new LinkedHashSet<>();

    private final List<Runnable> discards = new ArrayList<>();
    /** One reader must not be able to guess the cursor of another. */
    private final SecureRandom ids = new SecureRandom();

    private final SharedCapacity memory;

    /** @param budgetBytes what one token alone may hold */
    PinnedAnswers(long budgetBytes, LongSupplier elapsed) {
        this.budgetBytes = budgetBytes;
        memory = new SharedCapacity(budgetBytes / 3 * 4);
        this.elapsed = elapsed;
    }

    /**
     * Holds the revision from now on, or for longer. Empty if there is no room.
     *
     * @param id null for any
     */
    synchronized Optional<Pin> pin(@Nullable String id, ReaderScope reader, AnswerHeading heading, Rows rows) {
        dropExpired();
        Share share = Objects.requireNonNullElseGet(
                shares.getOrDefault(rows, Map.of()).get(reader.owner()),
                () -> new Share(new PinnedRows(rows), reader.owner()));
        Optional<Pin> known = id != null
                ? Optional.ofNullable(byKey.get(id + PageCursor.keySuffixOf(reader)))
                : share.pins.stream().filter(pin -> pin.heading.equals(heading)).findFirst();
        return known.or(() -> admit(
                        new Pin(id != null ? id : HexFormat.of().toHexDigits(ids.nextLong()), reader, heading, share),
                        rows))
                .map(this::renew);
    }

    /** Finding a pin renews it, so that paging on is never refused. */
    synchronized Optional<Pin> find(String key) {
        dropExpired();
        return Optional.ofNullable(byKey.get(key)).map(this::renew);
    }

    synchronized Hold hold(Pin pin) {
        find(pin.key).filter(pin::equals).orElseThrow(PinnedAnswers::gone).holds++;
        return () -> release(pin);
    }

    static Problem gone() {
        return new Problem(410, "that cursor's revision is gone; begin again without a cursor");
    }

    synchronized long heldBytes() {
        dropExpired();
        return memory.held();
    }

    /** Whether it is time to move rows out, which is long before any pin would be refused. */
    boolean isFilling() {
        return heldBytes() > budgetBytes / 4;
    }

    synchronized Optional<Share> oldestMovable(Set<String> passedOwners) {
        return movable.stream()
                .filter(share -> share.rows.isWritten() || !passedOwners.contains(share.owner))
                .findFirst();
    }

    /** Its rows have moved or expired. */
    synchronized void discharge(Share share) {
        movable.remove(share);
        memory.giveBack(share.owner, share.chargedBytes);
        share.chargedBytes = 0;
    }

    /** What deletes the files of all that has expired since this was last asked. */
    synchronized List<Runnable> takeDiscards() {
        dropExpired();
        List<Runnable> taken = List.copyOf(discards);
        discards.clear();
        return taken;
    }

    private Optional<Pin> admit(Pin pin, Rows rows) {
        Share share = pin.share;
        // An answer beyond any share must still be readable. At half the budget, only one such is held at a time.
        long rowBytes = share.pins.isEmpty() ? Math.min(rows.memoryBytes(), budgetBytes / 2) : 0;
        long bytes = ownBytes(pin.heading) + rowBytes;
        if (!memory.tryTakeAll(share.owner, bytes, bytes > budgetBytes / 1_000 ? budgetBytes : Long.MAX_VALUE)) {
            return Optional.empty();
        }
        if (rowBytes >= LEAST_MOVED_BYTES && rows.listing().isPresent()) {
            movable.add(share);
        }
        shares.computeIfAbsent(rows, _ -> new HashMap<>()).put(share.owner, share);
        share.pins.add(pin);
        share.chargedBytes += rowBytes;
        return Optional.of(pin);
    }

    private synchronized void release(Pin pin) {
        renew(pin).holds--;
    }

    private Pin renew(Pin pin) {
        pin.expiresAt = elapsed.getAsLong() + HOLD_MILLIS;
        byKey.putLast(pin.key, pin);
        return pin;
    }

    private void dropExpired() {
        while (!byKey.isEmpty() && byKey.firstEntry().getValue().expiresAt < elapsed.getAsLong()) {
            Pin pin = byKey.pollFirstEntry().getValue();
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
        memory.giveBack(share.owner, ownBytes(pin.heading));
        discards.add(pin.recoveryFile::discard);
        if (share.pins.isEmpty()) {
            share.rows.original().map(shares::get).ifPresent(byOwner -> byOwner.remove(share.owner));
            discharge(share);
            discards.add(share.rows::discard);
        }
    }

    private static long ownBytes(AnswerHeading heading) {
        return BYTES_PER_PIN + heading.before().length() + heading.after().length();
    }
}
