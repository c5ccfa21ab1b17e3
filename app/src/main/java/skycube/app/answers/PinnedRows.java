package skycube.app.answers;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import skycube.sql.ListedGroups;
import skycube.sql.Plan;
import skycube.sql.Row;
import skycube.sql.Rows;

/** Rows that are the same whether they are still in memory or have moved to the folder. Any thread may read. */
final class PinnedRows implements Rows {
    private final int count;
    private final boolean canBeWritten;
    private final Optional<Plan> plan;
    private final Optional<Plan> storedUnder;
    /** The hub keeps a window's newest revision anyway, and while it does, the files need not be read. */
    private final WeakReference<Rows> original;

    private volatile @Nullable Rows kept;
    private volatile @Nullable PinnedRowsOnDisk files;

    PinnedRows(Rows rows) {
        count = rows.count();
        canBeWritten = rows.listing().isPresent()
                || (rows.plan().isEmpty() && rows.fingerprint().isPresent());
        plan = rows.plan();
        storedUnder = rows.storedUnder();
        original = new WeakReference<>(rows);
        kept = rows;
    }

    @Override
    public int count() {
        return count;
    }

    @Override
    public long memoryBytes() {
        return kept instanceof Rows rows ? rows.memoryBytes() : 0;
    }

    @Override
    public List<Row> page(int offset, int limit) {
        Rows rows = original.get();
        return rows != null ? rows.page(offset, limit) : requireNonNull(files).page(offset, limit);
    }

    @Override
    public List<Row> portion(int offset, int limit) {
        Rows rows = original.get();
        return rows != null
                ? rows.portion(offset, limit)
                : requireNonNull(files).portion(offset, limit);
    }

    @Override
    public Optional<Plan> plan() {
        return plan;
    }

    @Override
    public Optional<Plan> storedUnder() {
        return storedUnder;
    }

    boolean canBeWritten() {
        return canBeWritten;
    }

    /** Empty once they have moved and nobody else keeps them. */
    Optional<Rows> original() {
        return Optional.ofNullable(original.get());
    }

    /** Writes them unless that has been done. Only if they {@link #canBeWritten}. */
    synchronized PinnedRowsOnDisk writeTo(CursorFolder folder) throws IOException {
        if (files == null) {
            Rows rows = requireNonNull(kept);
            files = rows.listing().orElse(null) instanceof ListedGroups listing
                    ? new RowFiles(folder, listing)
                    : new PlainRowFile(folder, rows);
        }
        return files;
    }

    boolean isWritten() {
        return files != null;
    }

    /** Only once they are written. */
    void leaveMemory() {
        kept = null;
    }

    /** Once, when nobody reads or moves them any more. */
    void discard() {
        if (files instanceof PinnedRowsOnDisk written) {
            written.delete();
        }
    }
}
