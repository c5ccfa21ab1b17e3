package skycube.hub.answers.copying;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import skycube.cube.Span;
import skycube.hub.answers.stored.FinalAnswerStore;
import skycube.hub.answers.windows.SharedPlan;

/** Remembers how far the copies of large finals had come when they were interrupted, so that the next try goes on from there. */
final class InterruptedCopies {
    /** The oldest is forgotten first. Each holds a heading. */
    private static final int MOST = 64;

    private record Key(SharedPlan sharedPlan, Span window) {}

    @SuppressWarnings("ArrayRecordComponent")
    private record Progress(byte[] heading, int nextPart, int firstPartHash) {}

    private final FinalAnswerStore finals;
    private final SequencedMap<Key, Progress> byWindow = new LinkedHashMap<>();

    InterruptedCopies(FinalAnswerStore finals) {
        this.finals = finals;
    }

    /** @param nextPart the parts from 1 up to this one are stored */
    void add(SharedPlan sharedPlan, Span window, byte[] heading, int nextPart) {
        var key = new Key(sharedPlan, window);
        if (nextPart > 1) {
            byWindow.putLast(key, new Progress(heading, nextPart, Arrays.hashCode(storedPart(key, 1))));
        }
        if (byWindow.size() > MOST) {
            byWindow.pollFirstEntry();
        }
    }

    /** The first part that a copy with that heading lacks. It is 1 unless the same answer's parts are still in the store. */
    int takeNextPart(SharedPlan sharedPlan, Span window, byte[] heading) {
        var key = new Key(sharedPlan, window);
        return byWindow.remove(key) instanceof Progress progress
                        && Arrays.equals(progress.heading, heading)
                        && storedPart(key, 1) instanceof byte[] first
                        && Arrays.hashCode(first) == progress.firstPartHash
                        && storedPart(key, progress.nextPart - 1) != null
                ? progress.nextPart
                : 1;
    }

    /** Call it in each turn, since this hub's own parts of an answer take the place of copied ones. */
    void forgetOutdated() {
        byWindow.keySet()
                .removeIf(key -> key.sharedPlan.queries().isEmpty()
                        || FinalsCopier.isBeingAssembled(key.sharedPlan, key.window));
    }

    void clear() {
        byWindow.clear();
    }

    private byte @Nullable [] storedPart(Key key, int part) {
        return finals.part(key.sharedPlan.plan().fingerprint(), key.window, part);
    }
}
