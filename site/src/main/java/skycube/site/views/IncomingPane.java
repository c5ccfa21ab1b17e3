package skycube.site.views;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Predicate;
import skycube.cube.CorruptException;
import skycube.cube.Span;
import skycube.site.FileCopies;
import skycube.site.PaneCopySource;

/**
 * A pane file that is being copied from another node. A failure of this node's disk is an {@link UncheckedIOException},
 * so that the caller can tell it from a failure of that node.
 */
final class IncomingPane implements AutoCloseable {
    private final PaneStore.Draft draft;
    private long bytes;

    IncomingPane(PaneStore store, String name) {
        try {
            draft = store.create(name);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    long bytes() {
        return bytes;
    }

    void append(byte[] chunk) {
        try {
            draft.append(chunk);
            bytes += chunk.length;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Reads back a chunk of what has been appended. */
    byte[] chunkAt(long offset) throws IOException {
        return draft.read(offset, Math.clamp(bytes - offset, 0, PaneCopySource.CHUNK_BYTES));
    }

    /** Appends the file that those damaged copies make together. */
    void assemble(FileCopies copies, long fileBytes, Span span) {
        try {
            PaneFormat.assemble(copies, fileBytes, span, this::append);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** @throws CorruptException if the file is damaged, is of no use, or was made from another log */
    void publishIfSound(Predicate<PaneFormat.Directory> isUsable, Span span, long sealPosition) {
        try {
            PaneFormat.Directory directory = PaneFormat.readDirectory(draft::read, bytes, span, sealPosition);
            if (!isUsable.test(directory)) {
                throw new CorruptException("it was made under another schema");
            }
            PaneFormat.verify(draft::read, directory.allRows());
            draft.publish(true);
        } catch (ForeignPaneException e) {
            throw new CorruptException("it was made from another log", e);
        } catch (EOFException _) {
            throw new CorruptException("a file of " + bytes + " bytes is cut short");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        try {
            draft.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
