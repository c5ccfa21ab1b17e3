package skycube.hub.answers.stored;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.ResultStore;
import skycube.hub.model.Store;
import skycube.sql.Plan;
import skycube.sql.Rows;

/**
 * Stores what the layer above the hub has computed from final answers. Each result lies beside one of those answers, and expires with
 * it. It is safe for any thread.
 *
 * <pre>
 * block 0   the number of further blocks, and then the first block's bytes. It is written last, so a result is there whole or not at all
 * block n   its bytes
 * </pre>
 */
public final class DerivedResultStore implements ResultStore {
    /** More than this beside one answer is not copied, so the other hub computes it again. */
    private static final int MAX_COPIED_BYTES = 16 << 20;

    private final Store store;
    private final FinalAnswerStore finals;
    private final ReaderFinalStore readers;
    private volatile ObjLongConsumer<Span> listener = (_, _) -> {};

    private volatile LongConsumer archiveListener = _ -> {};

    DerivedResultStore(Store store, FinalAnswerStore finals) {
        this.store = store;
        this.finals = finals;
        readers = new ReaderFinalStore(store, finals, this);
    }

    /** The hub's thread tells the listener the window and the plan's fingerprint of each final answer that it has made or copied. */
    public void onNewFinal(ObjLongConsumer<Span> newListener) {
        listener = newListener;
    }

    /** The hub's thread tells the listener the number of each hour whose finals it has archived. */
    public void onArchivedHour(LongConsumer newListener) {
        archiveListener = newListener;
    }

    void announceArchived(long hour) {
        archiveListener.accept(hour);
    }

    /** The plan's final answer, if the hub has it. It does not name the sites that are written off. */
    public Optional<Answer> finalOf(Plan plan, Span window) {
        return finals.get(plan, window, List.of());
    }

    @Override
    public Optional<List<byte[]>> get(Address address) {
        byte[] first = store.get(keyOf(address, 0));
        if (first == null) {
            return Optional.empty();
        }
        var in = new ByteReader(first);
        long further = in.varint();
        var blocks = new ArrayList<>(List.of(in.bytes()));
        while (blocks.size() <= further && store.get(keyOf(address, blocks.size())) instanceof byte[] block) {
            blocks.add(block);
        }
        return blocks.size() > further ? Optional.of(blocks) : Optional.empty();
    }

    @Override
    public void put(Address address, List<byte[]> blocks) {
        changesOf(address, blocks).forEach(change -> finals.put(address.window(), List.of(change)));
    }

    public ReaderFinalStore readers() {
        return readers;
    }

    boolean has(Address address) {
        return store.get(keyOf(address, 0)) != null;
    }

    static List<Store.Change> changesOf(Address address, List<byte[]> blocks) {
        var changes = new ArrayList<Store.Change>();
        for (int block = 1; block < blocks.size(); block++) {
            changes.add(new Store.Put(keyOf(address, block), blocks.get(block)));
        }
        changes.add(new Store.Put(
                keyOf(address, 0),
                new ByteWriter()
                        .varint(blocks.size() - 1L)
                        .bytes(blocks.getFirst())
                        .toArray()));
        return changes;
    }

    /** The blocks of a final that has no part of its own. The first has what it covers: its sites, and the names of those written off. */
    public static List<byte[]> blocksOfWhole(Answer answer, List<byte[]> rows) {
        ByteWriter heading = new ByteWriter()
                .bytes(FinalStorageFormat.summaryOf(DrainedSiteEntries.addTo(answer.sites(), answer.drained())));
        return Stream.concat(
                        Stream.of(
                                heading.list(answer.writtenOff(), heading::text).toArray()),
                        rows.stream())
                .toList();
    }

    /** The final that has those {@link #blocksOfWhole}. */
    public static Answer wholeOf(
            List<byte[]> blocks,
            Span window,
            String revision,
            List<String> columns,
            Function<List<byte[]>, Rows> rows) {
        var in = new ByteReader(blocks.getFirst());
        List<Answer.Coverage> sites =
                FinalStorageFormat.Heading.read(in.bytes()).sites();
        return finalOf(
                window, revision, sites, in.list(in::text), columns, rows.apply(blocks.subList(1, blocks.size())));
    }

    /** @param entries see {@link DrainedSiteEntries} */
    static Answer finalOf(
            Span window,
            String revision,
            List<Answer.Coverage> entries,
            List<String> writtenOff,
            List<String> columns,
            Rows rows) {
        return new Answer(
                window,
                revision,
                true,
                true,
                DrainedSiteEntries.coveredIn(entries),
                List.of(),
                writtenOff,
                columns,
                rows,
                null,
                List.of(),
                List.of(),
                Map.of(),
                List.of(),
                DrainedSiteEntries.drainedIn(entries));
    }

    /** Keeps all that the address's plan has of its hour until that time. */
    public void hold(Address address, long until) {
        finals.hold(address.plan(), address.window(), until);
    }

    /** All blocks beside that answer, for the other hub: for each, the end of its key and its bytes. It is empty if there are none, or too many. */
    public byte[] export(long plan, Span window) {
        return export(plan, window, MAX_COPIED_BYTES);
    }

    byte[] export(long plan, Span window, int maxBytes) {
        var out = new ByteWriter();
        byte[] prefix = FinalKeys.part(plan, window, FinalKeys.DERIVED);
        store.scan(prefix, (key, block) -> {
            if (out.size() <= maxBytes) {
                out.bytes(Arrays.copyOfRange(key, prefix.length, key.length)).bytes(block);
            }
        });
        return out.size() <= maxBytes ? out.toArray() : new byte[0];
    }

    /** Stores the other hub's {@link #export} in one write. This hub must lack that answer, and so cannot have shown a result of it. */
    public void adopt(long plan, Span window, byte[] exported) {
        finals.put(window, adoptionOf(plan, window, exported));
    }

    static List<Store.Change> adoptionOf(long plan, Span window, byte[] exported) {
        var blocks = new ArrayList<Store.Change>();
        for (var in = new ByteReader(exported); in.remaining() > 0; ) {
            byte[] keyEnd = in.bytes();
            ByteWriter key = FinalKeys.ofPart(plan, window, FinalKeys.DERIVED).raw(keyEnd, 0, keyEnd.length);
            blocks.add(new Store.Put(key.toArray(), in.bytes()));
        }
        return blocks;
    }

    public void announce(long plan, Span window) {
        listener.accept(window, plan);
    }

    private static byte[] keyOf(Address address, int block) {
        return FinalKeys.ofPart(address.plan(), address.window(), FinalKeys.DERIVED)
                .fixed(address.name())
                .fixed(block)
                .toArray();
    }
}
