package skycube.hub.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Cells;
import skycube.cube.Key;
import skycube.cube.Keys;
import skycube.cube.Partial;
import skycube.cube.Shape;
import skycube.hub.Store;
import skycube.wire.Chain;
import skycube.wire.Plain;
import skycube.wire.Report.Status;
import skycube.wire.Report.Withheld;

/**
 * All sites' sheets for one window of one view, over one set of keys, so that merging them is arithmetic on arrays.
 *
 * <p>On disk a board is a run of entries, and in memory it is what replaying them gives: an update is applied by
 * writing its entry and reading that back, so the two cannot differ.
 *
 * <pre>
 * entry   site, the keys that are new, then one of
 * update  0, chain, frame, advances, status if any; for each block its groups (row, totals) and buckets (cell, count)
 * sheet   1, the whole sheet; a run of these replaces the entries so far, once they have grown long
 * tail    2, the sheet's {@link Tail}, which has grown by a run
 * lesson  3, the row here of each of the other hub's groups, and its whole sheet
 *
 * copy    records, shape, the keys of the sheet's groups, the whole sheet; this is for the other hub
 * </pre>
 */
public final class Board {
    static final char TABLE = 'b';

    private final BoardId id;
    private final Shape shape;
    private final Keys keys = new Keys();
    private final Map<String, Sheet> sheets = new TreeMap<>();

    /** Like {@link #sheetBytes}, kept as the sheets change: thousands of boards are asked for it again and again. */
    private final Set<String> pressed = new HashSet<>();

    private long sheetBytes;
    private long entries;
    private long entryBytes;

    Board(BoardId id, Shape shape) {
        this.id = id;
        this.shape = shape;
    }

    BoardId id() {
        return id;
    }

    public Shape shape() {
        return shape;
    }

    public Keys keys() {
        return keys;
    }

    public @Nullable Sheet sheet(String site) {
        return sheets.get(site);
    }

    boolean isPressed() {
        return !pressed.isEmpty();
    }

    boolean withholds() {
        return sheets.values().stream().anyMatch(sheet -> sheet.caps() != null);
    }

    /**
     * Once a board is large, it is a flood's, and each record that is withheld may be a group of its own. When dozens of
     * sites are pressed at once, that is only the beginning, and what is let in meanwhile weighs on every revision.
     */
    boolean outgrows(long mostKeys) {
        if (keys.size() <= mostKeys / 16) {
            return false;
        }
        List<Withheld> held = sheets.values().stream()
                .map(Sheet::withheld)
                .filter(Objects::nonNull)
                .toList();
        double records =
                held.stream().mapToDouble(withheld -> withheld.totals()[0]).sum();
        long pressed = held.stream().filter(Withheld::pressed).count();
        return keys.size() + records * Math.max(1, pressed / 8.0) > mostKeys;
    }

    long memoryBytes() {
        return keys.memoryBytes() + sheetBytes;
    }

    void load(Store store) {
        store.scan(id.key(TABLE).toArray(), (_, entry) -> {
            replay(new ByteReader(entry));
            entries++;
            entryBytes += entry.length;
        });
    }

    /**
     * Applies the updates, and returns what must be written for them to last.
     *
     * @param overflows whether what sites have left of a sealed window is to go into tails
     */
    List<Store.Change> apply(List<Update> updates, boolean overflows) {
        var changes = new ArrayList<Store.Change>();
        var runs = new ArrayList<Store.Change>();
        for (Update update : updates) {
            Sheet sheet = sheets.get(update.site());
            Status status = update.status();
            if (status != null && status.fresh()) {
                changes.add(record(update));
            } else if (sheet != null && sheet.follows(update.chain())) {
                // Without the window's beginning in this chain, its increments would mean nothing.
                boolean isTail = sheet.tail().exists() || (overflows && sheet.isComplete() && sheet.caps() != null);
                changes.add(isTail ? extend(sheet.tail(), update, runs) : record(update));
            }
        }
        long wholeBytes = keys.memoryBytes() / 2
                + 8 * sheets.values().stream().mapToLong(Sheet::cells).sum();
        boolean isLong = entryBytes > 3 * wholeBytes + 100_000L * sheets.size();
        return Stream.concat((isLong ? rewrite() : changes).stream(), runs.stream())
                .toList();
    }

    /** Empty if there is no such sheet, or if it would take more than about that many bytes. */
    Optional<byte[]> copyOf(String site, long mostBytes) {
        Sheet sheet = sheets.get(site);
        if (sheet == null
                || sheet.groups().size() * keys.keyBytes() / Math.max(1, keys.size()) + sheet.memoryBytes() / 2
                        > mostBytes) {
            return Optional.empty();
        }
        var out = new ByteWriter().varint(sheet.total(0));
        Plain.write(shape, out);
        out.varint(sheet.groups().size());
        for (int row = 0; row < sheet.groups().size(); row++) {
            out.bytes(keys.get((int) sheet.groups().number(row)));
        }
        sheet.write(out);
        return Optional.of(out.toArray());
    }

    /** Returns what must be written for it to last, or nothing if the copy is about records that have yet to come here. */
    Optional<Store.Change> learnFrom(String site, byte[] copy) {
        Sheet sheet = sheets.get(site);
        var in = new ByteReader(copy);
        if (sheet == null
                || in.varint() > sheet.total(0)
                || !Plain.readShape(in).equals(shape)) {
            return Optional.empty();
        }
        int knownKeys = keys.size();
        int groups = in.count();
        var body = new ByteWriter().oneByte(3).varint(groups);
        for (int row = 0; row < groups; row++) {
            body.varint(keys.add(in.bytes()));
        }
        byte[] bytes =
                body.raw(copy, copy.length - in.remaining(), in.remaining()).toArray();
        replayBody(site, new ByteReader(bytes));
        return Optional.of(entry(site, knownKeys, bytes));
    }

    private Store.Put extend(Tail tail, Update update, List<Store.Change> runs) {
        runs.addAll(Run.write(Run.key(id, update.site(), tail.endRun()), shape, update.blocks()));
        var body = new ByteWriter().oneByte(2);
        tail.longer(update.status() instanceof Status status && status.withheld() == null)
                .write(body);
        replayBody(update.site(), new ByteReader(body.toArray()));
        return entry(update.site(), keys.size(), body.toArray());
    }

    private Store.Put record(Update update) {
        int knownKeys = keys.size();
        var body = new ByteWriter().oneByte(0);
        update.chain().write(body);
        body.varint(update.frame()).flag(voidsCaps(update)).flag(update.status() != null);
        if (update.status() != null) {
            Plain.write(update.status(), body);
        }
        body.list(update.blocks(), block -> write(block, body));
        byte[] bytes = body.toArray();
        replayBody(update.site(), new ByteReader(bytes));
        return entry(update.site(), knownKeys, bytes);
    }

    /**
     * A report about the very same records voids nothing, wherever in the log it is. Going by the position alone, two
     * hubs with the same frames would differ if only one had heard that nothing was new, or had learned from a copy.
     */
    private boolean voidsCaps(Update update) {
        Sheet sheet = sheets.get(update.site());
        boolean isRepeat = sheet != null
                && update.status() instanceof Status status
                && recordsIn(update.blocks(), status)
                        == (status.fresh() ? sheet.total(0) : withheldRecords(sheet.withheld()));
        return update.advances() && !isRepeat;
    }

    private static long withheldRecords(@Nullable Withheld withheld) {
        return withheld == null ? 0 : withheld.totals()[0];
    }

    private static long recordsIn(List<Partial> blocks, Status status) {
        long records = withheldRecords(status.withheld());
        for (Partial block : blocks) {
            for (int row = 0; row < block.groups().size(); row++) {
                records += block.groups().get(row, 0);
            }
        }
        return records;
    }

    private List<Store.Change> rewrite() {
        var changes = new ArrayList<Store.Change>(
                List.of(new Store.Delete(id.key(TABLE).toArray())));
        entries = 0;
        entryBytes = 0;
        sheets.forEach((site, sheet) -> {
            var body = new ByteWriter().oneByte(1);
            sheet.write(body);
            changes.add(entry(site, entries == 0 ? 0 : keys.size(), body.toArray()));
        });
        return changes;
    }

    private Store.Put entry(String site, int firstNewKey, byte[] body) {
        var out = new ByteWriter().text(site).varint(keys.size() - firstNewKey);
        for (int row = firstNewKey; row < keys.size(); row++) {
            out.bytes(keys.get(row));
        }
        entryBytes += out.raw(body, 0, body.length).size();
        return new Store.Put(id.key(TABLE).fixed(entries++).toArray(), out.toArray());
    }

    private void write(Partial block, ByteWriter out) {
        Cells groups = block.groups();
        out.varint(groups.size());
        for (int row = 0; row < groups.size(); row++) {
            out.varint(keys.add(groups.keys(), row));
            for (int measure = 0; measure < groups.width(); measure++) {
                out.varint(groups.get(row, measure));
            }
        }
        for (Cells histogram : block.histograms()) {
            out.varint(histogram.size());
            for (int row = 0; row < histogram.size(); row++) {
                byte[] key = histogram.keys().get(row);
                int end = Key.skip(shape.keys(), key);
                out.varint(Sheet.cellOf(keys.add(key, 0, end), (int) Key.integerAt(key, end)))
                        .varint(histogram.get(row, 0));
            }
        }
    }

    private void replay(ByteReader in) {
        String site = in.text();
        for (int left = in.count(); left > 0; left--) {
            keys.add(in.bytes());
        }
        replayBody(site, in);
    }

    private void replayBody(String site, ByteReader in) {
        sheetBytes -= sheets.get(site) instanceof Sheet old ? old.memoryBytes() : 0;
        Sheet sheet = sheets.computeIfAbsent(site, _ -> new Sheet(shape, id.window()));
        switch (in.oneByte()) {
            case 1 -> sheet.read(in);
            case 2 -> sheet.readTail(in);
            case 3 -> replayLesson(sheet, in);
            default -> replayUpdate(sheet, in);
        }
        sheetBytes += sheet.memoryBytes();
        if (sheet.withheld() instanceof Withheld withheld
                && withheld.pressed()
                && !sheet.tail().isWhole()) {
            pressed.add(site);
        } else {
            pressed.remove(site);
        }
    }

    private void replayLesson(Sheet sheet, ByteReader in) {
        int[] groupOfRow = new int[in.count()];
        Arrays.setAll(groupOfRow, _ -> in.below(keys.size()));
        var other = new Sheet(shape, id.window());
        other.read(in);
        sheet.learnFrom(other, groupOfRow);
    }

    private void replayUpdate(Sheet sheet, ByteReader in) {
        sheet.begin(Chain.read(in), in.varint(), in.flag(), in.flag() ? Plain.readStatus(shape, in) : null);
        for (int blocks = in.count(); blocks > 0; blocks--) {
            for (int left = in.count(); left > 0; left--) {
                sheet.addGroup(in.below(keys.size()), in);
            }
            for (int distribution = 0; distribution < shape.distributions(); distribution++) {
                for (int left = in.count(); left > 0; left--) {
                    sheet.addBucket(distribution, in.varint(), in.varint());
                }
            }
        }
    }
}
