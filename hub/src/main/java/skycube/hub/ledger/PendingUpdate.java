package skycube.hub.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.NumberedKeySet;
import skycube.cube.ViewShape;
import skycube.wire.BlockTotals;
import skycube.wire.FrameChainId;
import skycube.wire.NumberedCells;
import skycube.wire.Report.Status;
import skycube.wire.Report.Withheld;
import skycube.wire.StatelessValueCodec;

/**
 * An update on its way into a site's totals. Its cells come with the numbers that their chain has given their keys. A key is looked
 * for only the first time that the site sends it for this window, since the {@link SiteTotalsByRow} then remembers its row. The entry on disk is
 *
 * <pre>
 * chain, frame, whether it voids the caps, status if any; for each block its groups and its histograms, as {@link StoredCells}
 * </pre>
 *
 * A large one is written in pieces of that form. Each has the next of the cells, and only the first has the status.
 */
final class PendingUpdate {
    /** A total takes ten bytes at most. */
    private static final int TOTALS_IN_PIECE = 100_000;

    private final WindowUpdate update;
    private final ViewShape shape;
    private final SiteTotals siteTotals;
    private final long cells;
    private final boolean voidsCaps;
    private boolean onlyAdds;
    private final List<PendingUpdateTable> tables = new ArrayList<>(2);

    /** It only reads the window's keys, so many sites' updates can be prepared at once. */
    PendingUpdate(WindowUpdate update, ViewShape shape, SiteTotals siteTotals, WindowGroupFinder groups) {
        this.update = update;
        this.shape = shape;
        this.siteTotals = siteTotals;
        cells = update.cells();
        for (BlockTotals block : update.blocks()) {
            for (NumberedCells table : block.byNumber()) {
                int distribution = tables.size() % (1 + shape.distributions()) - 1;
                tables.add(new PendingUpdateTable(
                        table,
                        distribution < 0 ? siteTotals.groups() : siteTotals.histogram(distribution),
                        distribution >= 0));
            }
        }
        if (tables.size() % (1 + shape.distributions()) != 0) {
            throw new IllegalArgumentException("a block lacks a histogram, so its entry could not be replayed");
        }
        voidsCaps = update.advances() && !isRepeat();
        siteTotals.begin(update.chain(), update.frame(), voidsCaps, update.status());
        onlyAdds = update.status() == null;
        for (PendingUpdateTable table : tables) {
            onlyAdds &= table.findRows(groups);
        }
    }

    static void replay(StoredCells form, ByteReader in, SiteTotals siteTotals, ViewShape shape, NumberedKeySet keys) {
        siteTotals.begin(
                FrameChainId.read(in),
                in.varint(),
                in.flag(),
                in.flag() ? StatelessValueCodec.readStatus(shape, in) : null);
        for (int blocks = in.count(); blocks > 0; blocks--) {
            form.read(
                    in,
                    siteTotals.groups(),
                    (group, stored) -> siteTotals.addGroup((int) Objects.checkIndex(group, keys.size()), in, stored));
            for (int distribution = 0; distribution < shape.distributions(); distribution++) {
                int which = distribution;
                form.read(in, siteTotals.histogram(which), (cell, _) -> siteTotals.addBucket(which, cell, in.varint()));
            }
        }
    }

    String site() {
        return update.site();
    }

    /** Whether it only adds to cells that the site's totals had, so that their state and size stay as they were. */
    boolean onlyAdds() {
        return onlyAdds;
    }

    /** Only one of a window's updates may do this at a time. */
    void addToWindow(WindowGroupFinder groups, MergedTotals merged) {
        for (PendingUpdateTable table : tables) {
            table.addNewGroups(groups);
            if (!table.isHistogram) {
                merged.onPosted(siteTotals.groups(), table.cells, table.places, groups.size());
            }
        }
    }

    /** Comes after {@link #addToWindow}. */
    void addToSite(int groupsInWindow) {
        for (PendingUpdateTable table : tables) {
            table.addNewRows(groupsInWindow);
            if (table.isHistogram) {
                table.tally.addAll(table.cells, table.rows);
            } else {
                siteTotals.addGroups(table.cells, table.rows);
            }
            if (siteTotals.isComplete()) {
                table.tally.forgetKeyNumbers();
            }
        }
    }

    int pieces() {
        return (int) Math.max(1, Math.ceilDiv(cells, cellsInPiece()));
    }

    WindowTotalsFormat.Entry piece(int piece, StoredCells form) {
        var kind = form == StoredCells.PACKED ? WindowTotals.Kind.PACKED_POSTING : WindowTotals.Kind.POSTING;
        Status status = piece == 0 ? update.status() : null;
        ByteWriter out =
                kind.body((status == null ? 24 : 64) + (int) Math.min(cellsInPiece(), cells) * (1 + shape.width()));
        update.chain().write(out);
        out.varint(update.frame()).flag(piece == 0 && voidsCaps).flag(status != null);
        if (status != null) {
            StatelessValueCodec.write(status, out);
        }
        out.varint(tables.size() / (1 + shape.distributions()));
        long first = cellsInPiece() * piece;
        for (PendingUpdateTable table : tables) {
            int size = table.cells.size();
            form.write(table, Math.clamp(first, 0, size), Math.clamp(first + cellsInPiece(), 0, size), out);
            first -= size;
        }
        return new WindowTotalsFormat.Entry(update.site(), out);
    }

    private long cellsInPiece() {
        return TOTALS_IN_PIECE / shape.width();
    }

    /**
     * A report about the very same records voids nothing, wherever in the log it is. Going by the position alone, two
     * hubs with the same frames would differ if only one had heard that nothing was new, or had learned from a copy.
     */
    private boolean isRepeat() {
        if (!(update.status() instanceof Status status)) {
            return false;
        }
        long records = withheldRecords(status.withheld());
        for (PendingUpdateTable table : tables) {
            for (int cell = 0; !table.isHistogram && cell < table.cells.size(); cell++) {
                records += table.cells.columns()[0][cell];
            }
        }
        return records == (status.fresh() ? siteTotals.total(0) : withheldRecords(siteTotals.withheld()));
    }

    private static long withheldRecords(@Nullable Withheld withheld) {
        return withheld == null ? 0 : withheld.totals()[0];
    }
}
