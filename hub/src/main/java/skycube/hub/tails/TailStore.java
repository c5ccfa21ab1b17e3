package skycube.hub.tails;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import skycube.cube.BinarySearch;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.hub.history.CountedLogPrefix;
import skycube.hub.ledger.WindowId;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.wire.StatelessValueCodec;
import skycube.wire.TailMessage.TailPiece;
import skycube.wire.TailMessage.TailSeal;
import skycube.wire.pages.SortedPage;

/**
 * Keeps the tails on disk. It never syncs: a crash can lose only a tail's last pages, and those are fetched again.
 *
 * <p>A tail counts only if it is made from the log that the ledger follows. So each page must name an epoch of that log, and a
 * tail from before the site's newest loss of data is void.
 *
 * <pre>
 * 'u', serial   site, view, window, pages, loss epoch, seal, bytes, the last page's end, whether it is whole
 * </pre>
 */
public final class TailStore {
    private static final StoreTable HEADS = StoreTable.TAIL_HEADS;

    /** @param end where the next page must begin */
    public record Tail(StoredPageRun run, long lossEpoch, long sealedAt, long bytes, byte[] end, boolean isWhole) {}

    private final Store store;
    private final Function<String, CountedLogPrefix> logs;
    private final Map<TailId, Tail> tails = new LinkedHashMap<>();
    private final Map<String, Long> bytesBySite = new HashMap<>();
    private long nextSerial;

    /** The runs that are no tails have negative serials, which all begin with one byte. */
    private long nextScratchSerial = Long.MIN_VALUE;

    private boolean hasLeftovers = true;

    /** @param logs by site, the log that the ledger follows */
    public TailStore(Store store, Function<String, CountedLogPrefix> logs) {
        this.store = store;
        this.logs = logs;
        store.scan(HEADS.prefix(), this::readHead);
    }

    public Optional<Tail> find(TailId id) {
        return Optional.ofNullable(tails.get(id))
                .filter(tail -> tail.lossEpoch == logs.apply(id.site()).lossEpoch());
    }

    public boolean isWhole(TailId id) {
        return find(id).filter(Tail::isWhole).isPresent();
    }

    /**
     * Adds the tail's next page, and returns whether it was taken.
     *
     * @param from the page has every group from this key to its end
     */
    public boolean append(TailId id, byte[] from, TailPiece piece) {
        CountedLogPrefix log = logs.apply(id.site());
        long sealedAt = piece.seal().position();
        if (sealedAt > log.position() || !log.history().covers(piece.seal().epoch(), sealedAt)) {
            return false;
        }
        Tail tail = find(id).filter(known -> known.sealedAt == sealedAt).orElseGet(() -> begin(id, log, sealedAt));
        SortedPage page = piece.page();
        if (tail.isWhole || !Arrays.equals(from, tail.end) || !(page.reaches(tail.end) || piece.isLast())) {
            return false;
        }
        var changes = new ArrayList<Store.Change>();
        StoredPageRun run =
                tail.run.with(page.reaches(tail.end) ? page : new SortedPage(tail.end, new byte[0]), changes::add);
        put(id, new Tail(run, tail.lossEpoch, sealedAt, tail.bytes + page.size(), page.end(), piece.isLast()));
        changes.add(headOf(id));
        store.write(changes);
        return true;
    }

    public void drop(TailId id) {
        if (tails.remove(id) instanceof Tail tail) {
            bytesBySite.merge(id.site(), -tail.bytes, Long::sum);
            store.write(List.of(new Store.Delete(headKeyOf(tail)), tail.run.deletion()));
        }
    }

    /** An empty run for a sort. The caller deletes it, or else the hub's next start does. */
    public StoredPageRun newScratchRun() {
        deleteLeftovers();
        return new StoredPageRun(store, nextScratchSerial++, 0);
    }

    /** The first page that reaches that key, or else the last of a whole tail. */
    Optional<TailPiece> pieceFrom(TailId id, byte[] key) {
        return find(id).filter(tail -> tail.isWhole || Arrays.compareUnsigned(tail.end, key) > 0)
                .map(tail -> {
                    int last = tail.run.pages() - 1;
                    int number = BinarySearch.firstIndex(last, page -> tail.run.reaches(page, key));
                    var seal = new TailSeal(
                            logs.apply(id.site()).history().newest().id(), tail.sealedAt);
                    return new TailPiece(seal, tail.run.page(number), tail.isWhole && number == last);
                });
    }

    List<TailId> ids() {
        return List.copyOf(tails.keySet());
    }

    long bytesOf(String site) {
        return bytesBySite.getOrDefault(site, 0L);
    }

    /** Deletes the runs of sorts that a crash has cut short. A store without tails may also have those of an earlier release. */
    void deleteLeftovers() {
        if (hasLeftovers) {
            hasLeftovers = false;
            ByteWriter all = StoredPageRun.TABLE.key();
            store.write(List.of(new Store.Delete((tails.isEmpty() ? all : all.oneByte(Byte.MIN_VALUE)).toArray())));
        }
    }

    private Tail begin(TailId id, CountedLogPrefix log, long sealedAt) {
        deleteLeftovers();
        drop(id);
        return new Tail(new StoredPageRun(store, nextSerial++, 0), log.lossEpoch(), sealedAt, 0, new byte[0], false);
    }

    private void put(TailId id, Tail tail) {
        long before = tails.put(id, tail) instanceof Tail old ? old.bytes : 0;
        bytesBySite.merge(id.site(), tail.bytes - before, Long::sum);
    }

    private Store.Put headOf(TailId id) {
        Tail tail = requireNonNull(tails.get(id));
        var out = new ByteWriter().text(id.site()).fixed(id.window().view());
        StatelessValueCodec.write(id.window().window(), out);
        out.varint(tail.run.pages()).fixed(tail.lossEpoch).varint(tail.sealedAt).varint(tail.bytes);
        return new Store.Put(
                headKeyOf(tail), out.bytes(tail.end).flag(tail.isWhole).toArray());
    }

    private void readHead(byte[] key, byte[] value) {
        long serial = ByteBuffer.wrap(key).getLong(1);
        var in = new ByteReader(value);
        var id = new TailId(in.text(), new WindowId(in.fixed(), StatelessValueCodec.readSpan(in)));
        var run = new StoredPageRun(store, serial, in.below(Integer.MAX_VALUE));
        put(id, new Tail(run, in.fixed(), in.varint(), in.varint(), in.bytes(), in.flag()));
        nextSerial = serial + 1;
    }

    private static byte[] headKeyOf(Tail tail) {
        return HEADS.key().fixed(tail.run.serial()).toArray();
    }
}
