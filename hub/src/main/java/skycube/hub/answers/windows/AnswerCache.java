package skycube.hub.answers.windows;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import skycube.cube.Now;
import skycube.hub.answers.revisions.AnswerFreshnessCheck;
import skycube.hub.answers.revisions.AnswerVersion;
import skycube.hub.model.Answer;

/**
 * Keeps the answers that a followed query has lately shown, for readers on other threads. They then need not wait for
 * the hub's thread, which the sites' frames can keep busy for a second at a time.
 */
public final class AnswerCache {
    private static final long KEEP_MILLIS = 30_000;

    private record Item(Answer answer, AnswerFreshnessCheck freshness, long shownAt) {}

    private final Map<Long, Item> byStart = new ConcurrentHashMap<>();
    private long now;

    /** The newest answer for the window, unless it has grown too old. Any thread may ask. */
    public Optional<Answer> get(long start, Now time) {
        return Optional.ofNullable(byStart.get(start))
                .filter(item -> !item.freshness.hasEnded(time))
                .map(Item::answer);
    }

    /** Must come before anyone else is shown the answer, or a reader could go back from it. */
    void put(AnswerVersion shown) {
        byStart.put(shown.answer().window().start(), new Item(shown.answer(), shown.freshness(), now));
    }

    void remove(long start) {
        byStart.remove(start);
    }

    public void clear() {
        byStart.clear();
    }

    void poll(boolean isKeptFresh, Now time) {
        now = time.elapsed();
        byStart.values().removeIf(item -> !isKeptFresh || time.since(item.shownAt) > KEEP_MILLIS);
    }
}
