package skycube.app.hub;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.LongSupplier;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerFollower;

/**
 * What a stream has yet to send of one query: the newest revision of each window, in the order in which the windows changed. So a
 * slow reader skips revisions, but no final one, since nothing follows that. One that falls far behind is cut off.
 */
final class UnsentRevisions implements AnswerFollower {
    static final long MAX_LAG_MILLIS = 60_000;

    /** @param since when its window began to wait, whatever revisions came later */
    private record Letter(Answer answer, long since) {}

    private final LongSupplier elapsed;
    private final Runnable disconnect;
    private final ReentrantLock lock = new ReentrantLock();

    private final LinkedHashMap<Span, Letter> waiting = new LinkedHashMap<>();
    /** The starts of the windows whose final answers have come and were not taken. Closing does not clear it. */
    private final SortedSet<Long> untakenFinals = new TreeSet<>();

    private volatile Runnable onChange = () -> {};
    private long settledBefore;
    private volatile boolean open = true;
    private volatile boolean ended;
    private volatile boolean failed;
    private volatile long unfinishedFrom;

    /** @param disconnect must not block */
    UnsentRevisions(LongSupplier elapsed, Runnable disconnect) {
        this.elapsed = elapsed;
        this.disconnect = disconnect;
    }

    @Override
    public void onBegin(long start) {
        unfinishedFrom = start;
    }

    long unfinishedFrom() {
        return unfinishedFrom;
    }

    @Override
    public void onSettled(long before) {
        change(() -> settledBefore = open ? before : settledBefore);
    }

    /** A reader that has all that was taken misses no final answer if it resumes at the window that starts then. */
    long resumeFrom() {
        lock.lock();
        try {
            return untakenFinals.isEmpty() ? settledBefore : Math.min(settledBefore, untakenFinals.first());
        } finally {
            lock.unlock();
        }
    }

    @Override
    public void onAnswer(Answer answer) {
        long now = elapsed.getAsLong();
        change(() -> {
            if (open
                    && !waiting.isEmpty()
                    && now - waiting.firstEntry().getValue().since() > MAX_LAG_MILLIS) {
                close();
                disconnect.run();
            } else if (open) {
                waiting.merge(answer.window(), new Letter(answer, now), (old, _) -> new Letter(answer, old.since()));
                if (answer.isFinal()) {
                    untakenFinals.add(answer.window().start());
                }
            }
        });
    }

    @Override
    public void onEnd() {
        change(() -> ended = true);
    }

    @Override
    public void onDisconnect() {
        close();
    }

    @Override
    public void onFailure() {
        failed = true;
        close();
    }

    boolean hasFailed() {
        return failed;
    }

    @Override
    public boolean isOpen() {
        return open;
    }

    boolean hasEnded() {
        return ended;
    }

    void close() {
        change(() -> {
            open = false;
            waiting.clear();
        });
    }

    /** The listener runs at once, and then whenever an answer comes or the mailbox ends. It must not block. */
    void listen(Runnable listener) {
        onChange = listener;
        listener.run();
    }

    /** The windows with something to send. */
    List<Span> due() {
        lock.lock();
        try {
            return List.copyOf(waiting.keySet());
        } finally {
            lock.unlock();
        }
    }

    /**
     * Takes the window's newest revision, unless the function makes nothing of it. The function may be slow: the hub's
     * thread does not wait for it, and a revision that comes meanwhile stays to be taken next.
     */
    <T> Optional<T> take(Span window, Function<Answer, Optional<T>> use) {
        Letter letter;
        lock.lock();
        try {
            letter = waiting.get(window);
        } finally {
            lock.unlock();
        }
        if (letter == null) {
            return Optional.empty();
        }
        Optional<T> taken = use.apply(letter.answer());
        taken.ifPresent(_ -> change(() -> remove(letter)));
        return taken;
    }

    private void remove(Letter taken) {
        Span window = taken.answer().window();
        waiting.computeIfPresent(
                window, (_, newest) -> newest == taken ? null : new Letter(newest.answer(), elapsed.getAsLong()));
        if (taken.answer().isFinal()) {
            untakenFinals.remove(window.start());
        }
    }

    private void change(Runnable how) {
        lock.lock();
        try {
            how.run();
        } finally {
            lock.unlock();
        }
        onChange.run();
    }
}
