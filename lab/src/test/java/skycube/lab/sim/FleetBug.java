package skycube.lab.sim;

import static skycube.lab.sim.judge.Promise.ANSWERS_MIX_NOTHING;
import static skycube.lab.sim.judge.Promise.FINALS_ARE_EQUAL;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import skycube.hub.model.HubParts;
import skycube.hub.model.Store;
import skycube.lab.sim.Action.Kind;
import skycube.lab.sim.judge.Promise;
import skycube.lab.sim.world.Seams;
import skycube.site.ControlLog;
import skycube.site.uplink.Uplink;
import skycube.wire.LogHistory;
import skycube.wire.VoteReply;
import skycube.wire.VoteRequest;
import skycube.wire.vote.LogMark;
import skycube.wire.vote.LogTrail;

/** Bugs that only an operator's actions bring out, planted between the product's parts. */
enum FleetBug implements Seams {
    /** Every log of a site claims to be the same, so that a hub cannot see a fork. */
    A_SITE_HIDES_ITS_NEW_LOG(ANSWERS_MIX_NOTHING, Kind.RESTORE_SITE) {
        @Override
        public Uplink.Parts uplink(Uplink.Parts parts) {
            return Tampering.replace(
                    inOneEpoch(parts),
                    ControlLog.class,
                    Tampering.changing(
                            ControlLog.class,
                            withAllMarksAlike(parts.catalog()),
                            "newestMark",
                            (LogMark mark) -> mark.equals(LogMark.NONE) ? mark : markAt(mark.sealedBefore())));
        }
    },
    /** It then makes them again, and after a write-off they come out otherwise. */
    A_HUB_FORGETS_ITS_FINALS_AT_A_RESTART(FINALS_ARE_EQUAL, Kind.WRITE_OFF) {
        @Override
        public HubParts hub(HubParts parts) {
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

    private static ControlLog withAllMarksAlike(ControlLog log) {
        return Tampering.around(
                ControlLog.class,
                log,
                "vote",
                (arguments, real) -> arguments[0] instanceof VoteRequest.ReadLog(long id, var times)
                        ? CompletableFuture.completedFuture(new VoteReply.LogRead(
                                id,
                                0,
                                new LogTrail(
                                        times.stream().map(FleetBug::markAt).toList())))
                        : real.get());
    }

    private static LogMark markAt(long time) {
        return new LogMark(time, 1);
    }

    Promise breaks() {
        return breaks;
    }

    boolean canShowIn(Scenario scenario) {
        return scenario.actions().stream().anyMatch(action -> action.kind() == needs);
    }
}
