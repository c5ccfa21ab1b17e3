package skycube.hub.answers.stored;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Digest;
import skycube.cube.Span;
import skycube.hub.model.ResultStore.Address;
import skycube.hub.model.Store;

/**
 * Keeps the finals of queries over answers, each under its query's own fingerprint, and passes them between the hubs a page at a time. A final
 * is one write, and is never written over. It is safe for any thread.
 *
 * <pre>
 * page     nextStart, and then for each final: start, {@link DerivedResultStore#export}
 * </pre>
 */
public final class ReaderFinalStore {
    /** In a request for a part of a final, it asks for the page that begins at that window. */
    public static final int PAGE_PART = Integer.MAX_VALUE - 2;

    /** The next start of a page after which there are no more finals. */
    public static final long NO_MORE = Long.MAX_VALUE;

    /** A page ends with the final that takes it over this size. */
    private static final int PAGE_BYTES = 256 << 10;

    /** They take some milliseconds of a turn together. */
    private static final int SEEKS_IN_A_PAGE = 512;

    private final Store store;
    private final FinalAnswerStore finals;
    private final DerivedResultStore results;

    ReaderFinalStore(Store store, FinalAnswerStore finals, DerivedResultStore results) {
        this.store = store;
        this.finals = finals;
        this.results = results;
    }

    public static Address addressOf(long fingerprint, Span window) {
        return new Address(fingerprint, window, Digest.of(fingerprint + " " + window.start() + " " + window.end()));
    }

    public boolean has(long fingerprint, Span window) {
        return results.has(addressOf(fingerprint, window));
    }

    /** @param blocks those of {@link DerivedResultStore#blocksOfWhole} */
    public void put(long fingerprint, Span window, List<byte[]> blocks) {
        putOnce(fingerprint, window, DerivedResultStore.changesOf(addressOf(fingerprint, window), blocks));
    }

    /** The finals of that window's length, from that one on. */
    public byte[] exportPage(long fingerprint, Span first) {
        var page = new ByteWriter();
        long start = first.start();
        for (int seeks = 0; seeks < SEEKS_IN_A_PAGE && start != NO_MORE && page.size() < PAGE_BYTES; seeks++) {
            var window = new Span(start, start + first.length());
            if (has(fingerprint, window)) {
                page.signed(start).bytes(results.export(fingerprint, window, Integer.MAX_VALUE));
            }
            start = nextCandidateAfter(fingerprint, window);
        }
        return new ByteWriter()
                .signed(start)
                .raw(page.toArray(), 0, page.size())
                .toArray();
    }

    /** Stores the wanted finals of the other hub's page, and returns the start at which its next page begins. */
    public long adoptPage(long fingerprint, Span first, byte[] page, Predicate<Span> isWanted) {
        var in = new ByteReader(page);
        long next = in.signed();
        while (in.remaining() > 0) {
            long start = in.signed();
            var window = new Span(start, start + first.length());
            byte[] exported = in.bytes();
            if (isWanted.test(window) && exported.length > 0) {
                putOnce(fingerprint, window, DerivedResultStore.adoptionOf(fingerprint, window, exported));
            }
        }
        return next;
    }

    /** No window of that length between that one and the start returned has a final. */
    private long nextCandidateAfter(long fingerprint, Span window) {
        long hour = FinalKeys.hourOf(window);
        long nextHoursStart = (hour + 1) * FinalAnswerStore.HOUR_MILLIS - window.length();
        byte[] key = store.firstKeyFrom(
                FinalKeys.ofWindows(hour, fingerprint),
                FinalKeys.ofPlan(hour, fingerprint)
                        .fixed(Math.max(0, window.start() + 1))
                        .toArray());
        if (Optional.ofNullable(key).flatMap(FinalKeys::windowIn).orElse(null) instanceof FinalKeys.WindowKey next) {
            return Math.min(next.window().start(), nextHoursStart);
        }
        return finals.expiry()
                .firstHourFrom(hour + 1)
                .map(later -> later * FinalAnswerStore.HOUR_MILLIS - window.length())
                .orElse(NO_MORE);
    }

    private void putOnce(long fingerprint, Span window, List<Store.Change> changes) {
        synchronized (finals.expiry()) {
            if (!has(fingerprint, window)) {
                finals.put(window, changes);
            }
        }
    }
}
