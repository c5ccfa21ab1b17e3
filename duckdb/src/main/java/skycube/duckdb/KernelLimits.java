package skycube.duckdb;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;

/** Has Linux limit this process. DuckDB's own limits miss some allocations, and its SQL must not be all that guards the files. */
final class KernelLimits {
    private static final int RLIMIT_DATA = 2;
    private static final int RLIMIT_CORE = 4;
    private static final int RLIMIT_NOFILE = 7;

    private static final MethodHandle SETRLIMIT =
            function("setrlimit", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS));
    private static final MethodHandle NICE = function("nice", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    private static final MethodHandle GETPPID = function("getppid", FunctionDescriptor.of(JAVA_INT));

    private KernelLimits() {}

    /** From now on the process can open no file or socket, and allocations beyond that size fail. */
    static void confine(long memoryBytes) {
        volunteerForOomKiller();
        set(RLIMIT_CORE, 0);
        set(RLIMIT_DATA, memoryBytes);
        set(RLIMIT_NOFILE, 0);
    }

    /** This thread, and those that it starts from now on, get about a tenth of a core that the node wants too. */
    static void yieldCores() {
        try {
            int _ = (int) NICE.invokeExact(10);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    /** The JDK would read it from a file. */
    static int parentPid() {
        try {
            return (int) GETPPID.invokeExact();
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    private static MethodHandle function(String name, FunctionDescriptor signature) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
    }

    private static void set(int resource, long limit) {
        int outcome;
        try (Arena arena = Arena.ofConfined()) {
            outcome = (int) SETRLIMIT.invokeExact(resource, arena.allocateFrom(JAVA_LONG, limit, limit));
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
        if (outcome != 0) {
            throw new IllegalStateException("the kernel has refused to limit resource " + resource);
        }
    }

    /** If the machine runs out of memory, the kernel then ends this process before the node. */
    private static void volunteerForOomKiller() {
        try {
            Files.writeString(Path.of("/proc/self/oom_score_adj"), "1000");
        } catch (IOException _) {
            // Some containers forbid it, and the limit on memory holds without it.
        }
    }
}
