package skycube.hub.answers.policy;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import skycube.cube.Now;
import skycube.hub.answers.revisions.AnswerFreshnessCheck;
import skycube.sql.Plan;

/** What is known of the sites that have yet to complete one window. Only the {@code WindowSitesFinder} that makes it changes it. */
public final class IncompleteSites {
    private final BitSet numbers = new BitSet();
    private final Set<String> unfollowed = new HashSet<>();
    private final List<String> sitesWithCuts = new ArrayList<>();
    private final LongList cuts = new LongArrayList();
    private final Map<String, Integer> silentProducers = new HashMap<>();
    private long oldestCut = Long.MAX_VALUE;
    private long owedSince = Long.MAX_VALUE;

    /** @param isFollowed whether the site will report the window, up to its seal, without being asked */
    public void add(String site, int number, boolean isFollowed, int silentProducerCount) {
        numbers.set(number);
        if (!isFollowed) {
            unfollowed.add(site);
        }
        if (silentProducerCount > 0) {
            silentProducers.put(site, silentProducerCount);
        }
    }

    /** The site becomes overdue 15 s after that elapsed time. */
    public void addCut(String site, long at) {
        sitesWithCuts.add(site);
        cuts.add(at);
    }

    /** The site may have saved batches since its cut, and owes them since its return from an outage. Both are elapsed times. */
    public void noteOwedSince(long cutAt, long returnedAt) {
        oldestCut = Math.min(oldestCut, cutAt);
        owedSince = Math.min(owedSince, Math.max(cutAt, returnedAt));
    }

    /** By their numbers. */
    public BitSet numbers() {
        return numbers;
    }

    public boolean mustBeAsked(String site) {
        return unfollowed.contains(site);
    }

    public int silentProducersOf(String site) {
        return silentProducers.getOrDefault(site, 0);
    }

    public AnswerFreshnessCheck freshness() {
        return new AnswerFreshnessCheck(sitesWithCuts, cuts);
    }

    /**
     * When the oldest batch may have been saved that is owed and not covered. A ranking is narrow after a round of replies, so it
     * counts from a site's return. A listing may need more than a starved link will bring.
     */
    public long staleSince(Plan plan) {
        long since = plan.listsAll() ? oldestCut : owedSince;
        return since == Long.MAX_VALUE ? Now.LONG_AGO : since;
    }
}
