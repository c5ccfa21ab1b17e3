package skycube.hub.model;

import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides what an unexpected exception costs a hub. One in a read, a stream, a rule or one query's background work ends only that, and is counted
 * and reported. One of the disk, or one in a {@link #write}, stops the hub, since its state may then be half changed. Safe for any thread.
 */
public final class FailureBoundary {
    public enum Kind {
        WINDOW,
        REQUEST,
        STREAM,
        RULE,
        BACKGROUND_TASK
    }

    /** @param subject what has failed, such as a query's name */
    public record Failure(Kind kind, String subject, RuntimeException cause) {}

    private final AtomicLongArray counts = new AtomicLongArray(Kind.values().length);
    private final FailingRules rules = new FailingRules();
    private volatile @Nullable Throwable failedWrite;

    private volatile Consumer<Failure> listener = failure -> {
        throw failure.cause();
    };

    /** Sets where the failures go that the hub survives. Without a listener they are thrown. */
    public void listen(Consumer<Failure> next) {
        listener = next;
    }

    /** Does work for the hub's thread. If that fails in a way that the hub survives, it is reported, and the result is the fallback's. */
    public <R> R confine(Kind kind, String subject, Supplier<R> work, Supplier<R> fallback) {
        try {
            return work.get();
        } catch (RuntimeException | StackOverflowError failure) {
            requireSound();
            if (isAboutDisk(failure)) {
                throw failure;
            }
            report(kind, subject, failure);
            return fallback.get();
        }
    }

    /** As {@link #confine}, for work without a result. */
    public boolean succeeds(Kind kind, String subject, Runnable work) {
        Supplier<Boolean> done = () -> {
            work.run();
            return true;
        };
        return confine(kind, subject, done, () -> false);
    }

    /** For a failure that the caller has caught, in work that changes none of the hub's state. */
    public void report(Kind kind, String subject, Throwable failure) {
        counts.incrementAndGet(kind.ordinal());
        listener.accept(new Failure(
                kind, subject, failure instanceof RuntimeException cause ? cause : new IllegalStateException(failure)));
    }

    /** How many failures of that kind the hub has survived. */
    public long total(Kind kind) {
        return counts.get(kind.ordinal());
    }

    public FailingRules rules() {
        return rules;
    }

    /** Makes a change that must be whole. If it fails the hub stops, even if a caller or a future swallows the exception. */
    public void write(Runnable change) {
        try {
            change.run();
        } catch (RuntimeException | Error failure) {
            failedWrite = failure;
            throw failure;
        }
    }

    /** Throws the failure of a {@link #write}, if there has been one. */
    public void requireSound() {
        if (failedWrite instanceof Throwable failure) {
            throw failure instanceof RuntimeException cause ? cause : new IllegalStateException(failure);
        }
    }

    static boolean isAboutDisk(@Nullable Throwable failure) {
        return failure instanceof UncheckedIOException || (failure != null && isAboutDisk(failure.getCause()));
    }
}
