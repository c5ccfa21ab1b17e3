package skycube.lab.sim;

import static skycube.lab.sim.judge.Promise.ANSWERS_MIX_NOTHING;
import static skycube.lab.sim.judge.Promise.FINALS_ARE_EQUAL;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import skycube.hub.model.HubDependencies;
import skycube.hub.model.Store;
import skycube.lab.sim.OperatorAction.Kind;
import skycube.lab.sim.judge.Promise;
import skycube.lab.sim.world.TestHooks;
import skycube.site.CatalogAndVoteLog;
import skycube.site.uplink.Uplink;
import skycube.wire.LogHistory;
import skycube.wire.VoteReply;
import skycube.wire.VoteRequest;
import skycube.wire.vote.SealDigest;
import skycube.wire.vote.SealDigestHistory;

/** Bugs that only an operator's actions bring out, planted between the product's parts. */
enum FleetBug implements TestHooks {
    /** Every log of a site claims to be the same, so that a hub cannot see a fork. */
    A_SITE_HIDES_ITS_NEW_LOG(ANSWERS_MIX_NOTHING, Kind.RESTORE_SITE) {
        @Override
        public Uplink.Parts uplink(Uplink.Parts parts) {
            return Tampering.replace(
                    inOneEpoch(parts),
                    CatalogAndVoteLog.class,
                    Tampering.changing(
                            CatalogAndVoteLog.class,
                            withAllMarksAlike(parts.catalog()),
                            "newestMark",
                            (SealDigest sealDigest) -> sealDigest.equals(SealDigest.NONE)
                                    ? sealDigest
                                    : markAt(sealDigest.sealedBefore())));
        }
    },
    /** It then makes them again, and after a write-off they come out otherwise. */
    A_HUB_FORGETS_ITS_FINALS_AT_A_RESTART(FINALS_ARE_EQUAL, Kind.WRITE_OFF) {
        @Override
        public HubDependencies hub(HubDependencies parts) {
            parts.store().write(List.of(new Store.Delete(new byte[] {'f'}), new Store.Delete(new byte[] {'p'})));
            return parts;
        }
    };

    private final Promise breaks;
    private final Kind needs;

    FleetBug(Promise breaks, Kind needs) {
        this.breaks = breaks;
        this.needs = needs;
    }

    /** The same uplink, for a log that never begins a second epoch. */
    static Uplink.Parts inOneEpoch(Uplink.Parts parts) {
        LogHistory always = LogHistory.EMPTY.with(new LogHistory.Epoch(1, 0, 0, 0, false));
        return new Uplink.Parts(
                parts.layout(),
                parts.site(),
                parts.cube(),
                parts.catalog(),
                parts.demands(),
                parts.leadingTerm(),
                () -> always,
                parts.dialer(),
                parts.tunnels(),
                parts.codec(),
                parts.budget(),
                parts.random(),
                parts.memoryBytes(),
                parts.outboxes(),
                parts.clock());
    }

    private static CatalogAndVoteLog withAllMarksAlike(CatalogAndVoteLog log) {
        return Tampering.around(
                CatalogAndVoteLog.class,
                log,
                "vote",
                (arguments, real) -> arguments[0] instanceof VoteRequest.ReadLog(long id, var times)
                        ? CompletableFuture.completedFuture(new VoteReply.LogRead(
                                id,
                                0,
                                new SealDigestHistory(
                                        times.stream().map(FleetBug::markAt).toList())))
                        : real.get());
    }

    private static SealDigest markAt(long time) {
        return new SealDigest(time, 1);
    }

    Promise breaks() {
        return breaks;
    }

    boolean canShowIn(Scenario scenario) {
        return scenario.actions().stream().anyMatch(action -> action.kind() == needs);
    }
}
