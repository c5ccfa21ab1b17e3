package skycube.hub.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.wire.FrameChainId;

/**
 * The frames that went into one {@link SiteTotals}. The last source is that of the chain which the totals follow. It changes with each
 * report, so it is kept in fields: a million long-lived objects that each got a new one every second would keep the collector busy.
 */
final class SourceFramesList {
    private List<SourceFrames> earlier = List.of();
    private @Nullable FrameChainId chain;
    private long firstFrame;
    private long lastFrame;

    int size() {
        return chain == null ? 0 : earlier.size() + 1;
    }

    boolean endWith(FrameChainId other) {
        return other.equals(chain);
    }

    List<SourceFrames> toList() {
        if (chain == null) {
            return List.of();
        }
        var last = new SourceFrames(chain, firstFrame, lastFrame);
        return earlier.isEmpty()
                ? List.of(last)
                : Stream.concat(earlier.stream(), Stream.of(last)).toList();
    }

    void set(List<SourceFrames> all) {
        if (!all.isEmpty()) {
            earlier = List.copyOf(all.subList(0, all.size() - 1));
            chain = all.getLast().chain();
            firstFrame = all.getLast().firstFrame();
            lastFrame = all.getLast().lastFrame();
        }
    }

    void onFrame(FrameChainId speaking, long frame) {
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
    void learn(SourceFrames source) {
        var all = new ArrayList<>(toList());
        if (all.stream().noneMatch(source::overlaps)) {
            all.addFirst(source);
        }
        all.replaceAll(mine -> mine.overlaps(source) ? mine.joinedWith(source) : mine);
        set(all);
    }
}
