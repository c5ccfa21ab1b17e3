package skycube.hub.answers.evaluating;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import skycube.cube.Now;
import skycube.hub.answers.policy.HubKnowledge;
import skycube.hub.links.SiteStanding;
import skycube.hub.model.SiteNumbers;
import skycube.wire.FrameChainId;

/** Finds the sites of which something has changed that answers depend on, and that no report tells of. */
public final class SiteChangeDetector {
    private record State(
            FrameChainId chain,
            boolean isReachable,
            boolean isSpeaking,
            boolean isLed,
            boolean hasFreshNews,
            boolean hasSilentProducers) {}

    private final SiteNumbers numbers;
    private final Map<String, State> states = new HashMap<>();
    private final BitSet speaking = new BitSet();
    private long changedAt = Now.LONG_AGO;

    public SiteChangeDetector(SiteNumbers numbers) {

        this.numbers = numbers;
    }

    /** The sites whose frames are coming. The caller must not change it. */
    BitSet speaking() {
        return speaking;
    }

    /** When any site last changed. */
    long changedAt() {
        return changedAt;
    }

    /** Returns the sites that have changed since the last call. */
    public BitSet take(HubKnowledge hub) {
        var changed = new BitSet();
        for (SiteStanding site : hub.sites().active()) {
            var state = new State(
                    site.chain().id(),
                    site.isReachable(),
                    site.isSpeaking(),
                    site.leads(),
                    site.contact().hasFreshNews(),
                    site.progress().silentProducers() > 0);
            if (!state.equals(states.get(site.name()))) {
                states.put(site.name(), state);
                changed.set(numbers.of(site.name()));
                speaking.set(numbers.of(site.name()), state.isSpeaking);
                changedAt = hub.now().elapsed();
            }
        }
        return changed;
    }
}
