package skycube.shipper.files;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * Shared locks on numbered bytes of a folder, which end with their process. Java can take such a lock, but cannot ask
 * whether somebody else holds one, so this calls Linux's {@code fcntl}. Where that fails, as on a file system without
 * locks, nothing seems to be locked.
 */
final class FolderLocks implements AutoCloseable {
    private static final int O_RDONLY = 0;
    private static final int F_OFD_GETLK = 36;
    private static final int F_OFD_SETLK = 37;
    private static final short F_RDLCK = 0;
    private static final short F_WRLCK = 1;
    private static final short F_UNLCK = 2;

    /** {@code struct flock} has its type at byte 0, its start at byte 8 and its length at byte 16. */
    private static final int FLOCK_BYTES = 32;

    private static final MethodHandle OPEN = function("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private static final MethodHandle CLOSE = function("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    private static final MethodHandle FCNTL = function(
            "fcntl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS), Linker.Option.firstVariadicArg(2));

    private final int descriptor;

    private FolderLocks(int descriptor) {
        this.descriptor = descriptor;
    }

    static FolderLocks open(Path folder) throws IOException {
        try (var arena = Arena.ofConfined()) {
            int descriptor = call(OPEN, arena.allocateFrom(folder.toString()), O_RDONLY);
            if (descriptor < 0 && Files.notExists(folder)) {
                throw new NoSuchFileException(folder.toString());
            }
            return new FolderLocks(descriptor);
        }
    }

    void lock(long place) {
        set(F_RDLCK, place);
    }

    void unlock(long place) {
        set(F_UNLCK, place);
    }

    /** Asks what stands in the way of an exclusive lock. The kernel overwrites the type with that lock's. */
    boolean isLockedByAnother(long place) {
        try (var arena = Arena.ofConfined()) {
            MemorySegment flock = flock(arena, F_WRLCK, place);
            return call(FCNTL, descriptor, F_OFD_GETLK, flock) == 0 && flock.get(JAVA_SHORT, 0) == F_RDLCK;
        }
    }

    @Override
    public void close() {
        call(CLOSE, descriptor);
    }

    private void set(short type, long place) {
        try (var arena = Arena.ofConfined()) {
            call(FCNTL, descriptor, F_OFD_SETLK, flock(arena, type, place));
        }
    }

    private static MemorySegment flock(Arena arena, short type, long place) {
        MemorySegment flock = arena.allocate(FLOCK_BYTES, Long.BYTES);
        flock.set(JAVA_SHORT, 0, type);
        flock.set(JAVA_LONG, 8, place);
        flock.set(JAVA_LONG, 16, 1);
        return flock;
    }

    @SuppressWarnings("restricted")
    private static MethodHandle function(String name, FunctionDescriptor signature, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
    }

    private static int call(MethodHandle function, Object... arguments) {
        try {
            return (int) function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}
