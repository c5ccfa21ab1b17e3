package skycube.site.log;

import java.io.File;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.channels.FileChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/**
 * The disk of a {@link NodeMain}, whose syncs can be slow, stall or fail. {@link FaultyDiskAgent} sends every sync of the
 * process here, Ratis's included. As with a real disk, an interrupt does not end a wait.
 */
public final class FaultyDisk {
    private static final AtomicReference<String> FAILING_NAME = new AtomicReference<>();
    private static final int FREED_BYTES = 100_000;

    /** A folder that has no free byte when the process starts. Syncs fail until that many bytes are deleted. */
    private static final String BRIMFUL = System.getProperty("brimful");

    private static final long BRIMFUL_BYTES = BRIMFUL == null ? 0 : fileBytes(BRIMFUL);

    private static volatile long syncMillis;
    private static volatile String stalledName = "";
    private static volatile CompletableFuture<?> stall = CompletableFuture.completedFuture(null);

    private FaultyDisk() {}

    /** @param fault {@code slow MILLIS}, {@code stall [TEXT]}, {@code sound}, or {@code fail TEXT} for one sync. TEXT is part of a path */
    static synchronized String set(String... fault) {
        switch (fault[0]) {
            case "slow" -> syncMillis = Long.parseLong(fault[1]);
            case "stall" -> {
                stalledName = fault.length > 1 ? fault[1] : "";
                stall = stall.isDone() ? new CompletableFuture<>() : stall;
            }
            case "fail" -> FAILING_NAME.set(fault[1]);
            case "sound" -> {
                syncMillis = 0;
                FAILING_NAME.set(null);
                stall.complete(null);
            }
            default -> throw new IllegalArgumentException(fault[0]);
        }
        return "SET";
    }

    /** Stands in for {@link FileChannel#force}. */
    public static void force(FileChannel channel, boolean withMetadata) throws IOException {
        if (syncMillis > 0) {
            new CompletableFuture<>()
                    .completeOnTimeout(null, syncMillis, TimeUnit.MILLISECONDS)
                    .join();
        }
        if (stalledName.isEmpty() || pathOf(channel).contains(stalledName)) {
            stall.join();
        }
        if (BRIMFUL != null && fileBytes(BRIMFUL) > BRIMFUL_BYTES - FREED_BYTES) {
            throw new IOException("No space left on device");
        }
        String failing = FAILING_NAME.get();
        if (failing != null && pathOf(channel).contains(failing) && FAILING_NAME.compareAndSet(failing, null)) {
            System.err.println("The test fails a sync of " + pathOf(channel));
            throw new IOException("Input/output error");
        }
        channel.force(withMetadata);
    }

    private static long fileBytes(String path) {
        File[] children = new File(path).listFiles();
        return children == null
                ? new File(path).length()
                : Stream.of(children)
                        .mapToLong(child -> fileBytes(child.getPath()))
                        .sum();
    }

    private static String pathOf(FileChannel channel) {
        try {
            Field path = channel.getClass().getDeclaredField("path");
            path.setAccessible(true);
            return String.valueOf(path.get(channel));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this JDK's file channels do not tell their paths", e);
        }
    }
}
