package skycube.site.views;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.CorruptException;
import skycube.cube.Span;
import skycube.cube.aggregate.EncodedTotals;
import skycube.site.CommittedRecords;
import skycube.site.FileCopies;
import skycube.site.FileCopies.Copy;
import skycube.site.PaneCopySource;
import skycube.site.views.PaneFormat.Directory;
import skycube.site.views.PaneFormat.Extent;
import skycube.site.views.PaneFormat.Row;

/**
 * One family of pane files, named {@code FAMILY-START-LENGTH-SERIAL.pane}. A file never changes: views that come later
 * go into another for the same span. Ask only about spans that are sealed. Safe for any thread.
 *
 * <p>A sealed span's totals follow from the committed log alone, so a pane that is intact is right, however old the
 * disk that it lies on.
 */
final class PaneFileSet {
    private static final Logger LOG = LoggerFactory.getLogger(PaneFileSet.class);

    /** @param writtenAt the time that was sealed when it was written, or 0 if that was before this process began */
    record Pane(String name, Span span, long bytes, long writtenAt) {}

    private final PaneStore store;
    private final String family;
    private final boolean isDurable;
    private final Supplier<CommittedRecords> records;
    private final DirectoryCache directories;
    private final PaneIndex index = new PaneIndex();
    /** Durable files that are damaged or could not be read. Each stays on the disk until its span has a new file, or expires. */
    private final Set<Pane> setAside = ConcurrentHashMap.newKeySet();

    private final AtomicLong nextSerial = new AtomicLong();
    private final LongAdder lost = new LongAdder();
    private final LongAdder fullDeletions = new LongAdder();
    private final Pattern fileName;

    PaneFileSet(SiteCube.Parts parts, String family, boolean isDurable) {
        this.store = parts.panes();
        this.records = parts.records();
        this.family = family;
        this.isDurable = isDurable;
        this.fileName = Pattern.compile(family + "-(\\d{1,18})-(\\d{1,18})-(\\d{1,18})\\.pane");
        this.directories = new DirectoryCache(parts.settings().directoryBytes());
        try {
            store.list().forEach(this::adopt);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list the panes", e);
        }
    }

    PaneIndex index() {
        return index;
    }

    long lost() {
        return lost.sum();
    }

    /** This grows after a pane of any age may have gone: by its loss, or by {@link #deleteIf(Predicate)}. */
    long removals() {
        return lost.sum() + fullDeletions.sum();
    }

    Optional<ChunkSource> find(SiteSpecializedView view, Span span) {
        return index.filesOf(span).stream()
                .flatMap(pane -> find(view, pane).stream())
                .findFirst();
    }

    Optional<ChunkSource> find(SiteSpecializedView view, Pane pane) {
        return directory(pane)
                .map(directory -> directory.rowsOf(view.id()))
                .filter(rows -> !rows.isEmpty())
                .map(rows -> new PaneChunks(this, pane, rows));
    }

    /** Deletes a pane that a newer file of its span has made needless. */
    void remove(Pane pane) {
        if (index.remove(pane)) {
            delete(pane);
        }
    }

    /** Writes a pane that is whole for those views. If that fails, or the filling throws, nothing is left of it. */
    void write(Span span, List<SiteSpecializedView> views, long sealedBefore, Consumer<PaneWriter> filling) {
        String name = newName(span);
        try (PaneStore.Draft draft = store.create(name)) {
            var writer = new PaneWriter(draft);
            filling.accept(writer);
            long bytes = writer.finish(views, span, sealPosition(span));
            draft.publish(isDurable);
            addReplacing(new Pane(name, span, bytes, sealedBefore));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + name, e);
        }
    }

    /** See {@link PaneCopySource#readPane}. */
    byte[] readChunk(Span span, int file, long offset) throws IOException {
        List<Pane> files = index.filesOf(span);
        if (file >= files.size()) {
            return file == 0 ? readSetAside(span, offset) : new byte[0];
        }
        Pane pane = files.get(file);
        try {
            return readChunk(pane, offset);
        } catch (IOException e) {
            lose(pane, e);
            throw e;
        }
    }

    /** A node that is told that there is no copy gives the span up, so it gets even a damaged one. It checks what it gets. */
    private byte[] readSetAside(Span span, long offset) {
        for (Pane pane : setAside) {
            try {
                if (pane.span.equals(span)) {
                    return readChunk(pane, offset);
                }
            } catch (IOException e) {
                LOG.debug("The pane {} still cannot be read: {}", pane.name, e.toString());
            }
        }
        return new byte[0];
    }

    private byte[] readChunk(Pane pane, long offset) throws IOException {
        return store.read(pane.name, offset, Math.clamp(pane.bytes - offset, 0, PaneCopySource.CHUNK_BYTES));
    }

    /** Copies another node's files of a slice, and tells whether any came. Like all, they are checked when read. */
    boolean copy(Span slice, PaneCopySource source, long sealedBefore) {
        int copied = 0;
        try {
            while (copyFile(slice, copied, source, sealedBefore)) {
                copied++;
            }
        } catch (IOException e) {
            LOG.debug("Cannot copy the pane of {}: {}", slice, e.toString());
        }
        return copied > 0;
    }

    /**
     * Copies another node's file, and keeps it only if it is sound and usable, so that damage cannot spread. A damaged one is patched from
     * the file that this node has set aside, and from the spares.
     *
     * @param remote it gives whole chunks of {@link PaneCopySource#CHUNK_BYTES}, but for the last
     * @return false if that gives no sound file
     * @throws IOException if that node fails. This node's disk throws {@link UncheckedIOException}.
     */
    boolean copyChecked(Span span, Predicate<Directory> isUsable, Copy remote, List<Copy> spares) throws IOException {
        byte[] chunk = remote.chunkAt(0);
        if (chunk.length == 0) {
            return false;
        }
        String name = newName(span);
        try (var incoming = new IncomingPane(store, name)) {
            incoming.append(chunk);
            while (chunk.length == PaneCopySource.CHUNK_BYTES) {
                chunk = remote.chunkAt(incoming.bytes());
                incoming.append(chunk);
            }
            try {
                publishIfSound(incoming, name, span, isUsable);
            } catch (CorruptException _) {
                var copies = new ArrayList<Copy>(List.of(incoming::chunkAt, offset -> readSetAside(span, offset)));
                copies.addAll(spares);
                assemble(new FileCopies(copies), incoming.bytes(), span, isUsable);
            }
            return true;
        } catch (CorruptException e) {
            // The copy is tried every second. Its owner reports the damage, and the keeper a file that nobody has.
            LOG.debug("Another node's copy of {} is not sound: {}", name, e.getMessage());
            return false;
        }
    }

    private void assemble(FileCopies copies, long fileBytes, Span span, Predicate<Directory> isUsable) {
        String name = newName(span);
        try (var assembled = new IncomingPane(store, name)) {
            assembled.assemble(copies, fileBytes, span);
            publishIfSound(assembled, name, span, isUsable);
        }
    }

    private void publishIfSound(IncomingPane incoming, String name, Span span, Predicate<Directory> isUsable) {
        incoming.publishIfSound(isUsable, span, sealPosition(span));
        addReplacing(new Pane(name, span, incoming.bytes(), 0));
    }

    /** Drops the pane if it is unusable or damaged. Only its directory is read, unless {@code isThorough}. */
    void check(Pane pane, Predicate<Directory> isUsable, boolean isThorough) {
        PaneFormat.Bytes file = (offset, length) -> store.read(pane.name, offset, length);
        try {
            Directory directory = PaneFormat.readDirectory(file, pane.bytes, pane.span, sealPosition(pane.span));
            if (!isUsable.test(directory)) {
                throw new IOException("it was made under another schema");
            }
            PaneFormat.verify(file, isThorough ? directory.allRows() : List.of());
        } catch (IOException | CorruptException e) {
            lose(pane, e);
        }
    }

    /** Drops the panes whose files are gone or have changed in length. */
    void dropVanished() {
        List<Pane> known = index.all();
        try {
            Map<String, Long> sizes = store.list();
            known.stream()
                    .filter(pane -> sizes.getOrDefault(pane.name, -1L) != pane.bytes)
                    .forEach(pane -> lose(pane, new EOFException("expected a file of " + pane.bytes + " bytes")));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list the panes", e);
        }
    }

    void deleteIf(Predicate<Pane> isExpired) {
        deleteIf(Long.MIN_VALUE, Long.MAX_VALUE, isExpired);
        fullDeletions.increment();
    }

    /** Looks only at the panes that end after the one time and by the other, and at those that were set aside. */
    void deleteIf(long after, long through, Predicate<Pane> isExpired) {
        index.endingIn(after, through).stream()
                .filter(isExpired)
                .filter(index::remove)
                .forEach(this::delete);
        deleteSetAside(isExpired);
    }

    private boolean copyFile(Span slice, int file, PaneCopySource source, long sealedBefore) throws IOException {
        byte[] chunk = source.readPane(slice.start(), file, 0);
        if (chunk.length == 0) {
            return false;
        }
        String name = newName(slice);
        try (PaneStore.Draft draft = store.create(name)) {
            long bytes = 0;
            for (; chunk.length == PaneCopySource.CHUNK_BYTES; chunk = source.readPane(slice.start(), file, bytes)) {
                draft.append(chunk);
                bytes += chunk.length;
            }
            draft.append(chunk);
            draft.publish(isDurable);
            index.add(new Pane(name, slice, bytes + chunk.length, sealedBefore));
        }
        return true;
    }

    private String newName(Span span) {
        return family + "-" + span.start() + "-" + span.length() + "-" + nextSerial.getAndIncrement() + ".pane";
    }

    private void adopt(String name, long bytes) {
        var parts = fileName.matcher(name);
        if (parts.matches()) {
            long start = Long.parseLong(parts.group(1));
            index.add(new Pane(name, new Span(start, start + Long.parseLong(parts.group(2))), bytes, 0));
            nextSerial.accumulateAndGet(Long.parseLong(parts.group(3)) + 1, Math::max);
        }
    }

    /** Empty if the pane is lost. */
    Optional<Directory> directory(Pane pane) {
        try {
            return Optional.of(directories.get(pane.name, () -> readDirectory(pane)));
        } catch (LostPaneException _) {
            return Optional.empty();
        }
    }

    private Directory readDirectory(Pane pane) {
        try {
            return PaneFormat.readDirectory(
                    (offset, length) -> store.read(pane.name, offset, length),
                    pane.bytes,
                    pane.span,
                    sealPosition(pane.span));
        } catch (IOException | CorruptException e) {
            throw lose(pane, e);
        }
    }

    /** Up to so many bytes of the file, which the caller must {@linkplain #checkedPart check}. */
    byte[] readUnchecked(Pane pane, long offset, int length) {
        try {
            return store.read(pane.name, offset, Math.clamp(pane.bytes - offset, 0, length));
        } catch (IOException e) {
            throw lose(pane, e);
        }
    }

    /** @param block the file's bytes from that offset on */
    byte[] checkedPart(Pane pane, Extent part, byte[] block, long offset) {
        int from = (int) (part.offset() - offset);
        try {
            return part.verify(Arrays.copyOfRange(block, from, from + part.length()));
        } catch (CorruptException e) {
            throw lose(pane, e);
        }
    }

    EncodedTotals read(Pane pane, Row row, ChunkPartSelector part) {
        try {
            return new EncodedTotals(
                    part == ChunkPartSelector.VALUES ? new byte[0] : read(pane, row.totals()),
                    part == ChunkPartSelector.TOTALS ? new byte[0] : read(pane, row.values()));
        } catch (IOException | CorruptException e) {
            throw lose(pane, e);
        }
    }

    private byte[] read(Pane pane, Extent extent) throws IOException {
        return extent.length() == 0
                ? new byte[0]
                : extent.verify(store.read(pane.name, extent.offset(), extent.length()));
    }

    private long sealPosition(Span span) {
        long position = records.get().sealPosition(span.end());
        return records.get().horizon().knowsEndsOf(span) ? position : PaneFormat.NO_SEAL;
    }

    /** A durable pane stays on the disk, since the fault may pass, and its sound parts may be what the other nodes' copies lack. */
    private LostPaneException lose(Pane pane, Exception cause) {
        if (index.remove(pane)) {
            lost.increment();
            LOG.warn("Going on without the pane {}: {}", pane.name, cause.toString());
            if (!isDurable || cause instanceof ForeignPaneException) {
                delete(pane);
            } else {
                setAside.add(pane);
            }
        }
        return new LostPaneException(pane.name, cause);
    }

    /** The new file is synced and sound, so no older one of its span is needed any more. */
    private void addReplacing(Pane pane) {
        deleteSetAside(old -> old.span.equals(pane.span));
        index.add(pane);
    }

    private void deleteSetAside(Predicate<Pane> isNeedless) {
        List.copyOf(setAside).stream()
                .filter(isNeedless)
                .filter(setAside::remove)
                .forEach(this::delete);
    }

    private void delete(Pane pane) {
        try {
            store.delete(pane.name);
        } catch (IOException e) {
            LOG.warn("Cannot delete the pane {}: {}", pane.name, e.toString());
        }
    }
}
