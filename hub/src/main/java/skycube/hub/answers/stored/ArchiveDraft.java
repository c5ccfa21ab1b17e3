package skycube.hub.answers.stored;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteWriter;
import skycube.cube.Digest;
import skycube.cube.Span;
import skycube.hub.answers.stored.FinalStorageFormat.Heading;
import skycube.hub.model.Answer.Coverage;
import skycube.hub.model.Store;

/** Gathers windows for one {@link Archive}, for as long as they are alike and fit into the memory. Any one thread at a time may use it. */
final class ArchiveDraft {
    /** No row takes less of the heap while it is sorted. */
    private static final int LEAST_ROW_BYTES = 64;

    private final ArchiveBuilder builder;
    private final long maxBytes;
    private final SequencedMap<Span, byte[]> headings = new LinkedHashMap<>();
    private List<String> sites = List.of();
    private List<Coverage> sum = List.of();
    private List<byte[]> blocks = List.of();
    private List<BlockRanges> ranges = List.of();

    /** @param keys the places of the group columns among the outputs */
    ArchiveDraft(int outputs, List<Integer> keys, long maxBytes) {
        builder = new ArchiveBuilder(outputs, keys);
        this.maxBytes = maxBytes;
    }

    /**
     * Returns false if the window belongs into another archive. It takes no further one then.
     *
     * @param heading with its sites
     * @param portions its rows. It may write to them
     */
    boolean offer(Span window, byte[] heading, Iterator<List<@Nullable Object[]>> portions) {
        Heading read = Heading.read(heading);
        List<String> names = read.sites().stream().map(Coverage::site).toList();
        boolean isAlike = headings.isEmpty()
                || (names.equals(sites) && headings.firstEntry().getKey().length() == window.length());
        if (!isAlike || builder.memoryBytes() + (long) read.rows() * LEAST_ROW_BYTES > maxBytes) {
            return false;
        }
        while (portions.hasNext()) {
            builder.add(window.start(), portions.next());
            if (builder.memoryBytes() > maxBytes) {
                builder.dropLast(window.start());
                return false;
            }
        }
        sites = names;
        sum = Coverage.sum(sum, read.sites());
        headings.put(window, heading);
        return true;
    }

    /** Those of the windows that it has taken, oldest first. */
    SequencedMap<Span, byte[]> headings() {
        return headings;
    }

    /** Does the long work, for which the caller should hold no lock. */
    void build() {
        List<ArchiveBuilder.Block> made = builder.build();
        blocks = made.stream().map(block -> block.columns().toBytes()).toList();
        ranges = made.stream().map(ArchiveBuilder.Block::ranges).toList();
    }

    /** Adds the changes that store what has been built. */
    void store(Archive.Series series, Archives archives, SiteLists lists, List<Store.Change> changes) {
        Span first = headings.firstEntry().getKey();
        var shortened = new TreeMap<Long, Archive.ShortHeading>();
        headings.forEach((window, heading) -> shortened.put(
                window.start(), new Archive.ShortHeading(lists.shorten(series.hour(), heading, changes))));
        var summary =
                new Archive.ShortHeading(lists.shorten(series.hour(), FinalStorageFormat.summaryOf(sum), changes));
        var id = new ByteWriter().fixed(first.start()).fixed(first.end());
        blocks.forEach(block -> id.fixed(Digest.of(block)));
        var archive =
                new Archive(series, Digest.of(id.toArray()), first.length(), blocks.size(), true, summary, shortened);
        changes.addAll(archives.adding(archive, blocks, BlockRanges.toBytes(ranges)));
    }
}
