package skycube.hub.ledger;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Keys;
import skycube.cube.Partial;
import skycube.cube.Shape;
import skycube.hub.Crew;
import skycube.hub.Store;
import skycube.wire.Chain;
import skycube.wire.Plain;
import skycube.wire.Report.Status;
import skycube.wire.Report.Withheld;

/**
 * All sites' sheets for one window of one view, over one set of keys, so that merging them is arithmetic on arrays.
 *
 * <p>On disk a board is a run of entries, one or more to a value, and in memory it is what replaying them gives: an update is applied by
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

    /** Too few to be worth handing to other threads. */
    private static final long FEW_CELLS = 20_000;

    /** Of a site's records. It sends larger groups even to a full board, and there are at most 20,000 of those. */
    private static final double SMALL_SHARE = 0.00005;

    private final BoardId id;
    private final Shape shape;
    private final Keys keys = new Keys();
    private final Map<String, Sheet> sheets = new TreeMap<>();

    /** These three are kept as the sheets change: thousands of boards are asked for them again and again. */
    private int pressed;

    private int withholding;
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
        return pressed > 0;
    }

    boolean withholds() {
        return withholding > 0;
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
            for (var in = new ByteReader(entry); in.remaining() > 0; ) {
                replay(in);
            }
            entries++;
            entryBytes += entry.length;
        });
    }

    /**
     * Applies the updates, and returns what must be written for them to last.
     *
     * @param overflows whether what sites have left of a sealed window is to go into tails
     */
    List<Store.Change> apply(List<Update> updates, boolean overflows, Crew crew) {
        var changes = new ArrayList<Store.Change>();
        var runs = new ArrayList<Store.Change>();
        for (List<Update> wave : inWaves(updates)) {
            var recorded = new ArrayList<Update>();
            for (Update update : wave) {
                Sheet sheet = sheets.get(update.site());
                if (update.status() instanceof Status status && status.fresh()) {
                    recorded.add(update);
                } else if (sheet == null || !sheet.follows(update.chain())) {
                    // Without the window's beginning in this chain, its increments would mean nothing.
                    continue;
                } else if (sheet.tail().exists() || (overflows && beginsTail(sheet, update))) {
                    changes.add(extend(sheet.tail(), update, runs));
                } else {
                    recorded.add(update);
                }
            }
            if (!recorded.isEmpty()) {
                changes.add(record(recorded, crew));
            }
        }
        boolean isLong = entryBytes > 2 * memoryBytes() + 100_000L * sheets.size();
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

    /** Each site's first update, then each one's second, and so on. */
    private static List<List<Update>> inWaves(List<Update> updates) {
        var waves = new ArrayList<List<Update>>();
        var counts = new HashMap<String, Integer>();
        for (Update update : updates) {
            int wave = counts.merge(update.site(), 1, Integer::sum) - 1;
            if (wave == waves.size()) {
                waves.add(new ArrayList<>());
            }
            waves.get(wave).add(update);
        }
        return waves;
    }

    /** Large groups and replies go on the sheet for as long as they can. A small group that is new here ends that. */
    private boolean beginsTail(Sheet sheet, Update update) {
        double small = Math.max(1, SMALL_SHARE * sheet.total(0));
        return sheet.isComplete()
                && sheet.caps() != null
                && update.blocks().stream()
                        .map(Partial::groups)
                        .anyMatch(groups -> IntStream.range(0, groups.size())
                                .anyMatch(row -> groups.get(row, 0) > 0
                                        && groups.get(row, 0) <= small
                                        && keys.find(groups.keys().get(row)) == Keys.ABSENT));
    }

    private Store.Put extend(Tail tail, Update update, List<Store.Change> runs) {
        runs.addAll(Run.write(Run.key(id, update.site(), tail.endRun()), shape, update.blocks()));
        var body = new ByteWriter().oneByte(2);
        tail.longer(update.status() instanceof Status status && status.withheld() == null)
                .write(body);
        replayBody(update.site(), new ByteReader(body.toArray()));
        return entry(update.site(), keys.size(), body.toArray());
    }

    /** Sheets share only the keys, so all but adding new ones is done side by side. */
    private Store.Put record(List<Update> wave, Crew crew) {
        Crew hands = wave.stream().mapToLong(Update::cells).sum() > FEW_CELLS ? crew : Crew.NONE;
        List<Posting> postings = hands.map(wave, update -> new Posting(update, shape, keys));
        int firstNewKey = keys.size();
        postings.forEach(posting -> posting.addNewGroups(keys));
        List<Sheet> posted = wave.stream().map(update -> takeOut(update.site())).toList();
        List<byte[]> bodies = hands.map(postings, this::post);
        posted.forEach(sheet -> count(sheet, 1));
        var out = new ByteWriter();
        for (int i = 0; i < wave.size(); i++) {
            writeEntry(wave.get(i).site(), i == 0 ? firstNewKey : keys.size(), bodies.get(i), out);
        }
        return put(out);
    }

    private byte[] post(Posting posting) {
        Update update = posting.update();
        Sheet sheet = requireNonNull(sheets.get(update.site()));
        var body = new ByteWriter().oneByte(0);
        update.chain().write(body);
        body.varint(update.frame()).flag(voidsCaps(update, sheet)).flag(update.status() != null);
        if (update.status() != null) {
            Plain.write(update.status(), body);
        }
        posting.writeBlocks(body);
        byte[] bytes = body.toArray();
        replayOn(sheet, new ByteReader(bytes));
        return bytes;
    }

    /**
     * A report about the very same records voids nothing, wherever in the log it is. Going by the position alone, two
     * hubs with the same frames would differ if only one had heard that nothing was new, or had learned from a copy.
     */
    private static boolean voidsCaps(Update update, Sheet sheet) {
        boolean isRepeat = update.status() instanceof Status status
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
        return put(writeEntry(site, firstNewKey, body, new ByteWriter()));
    }

    private ByteWriter writeEntry(String site, int firstNewKey, byte[] body, ByteWriter out) {
        out.text(site).varint(keys.size() - firstNewKey);
        for (int row = firstNewKey; row < keys.size(); row++) {
            out.bytes(keys.get(row));
        }
        return out.raw(body, 0, body.length);
    }

    private Store.Put put(ByteWriter out) {
        entryBytes += out.size();
        return new Store.Put(id.key(TABLE).fixed(entries++).toArray(), out.toArray());
    }

    private void replay(ByteReader in) {
        String site = in.text();
        for (int left = in.count(); left > 0; left--) {
            keys.add(in.bytes());
        }
        replayBody(site, in);
    }

    private void replayBody(String site, ByteReader in) {
        Sheet sheet = takeOut(site);
        replayOn(sheet, in);
        count(sheet, 1);
    }

    private void replayOn(Sheet sheet, ByteReader in) {
        switch (in.oneByte()) {
            case 1 -> sheet.read(in);
            case 2 -> sheet.readTail(in);
            case 3 -> replayLesson(sheet, in);
            default -> replayUpdate(sheet, in);
        }
    }

    /** A sheet leaves the board's accounts while it changes, and is then counted in again. */
    private Sheet takeOut(String site) {
        if (sheets.get(site) instanceof Sheet old) {
            count(old, -1);
        }
        return sheets.computeIfAbsent(site, _ -> new Sheet(shape, id.window()));
    }

    private void count(Sheet sheet, int times) {
        boolean isPressed = sheet.withheld() instanceof Withheld withheld
                && withheld.pressed()
                && !sheet.tail().isWhole();
        pressed += isPressed ? times : 0;
        withholding += sheet.caps() != null ? times : 0;
        sheetBytes += times * sheet.memoryBytes();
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
