package skycube.wire.vote;

import java.util.Comparator;

/**
 * Orders the attempts to change one version of the fleet.
 *
 * @param nonce is drawn at random for each attempt, so that a hub which has lost its disk never uses a ballot twice
 */
public record Ballot(long round, long nonce) implements Comparable<Ballot> {
    private static final Comparator<Ballot> ORDER =
            Comparator.comparingLong(Ballot::round).thenComparingLong(Ballot::nonce);

    @Override
    public int compareTo(Ballot other) {
        return ORDER.compare(this, other);
    }
}
