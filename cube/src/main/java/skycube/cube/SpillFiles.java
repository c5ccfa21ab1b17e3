package skycube.cube;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The disk to which large {@link Slab}s spill, as mapped files that are already deleted. A file is written in full before
 * it is mapped, since a mapping that meets a full disk kills the process. Its room comes back when the collector finds
 * its slab unused. Safe for any thread.
 */
public final class SpillFiles {
    /** The disk has no room for a slab. */
    public static final class NoRoomException extends UncheckedIOException {
        public NoRoomException(long bytes, IOException cause) {
            super("cannot spill " + bytes + " bytes", cause);
        }
    }

    private interface Content {
        void writeTo(FileChannel file) throws IOException;
    }

    private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(1 << 18).asReadOnlyBuffer();
    private static final Cleaner CLEANER = Cleaner.create();
    /** Linux allows a process 65,530 as a rule, and the JVM dies if it cannot get one. */
    private static final int MANY_MAPPINGS = 20_000;

    private static volatile SpillFiles inUse =
            new SpillFiles(Path.of(System.getProperty("java.io.tmpdir")), () -> Long.MAX_VALUE, () -> {});

    private final Path folder;
    private final LongSupplier spareBytes;
    private final Runnable collect;
    private final AtomicLong mappedBytes = new AtomicLong();
    private final AtomicLong mappings = new AtomicLong();

    /**
     * @param spareBytes how much more of the folder's disk the spill may take
     * @param collect has the unused slabs collected, and waits for their mappings to end
     */
    public SpillFiles(Path folder, LongSupplier spareBytes, Runnable collect) {
        this.collect = collect;
        this.folder = folder;
        this.spareBytes = spareBytes;
    }

    static SpillFiles inUse() {
        return inUse;
    }

    /** From now on the process's slabs spill here. */
    public void install() {
        inUse = this;
    }

    /** What it has taken, and may yet take. */
    public long capacityBytes() {
        return mappedBytes.get() + spareBytes.getAsLong();
    }

    public long mappedBytes() {
        return mappedBytes.get();
    }

    public boolean isEmpty() {
        return mappedBytes.get() == 0;
    }

    /** Whether what it holds, in use or not, is much beside the room that is left. */
    public boolean isCrowded() {
        return 2 * mappedBytes.get() > spareBytes.getAsLong();
    }

    /** Whether they fit without a collection. */
    boolean hasRoomFor(long bytes) {
        return bytes <= spareBytes.getAsLong();
    }

    void collect() {
        collect.run();
    }

    /** Zeroed bytes for what could also be computed again. It is empty unless most of the room is left to the slabs. */
    public Optional<MemorySegment> mapIfRoomy(long bytes) {
        return leavesMostRoom(bytes) ? Optional.ofNullable(mapIfEasy(bytes)) : Optional.empty();
    }

    private boolean leavesMostRoom(long bytes) {
        return 2 * (mappedBytes.get() + bytes) <= spareBytes.getAsLong() - bytes;
    }

    /** As {@link #map}, but null if that would take a collection, or more mappings than the process can spare. */
    @Nullable
    MemorySegment mapIfEasy(long bytes) {
        return mapIfEasy(bytes, file -> writeZeros(bytes, file));
    }

    /**
     * Copies some slabs from the heap into one file, and returns whether that was {@linkplain #mapIfEasy easy}. Their pages are
     * not the process's until it reads them.
     *
     * @param replacer passes each slab through the function that it is given, and keeps the result in its place
     */
    boolean takeIn(Consumer<UnaryOperator<Slab>> replacer) {
        var starts = new LinkedHashMap<Slab, Long>();
        long[] end = {0};
        replacer.accept(slab -> {
            if (slab.array() != null && starts.putIfAbsent(slab, end[0]) == null) {
                end[0] += slab.size() + paddingAfter(slab);
            }
            return slab;
        });
        if (end[0] > 0
                && leavesMostRoom(end[0])
                && mapIfEasy(end[0], file -> write(starts.keySet(), file)) instanceof MemorySegment mapped) {
            replacer.accept(slab ->
                    starts.get(slab) instanceof Long start ? slab.movedTo(mapped.asSlice(start, slab.size())) : slab);
            return true;
        }
        return end[0] == 0;
    }

    private @Nullable MemorySegment mapIfEasy(long bytes, Content content) {
        try {
            return mappings.get() < MANY_MAPPINGS && hasRoomFor(bytes) ? map(bytes, content) : null;
        } catch (NoRoomException _) {
            return null;
        }
    }

    /** Zeroed bytes. */
    MemorySegment map(long bytes) {
        return map(bytes, file -> writeZeros(bytes, file));
    }

    private MemorySegment map(long bytes, Content content) {
        if (!hasRoomFor(bytes) && bytes <= capacityBytes()) {
            collect.run();
        }
        try {
            if (!hasRoomFor(bytes)) {
                throw new IOException("the disk of " + folder + " is nearly full");
            }
            MemorySegment segment = mapNewFile(bytes, content);
            mappedBytes.addAndGet(bytes);
            mappings.incrementAndGet();
            CLEANER.register(segment.scope(), () -> {
                mappedBytes.addAndGet(-bytes);
                mappings.decrementAndGet();
            });
            return segment;
        } catch (IOException e) {
            throw new NoRoomException(bytes, e);
        }
    }

    private MemorySegment mapNewFile(long bytes, Content content) throws IOException {
        try (var file = FileChannel.open(
                Files.createTempFile(folder, "skycube", ".spill"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE)) {
            content.writeTo(file);
            return file.map(FileChannel.MapMode.READ_WRITE, 0, bytes, Arena.ofAuto());
        }
    }

    private static void writeZeros(long bytes, FileChannel file) throws IOException {
        for (long left = bytes; left > 0; ) {
            left -= file.write(ZEROS.slice(0, (int) Math.min(left, ZEROS.capacity())));
        }
    }

    /** It writes in pieces, since the channel copies each into a native buffer, and keeps that. */
    private static void write(Collection<Slab> slabs, FileChannel file) throws IOException {
        for (Slab slab : slabs) {
            byte[] array = requireNonNull(slab.array());
            for (int at = 0; at < array.length; ) {
                at += file.write(ByteBuffer.wrap(array, at, Math.min(array.length - at, ZEROS.capacity())));
            }
            writeZeros(paddingAfter(slab), file);
        }
    }

    private static long paddingAfter(Slab slab) {
        return -slab.size() & (Long.BYTES - 1);
    }
}
