package skycube.wire.vote;

import static java.util.Comparator.comparingLong;

import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * Which windows may have a final answer, and who would have it. A <i>claimant</i> is one unbroken life of one hub's folder. It
 * holds every final that it has shown, so it can say that a window which it claimed has none. A hub whose folder may be empty, old
 * or a copy begins a new life under a new random number, and nobody speaks for its earlier claims any more.
 *
 * <p>It may hold more than was put in, but never less. A window that is claimed without cause can only be kept from a second final.
 *
 * <pre>
 * count (claimant:8 {@link Frontier})*
 * </pre>
 */
public record Claims(SortedMap<Long, Frontier> byClaimant) {
    /** No hub has this number. It has the claims of hubs that are unknown, or that are too many to keep apart. */
    public static final long UNKNOWN_CLAIMANT = 0;

    public static final Claims NONE = new Claims(new TreeMap<>());
    private static final int MAX_CLAIMANTS = 8;

    public Claims {
        var kept = new TreeMap<>(byClaimant);
        kept.values().removeIf(frontier -> frontier.end() == Frontier.NEVER);
        while (kept.size() > MAX_CLAIMANTS) {
            Map.Entry<Long, Frontier> oldest = kept.entrySet().stream()
                    .filter(claim -> claim.getKey() != UNKNOWN_CLAIMANT)
                    .min(comparingLong(claim -> claim.getValue().end()))
                    .map(Map.Entry::copyOf)
                    .orElseThrow();
            kept.remove(oldest.getKey());
            kept.merge(UNKNOWN_CLAIMANT, oldest.getValue(), Frontier::with);
        }
        byClaimant = Collections.unmodifiableSortedMap(kept);
    }

    public static Claims of(long claimant, Frontier frontier) {
        return new Claims(new TreeMap<>(Map.of(claimant, frontier)));
    }

    public Frontier madeBy(long claimant) {
        return byClaimant.getOrDefault(claimant, Frontier.NONE);
    }

    public Claims with(Claims other) {
        var joined = new TreeMap<>(byClaimant);
        other.byClaimant.forEach((claimant, frontier) -> joined.merge(claimant, frontier, Frontier::with));
        return new Claims(joined);
    }

    /** See {@link Frontier#limitedTo}. */
    public Claims limitedTo(long time, Map<String, Long> bySite) {
        var limited = new TreeMap<>(byClaimant);
        limited.replaceAll((_, frontier) -> frontier.limitedTo(time, bySite));
        return new Claims(limited);
    }

    public boolean isEmpty() {
        return byClaimant.isEmpty();
    }

    /** No claimed window ends later. */
    public long latestEnd() {
        return byClaimant.values().stream().mapToLong(Frontier::end).max().orElse(Frontier.NEVER);
    }

    public void write(ByteWriter out) {
        out.list(byClaimant.entrySet(), claim -> claim.getValue().write(out.fixed(claim.getKey())));
    }

    public static Claims read(ByteReader in) {
        var byClaimant = new TreeMap<Long, Frontier>();
        for (int left = in.below(MAX_CLAIMANTS + 1); left > 0; left--) {
            byClaimant.put(in.fixed(), Frontier.read(in));
        }
        return new Claims(byClaimant);
    }
}
