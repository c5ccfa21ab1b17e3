package skycube.wire.vote;

import static java.util.Comparator.comparingLong;

import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * Says which windows may have a final answer, and which hub would have it. A <em>claimant</em> is a hub for as long as
 * its folder is known to be intact. It holds every final that it has shown, so it can say that a window which it
 * claimed has none. A hub whose folder may be empty, old or a copy becomes a new claimant with a new random number, and
 * nobody can vouch for its earlier claims any more.
 *
 * <p>It may hold more than was put in, but never less. A window that is claimed without cause can only be kept from a second final.
 *
 * <pre>
 * count (claimant:8 {@link FinalsFrontier})*
 * </pre>
 */
public record FinalWindowClaims(SortedMap<Long, FinalsFrontier> byClaimant) {
    /** No hub has this number. It has the claims of hubs that are unknown, or that are too many to keep apart. */
    public static final long UNKNOWN_CLAIMANT = 0;

    public static final FinalWindowClaims NONE = new FinalWindowClaims(new TreeMap<>());
    private static final int MAX_CLAIMANTS = 8;

    public FinalWindowClaims {
        var kept = new TreeMap<>(byClaimant);
        kept.values().removeIf(frontier -> frontier.end() == FinalsFrontier.NEVER);
        while (kept.size() > MAX_CLAIMANTS) {
            Map.Entry<Long, FinalsFrontier> oldest = kept.entrySet().stream()
                    .filter(claim -> claim.getKey() != UNKNOWN_CLAIMANT)
                    .min(comparingLong(claim -> claim.getValue().end()))
                    .map(Map.Entry::copyOf)
                    .orElseThrow();
            kept.remove(oldest.getKey());
            kept.merge(UNKNOWN_CLAIMANT, oldest.getValue(), FinalsFrontier::with);
        }
        byClaimant = Collections.unmodifiableSortedMap(kept);
    }

    public static FinalWindowClaims of(long claimant, FinalsFrontier frontier) {
        return new FinalWindowClaims(new TreeMap<>(Map.of(claimant, frontier)));
    }

    public FinalsFrontier madeBy(long claimant) {
        return byClaimant.getOrDefault(claimant, FinalsFrontier.NONE);
    }

    public FinalWindowClaims with(FinalWindowClaims other) {
        var joined = new TreeMap<>(byClaimant);
        other.byClaimant.forEach((claimant, frontier) -> joined.merge(claimant, frontier, FinalsFrontier::with));
        return new FinalWindowClaims(joined);
    }

    /** See {@link FinalsFrontier#limitedTo}. */
    public FinalWindowClaims limitedTo(long time, Map<String, Long> bySite) {
        var limited = new TreeMap<>(byClaimant);
        limited.replaceAll((_, frontier) -> frontier.limitedTo(time, bySite));
        return new FinalWindowClaims(limited);
    }

    /** See {@link FinalsFrontier#raisedTo}. */
    public FinalWindowClaims raisedTo(Map<String, Long> bySite) {
        var raised = new TreeMap<>(byClaimant);
        raised.replaceAll((_, frontier) -> frontier.raisedTo(bySite));
        return new FinalWindowClaims(raised);
    }

    public boolean isEmpty() {
        return byClaimant.isEmpty();
    }

    /** No claimed window ends later. */
    public long latestEnd() {
        return byClaimant.values().stream().mapToLong(FinalsFrontier::end).max().orElse(FinalsFrontier.NEVER);
    }

    public void write(ByteWriter out) {
        out.list(byClaimant.entrySet(), claim -> claim.getValue().write(out.fixed(claim.getKey())));
    }

    public static FinalWindowClaims read(ByteReader in) {
        var byClaimant = new TreeMap<Long, FinalsFrontier>();
        for (int left = in.below(MAX_CLAIMANTS + 1); left > 0; left--) {
            byClaimant.put(in.fixed(), FinalsFrontier.read(in));
        }
        return new FinalWindowClaims(byClaimant);
    }
}
