package skycube.hub.answers.evaluating;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.NumberedKeySet;
import skycube.cube.Schema;
import skycube.hub.answers.policy.Hold;
import skycube.hub.answers.policy.WindowSites;
import skycube.hub.answers.revisions.AnswerVersion;
import skycube.hub.answers.stored.FinalAnswerStore;
import skycube.hub.answers.windows.PendingAnswer;
import skycube.hub.asks.DecidingGroups;
import skycube.hub.asks.OpenWindowSteering;
import skycube.hub.asks.PercentileBandPlanner;
import skycube.hub.asks.RankSearches;
import skycube.hub.asks.RefinementRound;
import skycube.hub.evidence.BoundsMerger;
import skycube.hub.evidence.BundleSlice;
import skycube.hub.evidence.CoarseGroupBounds;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.ledger.WindowSnapshot;
import skycube.hub.model.Answer;
import skycube.hub.model.Store;
import skycube.sql.BoundedGroups;
import skycube.sql.DetachedRows;
import skycube.sql.Plan;
import skycube.sql.Result;
import skycube.sql.Row;
import skycube.sql.Rows;
import skycube.wire.OrderMessage.Ask;
import skycube.wire.SendThreshold;

/**
 * Evaluates one pending answer once, in three steps: {@link #gather} copies what it needs from a snapshot,
 * {@link #conclude} works on that copy in the background, and {@link #asks} says what is still needed.
 */
public final class Evaluation {
    /** A final answer whose rows have longer keys than this together is left to the {@code LargeFinalBuilder} to store. */
    static final long MAX_KEY_BYTES_AT_ONCE = 8 << 20;

    private static final int PROMISED_ROWS = 100;
    /** In a full window, more groups than this are not asked about their percentiles one by one. */
    private static final int MOST_SPLIT_GROUPS = 4_000;

    /** A rough measure of work that reads no clock. */
    private static final long CELLS_PER_MILLISECOND = 20_000;

    /**
     * @param encoded what to store if the answer is final; otherwise empty
     * @param awaitsStoring whether the answer would be final, but is too large to encode at once
     */
    public record Conclusion(
            AnswerVersion shown,
            Result result,
            DecidingGroups deciding,
            List<Store.Change> encoded,
            boolean awaitsStoring) {}

    private final PendingAnswer pending;
    private final Plan plan;
    private final WindowSites windowSites;

    private final BoundsMerger evidence;
    private final RankSearches ranks;
    private final Optional<BoundedGroups> rollups;
    private final AnswerCoverageList coverage;

    private final SiteSummary summary;
    private final List<String> withoutRecords;
    private final long[] totals;
    private final long cells;
    private final long groupCells;

    /** The sites send all of a bundle unasked, so its members steer nothing. */
    private final boolean isBundled;

    private final Optional<Hold> holdOnFinal;
    private @Nullable Conclusion conclusion;

    private Evaluation(
            PendingAnswer pending,
            Schema schema,
            NumberedKeySet keys,
            Optional<BundleSlice> slice,
            SiteSummary summary,
            Optional<Hold> holdOnFinal) {
        this.holdOnFinal = holdOnFinal;
        this.pending = pending;
        this.summary = summary;
        windowSites = summary.sites();

        plan = pending.sharedPlan().plan();
        isBundled = slice.isPresent();
        evidence = slice.map(rows -> new BoundsMerger(plan, rows, windowSites.contributions()))
                .orElseGet(() -> new BoundsMerger(plan, keys, windowSites.contributions()));
        ranks = pending.sharedPlan().searchesRanks()
                ? RankSearches.gather(plan, evidence, pending.takeRankSearches())
                : RankSearches.NONE;
        // A ranking or a filter does not show the tail, so it has no use for the tail's totals.
        rollups = plan.listsAll() && !isBundled
                ? CoarseGroupBounds.of(schema, plan, pending.sharedPlan().rolledUp(), keys, windowSites.contributions())
                : Optional.empty();
        coverage = rollups.isPresent() ? new AnswerCoverageList(pending, windowSites, true) : summary.coverage();
        totals = OpenWindowSteering.totalsOf(plan, isBundled ? List.of() : windowSites.contributions());
        withoutRecords = slice.map(rows -> rows.withoutRecords(windowSites.contributions()))
                .orElseGet(windowSites::withoutRecords);
        groupCells = evidence.groups().keys().size() * (rollups.isPresent() ? 8L : 4L);
        cells = isBundled ? 0 : keys.size() * (rollups.isPresent() ? 4L : 2L) + summary.cells();
    }

    public static Evaluation gather(
            PendingAnswer pending,
            Schema schema,
            WindowSnapshot snapshot,
            Optional<BundleSlice> slice,
            SiteSummary summary,
            Optional<Hold> holdOnFinal) {
        return new Evaluation(pending, schema, snapshot.keys(), slice, summary, holdOnFinal);
    }

    PendingAnswer pending() {
        return pending;
    }

    WindowSites windowSites() {
        return windowSites;
    }

    Optional<Hold> holdOnFinal() {
        return holdOnFinal;
    }

    long workMillis() {
        return cells / CELLS_PER_MILLISECOND;
    }

    boolean isPressed() {
        return summary.isPressed();
    }

    /** Whether {@link #conclude} is. That goes through the groups, however many sites have sent each. */
    boolean isCheap() {
        return groupCells / CELLS_PER_MILLISECOND <= EvaluationQueue.CHEAP_MILLIS && !ranks.hasWork();
    }

    /** Any one thread at a time may call it. Only the first call does the work. */
    public Conclusion conclude() {
        conclusion = conclusion != null ? conclusion : workOut();
        return conclusion;
    }

    private Conclusion workOut() {
        ranks.advance(plan, evidence);
        Result result = evidence.evaluate(isBundled ? null : totals);
        boolean exact = result.exact();
        boolean isLast = holdOnFinal.isEmpty() && exact;
        boolean isFinal = isLast && result.listing().orElseThrow().listedKeyBytes() <= MAX_KEY_BYTES_AT_ONCE;
        Plan rolledUp = pending.sharedPlan().rolledUp();
        List<Row> rollupRows = exact
                ? List.of()
                : rollups.map(rolledUp::evaluate)
                        .map(rows -> rows.page(0, rolledUp.limit().orElseThrow()))
                        .orElse(List.of());
        var answer = new Answer(
                pending.window(),
                summary.revisionText(),
                isFinal,
                exact,
                coverage.ofAnswer(exact),
                windowSites.missing(),
                windowSites.writtenOff(),
                plan.outputs(),
                rowsOf(result),
                result.unlisted(),
                rolledUp.outputs(),
                rollupRows,
                Map.of(),
                isFinal ? List.of() : withoutRecords,
                windowSites.drained());

        DecidingGroups deciding =
                isFinal || isBundled ? DecidingGroups.NONE : DecidingGroups.of(plan, evidence.groups(), result, totals);
        return new Conclusion(
                new AnswerVersion(
                        answer,
                        summary.revision(),
                        !plan.listsAll() && !isBundled && deciding.candidates().length == 0 && hasExactRows(result),
                        windowSites.open().staleSince(plan),
                        windowSites.open().freshness()),
                result,
                deciding,
                isFinal ? FinalAnswerStore.encode(plan, answer, windowSites.fleetVersion()) : List.of(),
                isLast && !isFinal);
    }

    /** Whether the final answer needs the percentiles of so many groups that a full window has no room for the replies. */
    boolean needsManyPercentiles(Conclusion conclusion) {
        return !plan.percentiles().isEmpty()
                && (plan.listsAll() || conclusion.deciding.candidates().length > MOST_SPLIT_GROUPS)
                && windowSites.contributions().stream().anyMatch(SiteContribution::isComplete);
    }

    RankSearches ranks() {
        return ranks;
    }

    /** Whether the final answer was left to a rank search that can never end. */
    boolean cannotSearchRanks(Conclusion conclusion) {
        return ranks.isBroken() && ranks.areInCharge(plan, conclusion.deciding);
    }

    /** Whether filters of the sites' keys could make it final, should a site decline to send them all. */
    boolean canUseFilters(Conclusion conclusion) {
        return !isBundled
                && windowSites.isSettled()
                && RefinementRound.canUseFilters(plan, evidence, conclusion.result);
    }

    /** By site. */
    Map<String, OpenWindowSteering.Wish> wishes(
            Conclusion conclusion, OpenWindowSteering.Haste haste, OpenWindowSteering.Gate gate) {
        return isBundled
                ? Map.of()
                : OpenWindowSteering.of(
                        pending.windowId(), plan, evidence, conclusion.result, conclusion.deciding, haste, gate);
    }

    /** It changes the plan's bands, so workers must not call it. */
    List<PercentileBandPlanner.Order> bands(long time, long newestChainAt, Now now) {
        return pending.sharedPlan().bands().onEvaluated(pending.windowId(), plan, evidence, time, newestChainAt, now);
    }

    /** Whether it is a ranking that is wide only for want of a few groups, and all sites can still name them. */
    boolean lacksOnlyNames(Conclusion conclusion) {
        DecidingGroups deciding = conclusion.deciding;
        return !plan.listsAll()
                && deciding.blur() == DecidingGroups.Blur.WIDE
                && deciding.candidates().length <= deciding.watch().length
                && windowSites.unreachable().isEmpty();
    }

    /** Whether it is a short ranking that a group under the sites' caps could be in, and all sites can lower them. */
    boolean mayLackRows(Conclusion conclusion) {
        return plan.limit().orElse(Integer.MAX_VALUE) <= PROMISED_ROWS
                && evidence.groups().unseen() instanceof BoundedGroups.Bounds unseen
                && !conclusion.result.excludes(unseen)
                && !isPressed()
                && windowSites.unreachable().isEmpty();
    }

    /**
     * By site. A site that has yet to complete the window is asked for it, unless it will report it by itself.
     *
     * @param overflows whether the small groups come only in tails, so that the large ones must be asked for by name
     * @param forMerge by site, what the merge still needs, if it {@link #needsMerge}
     */
    Map<String, Ask> asks(
            Conclusion conclusion, boolean sharpen, boolean overflows, Optional<Map<String, Ask>> forMerge) {
        var asks = new TreeMap<String, Ask>();
        boolean needsMore = windowSites.isSettled() && !conclusion.result.exact() && forMerge.isEmpty();
        if (needsMore && !isBundled) {
            asks.putAll(RefinementRound.of(
                    pending.windowId(),
                    plan,
                    evidence,
                    conclusion.result,
                    conclusion.deciding,
                    ranks,
                    pending.merge().usesFilters()));
        } else if (conclusion.deciding.blur() != DecidingGroups.Blur.NONE && !plan.listsAll()) {
            asks.putAll(RefinementRound.namesOnly(pending.windowId(), plan, evidence, conclusion.deciding));
        }
        windowSites.unheard().forEach(site -> asks.put(site, askForAll(site, true)));
        Map<String, Ask> large = overflows
                ? RefinementRound.largeGroups(pending.windowId(), plan, evidence, conclusion.deciding)
                : Map.of();
        for (SiteContribution contribution : windowSites.contributions()) {
            if (large.get(contribution.site()) instanceof Ask names) {
                asks.put(contribution.site(), names);
            } else if (forMerge.isPresent() && contribution.isComplete()) {
                asks.compute(contribution.site(), (site, _) -> forMerge.get().get(site));
            } else if ((sharpen || (needsMore && isBundled && contribution.isComplete()))
                    && contribution.caps() != null) {
                asks.put(contribution.site(), askForAll(contribution.site(), false));
            } else if (!contribution.isComplete() && windowSites.open().mustBeAsked(contribution.site())) {
                asks.put(contribution.site(), askForAll(contribution.site(), true));
            } else if (!contribution.isComplete() && !asks.isEmpty()) {
                asks.remove(contribution.site());
            }
        }
        return asks;
    }

    /** @param isOpening whether the site has to begin the window. A ranking then leaves it to the site which groups come first */
    private Ask askForAll(String site, boolean isOpening) {
        List<SendThreshold> all = !isOpening || plan.listsAll() || isBundled ? List.of(SendThreshold.OPEN) : List.of();
        return new Ask(pending.viewAt(site), pending.window(), isOpening, all, List.of(), List.of());
    }

    /** A reader's cursor into a top 100 must not keep a flood's groups alive. */
    private Rows rowsOf(Result result) {
        return !plan.listsAll() && evidence.groups().keys().size() > 10L * result.count()
                ? new DetachedRows(result)
                : result;
    }

    private static boolean hasExactRows(Result result) {
        boolean areExact = result.count() <= 1_000;
        for (int next = 0; areExact && next < result.count(); ) {
            List<Row> portion = result.portion(next, result.count() - next);
            areExact = portion.stream().flatMap(row -> row.values().stream()).allMatch(Row.Exact.class::isInstance);
            next += portion.size();
        }
        return areExact;
    }
}
