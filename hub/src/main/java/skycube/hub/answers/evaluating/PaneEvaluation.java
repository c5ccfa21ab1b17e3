package skycube.hub.answers.evaluating;

import java.util.List;
import java.util.Map;
import skycube.cube.NumberedKeySet;
import skycube.cube.Span;
import skycube.hub.answers.policy.WindowSites;
import skycube.hub.answers.revisions.AnswerProvenance;
import skycube.hub.answers.revisions.AnswerVersion;
import skycube.hub.answers.revisions.SiteProvenanceTable;
import skycube.hub.answers.stored.FinalAnswerStore;
import skycube.hub.answers.windows.PaneSnapshot;
import skycube.hub.answers.windows.PendingAnswer;
import skycube.hub.answers.windows.SharedPlan;
import skycube.hub.evidence.PaneMerger;
import skycube.hub.model.Answer;
import skycube.hub.model.Store;
import skycube.sql.BoundedGroups;
import skycube.sql.Plan;
import skycube.sql.Result;

/** Evaluates one window that is made of panes. Its constructor reads the hub's state, and {@link #conclude} works on that copy. */
final class PaneEvaluation {
    private final Plan plan;
    private final Span window;
    private final WindowSites windowSites;
    private final List<PaneSnapshot> panes;
    private final PaneMerger merger;
    private final AnswerCoverageList coverage;
    private final AnswerProvenance revision;

    PaneEvaluation(
            PendingAnswer pending,
            WindowSites windowSites,
            List<SitePaneCoverage> sites,
            List<PaneSnapshot> panes,
            NumberedKeySet keys) {
        SharedPlan shared = pending.sharedPlan();
        this.windowSites = windowSites;
        this.panes = panes;
        plan = shared.plan();
        window = pending.window();
        merger = new PaneMerger(
                plan, keys.snapshot(), panes.stream().map(PaneSnapshot::groups).toList());
        coverage = new AnswerCoverageList(pending, windowSites, false);
        revision = new AnswerProvenance(window.start(), false, new SiteProvenanceTable(sites.size()));
        sites.forEach(site -> revision.sites().append(site.site(), site.knowledge(shared.newestLossAt(site.site()))));
    }

    /** @param encoded what to store as the final answer. It is empty if that is not due, or too large to encode at once */
    record Outcome(AnswerVersion open, boolean isLast, List<Store.Change> encoded, PaneSteering steering) {}

    /** Any thread may call it. */
    Outcome conclude(boolean mayBeFinal) {
        BoundedGroups groups = merger.merge();
        Result result = plan.evaluate(groups);
        var answer = new Answer(
                window,
                revision.text(windowSites.writtenOff()),
                false,
                result.exact(),
                coverage.ofAnswer(result.exact()),
                windowSites.missing(),
                windowSites.writtenOff(),
                plan.outputs(),
                result,
                result.unlisted(),
                List.of(),
                List.of(),
                Map.of(),
                windowSites.withoutRecords(),
                windowSites.drained());
        boolean isLast = mayBeFinal && result.exact();
        boolean isEncoded =
                isLast && result.listing().orElseThrow().listedKeyBytes() <= Evaluation.MAX_KEY_BYTES_AT_ONCE;
        return new Outcome(
                new AnswerVersion(
                        answer,
                        revision,
                        false,
                        windowSites.open().staleSince(plan),
                        windowSites.open().freshness()),
                isLast,
                isEncoded ? FinalAnswerStore.encode(plan, answer, windowSites.fleetVersion()) : List.of(),
                new PaneSteering(plan, groups, result, panes));
    }
}
