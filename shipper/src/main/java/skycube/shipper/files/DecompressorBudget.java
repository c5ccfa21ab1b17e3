package skycube.shipper.files;

import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of all files' decompressors together. Beyond the bound it closes the one that was used longest ago,
 * whose file then starts over. It spares the one in use and the one whose lines are being sent, however large those two are.
 */
public final class DecompressorBudget {
    private static final long MAX_BYTES = 72 << 20;

    private final SequencedSet<CompressedContent> open = new LinkedHashSet<>();
    private @Nullable LogContent spared;

    /** Whether all these files can be read side by side, with none starting over. */
    public static boolean hasRoomFor(Collection<LogFile> files) {
        return fit(files.stream().map(LogFile::content).toList());
    }

    void spare(LogContent content) {
        spared = content;
    }

    void beforeUse(CompressedContent content) throws IOException {
        open.addLast(content);
        for (CompressedContent other : List.copyOf(open)) {
            if (other != content && other != spared && !fit(open)) {
                other.close();
            }
        }
    }

    void onClosed(CompressedContent content) {
        open.remove(content);
    }

    private static boolean fit(Collection<? extends LogContent> contents) {
        return contents.stream().mapToLong(LogContent::memoryBytes).sum() <= MAX_BYTES;
    }
}
