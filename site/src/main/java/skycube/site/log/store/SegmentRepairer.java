package skycube.site.log.store;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.FileOperations;

/**
 * Finds damaged segments and copies lacking ones from peers, a megabyte at a time. A copy is checked against the index
 * before it overwrites anything, so a peer's own damage cannot spread. A damaged copy is patched from the other nodes' copies. One thread makes the calls.
 */
public final class SegmentRepairer {
    public static final int CHUNK_BYTES = 1 << 20;

    /** At 32 MB a segment, scrubbing reads 16 MB/s: a day's records at 200,000 a second take three hours. */
    private static final Duration SCRUB_PAUSE = Duration.ofSeconds(2);

    private static final Duration SCRUB_INTERVAL = Duration.ofDays(1);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(500);
    private static final Duration GIVEN_UP_PAUSE = Duration.ofMinutes(5);
    private static final Logger LOG = LoggerFactory.getLogger(SegmentRepairer.class);

    /** A peer's segment files. */
    public interface Source {
        /** Up to {@link #CHUNK_BYTES}, fewer only at the file's end, and none if the peer cannot read the file. */
        byte[] read(long segment, long offset) throws IOException;
    }

    private enum Result {
        SOUND,
        /** Every peer that is worth asking has answered, and their copies do not make a sound one. */
        NO_COPY,
        UNDECIDED
    }

    private final SegmentStore store;
    private final SegmentFolder folder;
    private final Supplier<List<Source>> sources;
    private final LongSupplier keptFromAtPeers;
    private final AtomicBoolean isLossAccepted = new AtomicBoolean();
    /** The suspects whose loss the operator has accepted, until each is copied or given up. */
    private final Set<Long> accepted = new HashSet<>();

    private final Deque<Long> toScrub = new ArrayDeque<>();
    private long nextScrubNanos = System.nanoTime();
    private long nextRetryNanos = System.nanoTime();
    private volatile long mended;

    /**
     * @param sources the peers that are worth asking now
     * @param keptFromAtPeers records before this time have expired at a peer, though this node's index may still name them
     */
    public SegmentRepairer(
            SegmentStore store, SegmentFolder folder, Supplier<List<Source>> sources, LongSupplier keptFromAtPeers) {
        this.keptFromAtPeers = keptFromAtPeers;
        this.store = store;
        this.folder = folder;
        this.sources = sources;
    }

    /** How many segments were copied from peers. */
    public long mended() {
        return mended;
    }

    /**
     * Lets those of the present suspects be given up of which no peer has a sound copy. That waits for a turn in which no
     * peer fails to answer. Any thread may call this.
     */
    public void acceptLoss() {
        isLossAccepted.set(true);
    }

    /** Sees to the suspects. If none comes up in a little while, checks one other segment. */
    public void turn() throws IOException, InterruptedException {
        boolean isAccepted = isLossAccepted.getAndSet(false);
        SegmentFolder.Suspects suspects = folder.awaitSuspects(SCRUB_PAUSE);
        if (isAccepted) {
            accepted.addAll(suspects.names());
        }
        accepted.retainAll(Set.copyOf(suspects.names()));
        if (suspects.names().isEmpty()) {
            retryGivenUp();
            scrubOne();
            return;
        }
        Map<Long, Result> left = clearAll(suspects);
        giveUp(left, isAccepted);
        if (!left.isEmpty()) {
            Thread.sleep(RETRY_PAUSE);
        }
    }

    /** Returns those that are still suspect, and why. */
    private Map<Long, Result> clearAll(SegmentFolder.Suspects suspects) throws IOException {
        var left = new TreeMap<Long, Result>();
        for (long name : suspects.names()) {
            Result result = makeSound(name);
            if (result != Result.SOUND) {
                left.put(name, result);
            } else if (!folder.clear(name, suspects)) {
                return Map.of(name, Result.UNDECIDED);
            }
        }
        return left;
    }

    /** @param isAccepted whether the operator has just accepted the loss of them all */
    private void giveUp(Map<Long, Result> left, boolean isAccepted) throws IOException {
        Set<Long> lost = left.keySet().stream()
                .filter(name -> accepted.contains(name) || folder.isLossAccepted(name))
                .collect(Collectors.toSet());
        if (!lost.isEmpty() && !left.containsValue(Result.UNDECIDED)) {
            LOG.warn("On the operator's word, going on without {} damaged segments", lost.size());
            folder.giveUp(lost);
        } else if (isAccepted && !left.isEmpty()) {
            LOG.warn("Giving up no segment yet, since a node that may have them has not answered");
        }
    }

    /** A node with a sound copy may have returned. */
    private void retryGivenUp() throws IOException {
        SegmentFolder.Suspects givenUp = folder.givenUp();
        if (!givenUp.names().isEmpty() && System.nanoTime() - nextRetryNanos >= 0) {
            clearAll(givenUp);
            nextRetryNanos = System.nanoTime() + GIVEN_UP_PAUSE.toNanos();
        }
    }

    /** Nothing is asked of a segment that has expired. */
    private Result makeSound(long name) throws IOException {
        Optional<SegmentIndex.Content> content =
                store.expired(keptFromAtPeers.getAsLong()).contains(name) ? Optional.empty() : store.content(name);
        Result result =
                content.isEmpty() || isSound(folder.file(name), content.get()) ? Result.SOUND : mend(content.get());
        if (result == Result.SOUND) {
            folder.sync(content.isEmpty() ? List.of() : List.of(name));
        }
        return result;
    }

    private void scrubOne() throws IOException {
        if (toScrub.isEmpty() && System.nanoTime() - nextScrubNanos >= 0) {
            store.contents().forEach(content -> toScrub.add(content.name()));
            nextScrubNanos = System.nanoTime() + SCRUB_INTERVAL.toNanos();
        }
        SegmentIndex.Content content =
                toScrub.isEmpty() ? null : store.content(toScrub.removeLast()).orElse(null);
        if (content != null && !isSound(folder.file(content.name()), content)) {
            folder.suspect(List.of(content.name()));
        }
    }

    private Result mend(SegmentIndex.Content content) throws IOException {
        Path scratch = folder.scratchFile();
        Result result = Result.NO_COPY;
        try {
            List<Source> peers = sources.get();
            for (Source source : peers) {
                if (!pull(source, content, scratch)) {
                    result = Result.UNDECIDED;
                } else if (isSound(scratch, content) || patch(scratch, content, source, peers)) {
                    folder.suspect(List.of(content.name()));
                    boolean isWhole = install(scratch, content);
                    store.forgetSorted(content.name());
                    mended++;
                    LOG.info("Copied {} from a peer", folder.file(content.name()));
                    return isWhole ? Result.SOUND : Result.UNDECIDED;
                }
            }
            return result;
        } finally {
            Files.deleteIfExists(scratch);
        }
    }

    /** Patches the copy that one peer gave from this node's file and the other peers', and returns whether it is sound then. */
    private boolean patch(Path copy, SegmentIndex.Content content, Source giver, List<Source> peers)
            throws IOException {
        var others = new ArrayList<>(List.of(SegmentPatcher.copyIn(folder.file(content.name()))));
        peers.stream()
                .filter(peer -> peer != giver)
                .forEach(peer -> others.add(offset -> peer.read(content.name(), offset)));
        return Files.size(copy) > 0 && SegmentPatcher.patch(copy, content, others);
    }

    /** Returns false if the peer fails; throws if this node's disk does. */
    static boolean pull(Source source, SegmentIndex.Content content, Path target) throws IOException {
        try (var out = Files.newOutputStream(target)) {
            // A peer that is ahead has a longer file. Of a plain one the beginning will do.
            for (long offset = 0; offset < content.length() || SegmentFile.isSorted(target); offset += CHUNK_BYTES) {
                byte[] chunk;
                try {
                    chunk = source.read(content.name(), offset);
                } catch (IOException e) {
                    LOG.debug("A peer did not give segment {}", content.name(), e);
                    return false;
                }
                out.write(chunk);
                if (chunk.length < CHUNK_BYTES) {
                    break;
                }
            }
        }
        return true;
    }

    /** Returns false if the file lacks batches that the log has added meanwhile, to the file that the copy has replaced. */
    private boolean install(Path copy, SegmentIndex.Content content) throws IOException {
        Path file = folder.file(content.name());
        if (!SegmentFile.isSorted(copy) && mendsInPlace(copy, file, content)) {
            return true;
        }
        FileOperations.sync(copy);
        Files.move(copy, file, StandardCopyOption.ATOMIC_MOVE);
        return store.content(content.name())
                .map(present -> isSound(file, present))
                .orElse(true);
    }

    /** Returns false if the file is sorted, or lies on a part of the disk that fails. It then needs to be replaced. */
    private boolean mendsInPlace(Path copy, Path file, SegmentIndex.Content content) {
        try {
            if (SegmentFile.isSorted(file)) {
                return false;
            }
            overwrite(copy, file, content.length());
            return isSound(file, content);
        } catch (IOException e) {
            LOG.warn("Replacing {}, which cannot be mended in place: {}", file, e.toString());
            return false;
        }
    }

    /** In place, because the log may be appending to the same file meanwhile. */
    private static void overwrite(Path source, Path target, long length) throws IOException {
        try (var out = new RandomAccessFile(target.toFile(), "rw")) {
            for (long offset = 0; offset < length; offset += CHUNK_BYTES) {
                out.write(FileOperations.read(source, offset, (int) Math.min(CHUNK_BYTES, length - offset)));
            }
        }
    }

    private boolean isSound(Path file, SegmentIndex.Content content) {
        store.flush();
        return SegmentFile.isSound(file, content);
    }
}
