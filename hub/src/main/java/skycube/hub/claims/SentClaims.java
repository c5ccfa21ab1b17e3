package skycube.hub.claims;

import java.util.List;
import java.util.random.RandomGenerator;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.wire.vote.FinalWindowClaims;
import skycube.wire.vote.FinalsFrontier;

/**
 * Stores the number under which this hub {@linkplain FinalWindowClaims claims}, and every claim that it has sent to a
 * voter. If the voters that have its claims are written off unheard, this copy replaces theirs.
 *
 * <pre>
 * 'K'     claimant:8 claims
 * </pre>
 */
public final class SentClaims {
    private static final byte[] KEY = StoreTable.SENT_CLAIMS.prefix();

    private final Store store;
    private final RandomGenerator random;
    private long claimant = FinalWindowClaims.UNKNOWN_CLAIMANT;
    private FinalWindowClaims claims = FinalWindowClaims.NONE;

    SentClaims(Store store, RandomGenerator random) {
        this.store = store;
        this.random = random;
        if (store.get(KEY) instanceof byte[] stored) {
            var in = new ByteReader(stored);
            claimant = in.fixed();
            claims = FinalWindowClaims.read(in);
        }
        if (claimant == FinalWindowClaims.UNKNOWN_CLAIMANT || !store.isKnownCurrent()) {
            renewClaimant();
        }
    }

    public long claimant() {
        return claimant;
    }

    public FinalWindowClaims all() {
        return claims;
    }

    /** Call it before the claim is sent. */
    void add(FinalsFrontier frontier) {
        claims = claims.with(FinalWindowClaims.of(claimant, frontier));
        save();
    }

    void renewClaimant() {
        claimant = random.nextLong() | 1; // An odd number is never that of the unknown claimant.
        save();
    }

    private void save() {
        var out = new ByteWriter().fixed(claimant);
        claims.write(out);
        store.write(List.of(new Store.Put(KEY, out.toArray())));
        store.sync();
    }
}
