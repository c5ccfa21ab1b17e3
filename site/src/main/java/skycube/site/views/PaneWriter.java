package skycube.site.views;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import skycube.cube.ByteWriter;
import skycube.cube.Span;
import skycube.cube.aggregate.ChunkMerger;
import skycube.cube.aggregate.EncodedTotals;
import skycube.site.views.PaneFormat.Extent;
import skycube.site.views.PaneFormat.Row;

/** Writes the chunks of one pane as they come, of any views in any order, and then its directory. */
final class PaneWriter {
    /** Most chunks are tiny, and are not worth a write each. */
    private static final int BUFFER_BYTES = 1 << 16;

    /** The bounds of a smaller chunk take under a millisecond to find. */
    private static final int LEAST_BOUNDED_BYTES = 64 << 10;

    private final PaneStore.Draft draft;
    private final List<Row> rows = new ArrayList<>();
    private ByteWriter buffer = new ByteWriter();
    private long size;
    private boolean storesBounds;

    PaneWriter(PaneStore.Draft draft) {
        this.draft = draft;
    }

    /** Has large chunks stored with their bounds, by which a new leader reports a window that it has yet to load. */
    PaneWriter withBounds(boolean areWanted) {
        storesBounds = areWanted;
        return this;
    }

    void add(SiteSpecializedView view, EncodedTotals chunk) {
        var row = new Row(view.id(), append(chunk.totals()), append(chunk.values()));
        rows.add(row);
        if (storesBounds && chunk.totals().length >= LEAST_BOUNDED_BYTES) {
            byte[] bounds = PaneFormat.encodeBounds(
                    EncodedTotals.boundsOf(chunk.totals(), view.view().shape()));
            rows.add(new Row(row.idOfBounds(), append(bounds), append(new byte[0])));
        }
    }

    /** Merges the chunks of the sources into one, or into several if that would take more memory than allowed. */
    void addMerged(SiteSpecializedView view, List<ChunkSource> sources, long maxBytes) {
        var merger = new ChunkMerger(view.view().shape());
        for (ChunkSource source : sources) {
            source.read(ChunkPartSelector.BOTH, chunk -> {
                merger.add(chunk);
                if (merger.memoryBytes() > maxBytes) {
                    add(view, merger.drain());
                }
            });
        }
        if (!merger.isEmpty()) {
            add(view, merger.drain());
        }
    }

    /** Declares those views whole, also if they had no chunk, and returns the size of the file. */
    long finish(List<SiteSpecializedView> views, Span span, long sealPosition) {
        Set<Long> present = rows.stream().map(Row::view).collect(Collectors.toSet());
        for (SiteSpecializedView view : views) {
            if (!present.contains(view.id())) {
                add(view, new EncodedTotals(new byte[0], new byte[0]));
            }
        }
        append(PaneFormat.tail(rows, span, sealPosition));
        flush();
        return size;
    }

    private Extent append(byte[] bytes) {
        if (buffer.size() + bytes.length > BUFFER_BYTES) {
            flush();
            write(bytes);
        } else {
            buffer.raw(bytes, 0, bytes.length);
        }
        size += bytes.length;
        return Extent.of(size - bytes.length, bytes);
    }

    private void flush() {
        write(buffer.toArray());
        buffer = new ByteWriter();
    }

    private void write(byte[] bytes) {
        try {
            draft.append(bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
