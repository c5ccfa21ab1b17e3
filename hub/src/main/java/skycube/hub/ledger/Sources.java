package skycube.hub.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.wire.Chain;

/**
 * The frames that went into one {@link SiteTotals}. The last source is that of the chain which the totals follow. It changes with each
 * report, so it is kept in fields: a million long-lived objects that each got a new one every second would keep the collector busy.
 */
final class Sources {
    private List<Source> earlier = List.of();
    private @Nullable Chain chain;
    private long firstFrame;
    private long lastFrame;

    int size() {
        return chain == null ? 0 : earlier.size() + 1;
    }

    boolean endWith(Chain other) {
        return other.equals(chain);
    }

    List<Source> toList() {
        if (chain == null) {
            return List.of();
        }
        var last = new Source(chain, firstFrame, lastFrame);
        return earlier.isEmpty()
                ? List.of(last)
                : Stream.concat(earlier.stream(), Stream.of(last)).toList();
    }

    void set(List<Source> all) {
        if (!all.isEmpty()) {
            earlier = List.copyOf(all.subList(0, all.size() - 1));
            chain = all.getLast().chain();
            firstFrame = all.getLast().firstFrame();
            lastFrame = all.getLast().lastFrame();
        }
    }

    void onFrame(Chain speaking, long frame) {
        if (endWith(speaking)) {
            firstFrame = Math.min(firstFrame, frame);
            lastFrame = Math.max(lastFrame, frame);
        } else {
            earlier = toList();
            chain = speaking;
            firstFrame = frame;
            lastFrame = frame;
        }
    }

    /** Adds frames that the other hub has had. The last source stays that of the same chain. */
    void learn(Source source) {
        var all = new ArrayList<>(toList());
        if (all.stream().noneMatch(source::overlaps)) {
            all.addFirst(source);
        }
        all.replaceAll(mine -> mine.overlaps(source) ? mine.joinedWith(source) : mine);
        set(all);
    }
}
