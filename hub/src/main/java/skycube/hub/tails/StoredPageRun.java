package skycube.hub.tails;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.function.Consumer;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.wire.pages.SortedPage;

/**
 * The pages that a run had in the store at one moment. No two runs of a process have the same serial, so a reader never
 * meets another run's pages.
 *
 * <pre>
 * 't', serial, 0, number   the page's end, and its bytes
 * 't', serial, 1, number   the page's entry in the index
 * </pre>
 */
public record StoredPageRun(Store store, long serial, int pages) implements PageRun {
    static final StoreTable TABLE = StoreTable.TAIL_RUNS;

    private static final int PAGES = 0;
    private static final int INDEX = 1;

    @Override
    public List<byte[]> index() {
        var index = new ArrayList<byte[]>();
        store.scan(prefix().oneByte(INDEX).toArray(), (_, end) -> index.add(end));
        if (index.size() < pages) {
            throw new NoSuchElementException("the run has been deleted");
        }
        return index.subList(0, pages);
    }

    @Override
    public SortedPage page(int number) {
        var in = new ByteReader(
                Optional.ofNullable(store.get(keyOf(PAGES, number))).orElseThrow());
        return new SortedPage(in.bytes(), in.raw(in.remaining()));
    }

    /** Returns the run with one more page, which can be read once those changes are written. */
    public StoredPageRun with(SortedPage page, Consumer<Store.Change> changes) {
        var value =
                new ByteWriter(page.size() + Long.BYTES).bytes(page.end()).raw(page.bytes(), 0, page.bytes().length);
        changes.accept(new Store.Put(keyOf(PAGES, pages), value.toArray()));
        changes.accept(new Store.Put(keyOf(INDEX, pages), PageRun.indexed(page)));
        return new StoredPageRun(store, serial, pages + 1);
    }

    /** See {@link SortedPage#reaches}. It reads the page itself only if its end is too long for the index. */
    boolean reaches(int number, byte[] key) {
        byte[] end = requireNonNull(store.get(keyOf(INDEX, number)));
        return end.length < INDEXED_KEY_BYTES
                ? Arrays.compareUnsigned(end, key) > 0
                : page(number).reaches(key);
    }

    public Store.Delete deletion() {
        return new Store.Delete(prefix().toArray());
    }

    private byte[] keyOf(int kind, int number) {
        return prefix().oneByte(kind).fixed(number).toArray();
    }

    private ByteWriter prefix() {
        return TABLE.key().fixed(serial);
    }
}
