package skycube.site.views;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import skycube.cube.aggregate.Aggregator.Tallies;
import skycube.cube.aggregate.Chunk;
import skycube.cube.aggregate.SliceTally;

/**
 * The totals of some of one slice's records, for some feeds. It is made from tallies at no cost, and codes them when
 * first asked, which shrinks them several times. Safe for any thread.
 */
final class Layer {
    private static final long CHUNK_OVERHEAD_BYTES = 96;

    private final Long2ObjectOpenHashMap<Chunk> chunks = new Long2ObjectOpenHashMap<>();
    private final List<LiveFeed> feeds;
    private @Nullable Tallies tallies;
    private volatile long codedBytes;

    /** @param feeds in the order of the tallies */
    Layer(List<LiveFeed> feeds, Tallies tallies) {
        this.feeds = feeds;
        this.tallies = tallies;
    }

    /** Zero until it is coded. */
    long codedBytes() {
        return codedBytes;
    }

    synchronized Optional<Chunk> chunk(LiveFeed feed) {
        code();
        return Optional.ofNullable(chunks.get(feed.serial()));
    }

    synchronized void code() {
        if (tallies == null) {
            return;
        }
        for (int view = 0; view < feeds.size(); view++) {
            SliceTally tally = tallies.byView()[view];
            if (tally != null) {
                chunks.put(feeds.get(view).serial(), tally.toChunk());
            }
        }
        codedBytes = chunks.values().stream()
                .mapToLong(chunk -> CHUNK_OVERHEAD_BYTES + chunk.size())
                .sum();
        tallies = null;
    }
}
