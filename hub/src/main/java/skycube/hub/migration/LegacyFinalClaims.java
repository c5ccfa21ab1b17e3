package skycube.hub.migration;

import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;
import skycube.wire.vote.FinalWindowClaims;
import skycube.wire.vote.FinalsFrontier;

/** Stands in for the claims that an earlier release did not make, in the first vote on its fleet. */
public final class LegacyFinalClaims {
    private static final byte[] FOUND_OLD_KEY = StoreTable.FORGOTTEN_FINALS.prefix();

    private final Store store;

    public LegacyFinalClaims(Store store) {
        this.store = store;
    }

    /** This hub's disk lacks that fleet of an earlier release, so it may lack that release's finals too. */
    public void onDiskFoundOld(long time) {
        store.write(List.of(
                new Store.Put(FOUND_OLD_KEY, new ByteWriter().signed(time).toArray())));
    }

    /**
     * The claimant has whatever has ended by now, and a lost disk had whatever had ended when it was lost. But that release kept
     * notes on the finals that a write-off may cost. Without any, the windows that still wait for one can be made.
     */
    public FinalWindowClaims claims(Fleet fleet, long claimant, long time, long diskLostAt) {
        long suspected = suspectedUpTo();
        var lostUpTo = new TreeMap<String, Long>();
        for (FleetSite site : fleet.sites()) {
            site.writeOff()
                    .ifPresent(off ->
                            lostUpTo.put(site.name(), Math.max(off.lostUpTo(), Math.min(off.heardUpTo(), suspected))));
        }
        return FinalWindowClaims.of(claimant, FinalsFrontier.everythingBy(time))
                .with(FinalWindowClaims.of(
                        FinalWindowClaims.UNKNOWN_CLAIMANT, new FinalsFrontier(diskLostAt, lostUpTo)));
    }

    private long suspectedUpTo() {
        var wasAway = new AtomicBoolean();
        Stream.of(StoreTable.MISSED_REPORTS, StoreTable.HIDDEN_SITES)
                .forEach(table -> store.scan(table.prefix(), (_, _) -> wasAway.set(true)));
        if (wasAway.get() || store.isKnownOld()) {
            return Long.MAX_VALUE;
        }
        return store.get(FOUND_OLD_KEY) instanceof byte[] upTo ? new ByteReader(upTo).signed() : Long.MIN_VALUE;
    }
}
