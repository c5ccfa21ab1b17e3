package skycube.lab.sim;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import skycube.cube.SiteLocation;
import skycube.hub.model.Answer;
import skycube.lab.sim.judge.ReferenceFinalJudge;
import skycube.lab.sim.judge.ReferenceLedger;
import skycube.lab.sim.world.TestHooks;
import skycube.site.uplink.Uplink;
import skycube.wire.ClusterLayout;
import skycube.wire.FrameCodec;
import skycube.wire.Report;

/**
 * Gives a {@link ReferenceLedger} each report that a site puts into a frame, and has each final compared with it. It does
 * not touch the hubs, so it holds however they are built. No operator may change the scenario's fleet.
 */
class ReferenceLedgerCheck implements TestHooks, Simulation.Audience {
    private final ReferenceLedger ledger = new ReferenceLedger();
    private final Map<String, ReferenceFinalJudge> judges = new HashMap<>();
    private long valuesCompared;

    ReferenceLedgerCheck(Scenario scenario) {
        List<SiteLocation> places = scenario.layout().sites().stream()
                .map(ClusterLayout.Site::place)
                .toList();
        for (StandingQuery query : scenario.queries()) {
            judges.put(
                    "q" + judges.size(),
                    new ReferenceFinalJudge(ledger, query.question(), query.slideMillis(), places));
        }
    }

    long valuesCompared() {
        return valuesCompared;
    }

    @Override
    public Uplink.Parts uplink(Uplink.Parts parts) {
        return Tampering.replace(
                parts,
                FrameCodec.class,
                Tampering.changing(
                        FrameCodec.class,
                        parts.codec(),
                        "encoder",
                        (FrameCodec.Encoder real) ->
                                tapped(real, ledger.beginChain(parts.site().name()))));
    }

    /** A query that had to be put again has a suffix in its name. */
    @Override
    public void onAnswer(String query, Answer answer, long now) {
        if (answer.isFinal()) {
            valuesCompared += judges.get(query.replaceFirst("_.*", "")).check(answer);
        }
    }

    private static FrameCodec.Encoder tapped(FrameCodec.Encoder real, Consumer<Report> tap) {
        return Tampering.around(FrameCodec.Encoder.class, real, "add", (arguments, add) -> {
            tap.accept((Report) arguments[0]);
            return add.get();
        });
    }
}
