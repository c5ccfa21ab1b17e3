package skycube.hub.asks;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import skycube.cube.Fold;
import skycube.cube.GroupKey;
import skycube.hub.evidence.BoundsMerger;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.ledger.SiteTotals;
import skycube.hub.ledger.WindowId;
import skycube.sql.BoundedGroups;
import skycube.sql.Plan;
import skycube.sql.Result;
import skycube.wire.SendThreshold;

/** Turns one plan's focus in an open window into what it wishes of each site's coming reports. */
public final class OpenWindowSteering {
    /** What the sites can do so that a ranking is of use before it must be shown. */
    public enum Haste {
        NONE,
        /** Their replies are queued behind other things. */
        MAKE_WAY,
        /** They may not all have a leader at once to reply, so they withhold too little for a reply to be needed. */
        SEND_AHEAD,
        /** Their send thresholds are too coarse for this window, so that it may lack groups that none of them has named. */
        LOWER_CAPS
    }

    /**
     * @param sieves empty leaves it to the site
     * @param records how many the wish was drawn from, which says how far to trust its send thresholds
     * @param inexact those of the watched groups that the site has not kept current
     * @param withholds whether the site withholds anything now
     * @param awaited whether the answer is running out of time for the replies
     * @param ahead finer send thresholds that lapse unless they are wished again
     */
    public record Wish(
            long plan,
            WindowId windowId,
            List<SendThreshold> sieves,
            long records,
            WatchedGroups watch,
            List<GroupKey> inexact,
            boolean withholds,
            boolean awaited,
            List<SendThreshold> ahead) {
        boolean isHasty() {
            return awaited || !ahead.isEmpty();
        }

        Wish ofSite(List<GroupKey> notCurrent, boolean needsOrders) {
            return new Wish(plan, windowId, sieves, records, watch, notCurrent, needsOrders, awaited, ahead);
        }
    }

    /** Decides whether the panels' wishes are worth a visit to each site. See {@link SteeringChangeFilter#passes}. */
    public interface Gate {
        boolean passes(List<Wish> byPanel, long withholdingSites);
    }

    private static final int MOST_REMINDERS = 100;

    private OpenWindowSteering() {}

    /** By site: for all that have the window open if the gate lets the wishes pass, and else for those that need a reminder. */
    public static Map<String, Wish> of(
            WindowId id,
            Plan plan,
            BoundsMerger evidence,
            Result result,
            DecidingGroups focus,
            Haste haste,
            Gate gate) {
        var names = new HashMap<String, List<GroupKey>>();
        for (int row : awaitsRelativeCaps(plan, evidence, focus) ? new int[0] : focus.watch()) {
            names.computeIfAbsent(evidence.contributions(row).getFirst().site(), _ -> new ArrayList<>())
                    .add(evidence.name(row));
        }
        List<List<SiteContribution>> panels = evidence.panels();
        var byPanel = new ArrayList<Wish>();
        for (List<SiteContribution> panel : panels) {
            List<SendThreshold> sieves = sievesFor(plan, panel, result, focus);
            byPanel.add(new Wish(
                    plan.fingerprint(),
                    id,
                    sieves,
                    panel.stream().mapToLong(SiteContribution::records).sum(),
                    new WatchedGroups(names.getOrDefault(panel.getFirst().site(), List.of())),
                    List.of(),
                    withholdingIn(plan, panel) > 0,
                    haste == Haste.MAKE_WAY,
                    aheadFor(plan, panel, focus, haste, sieves)));
        }
        boolean passes = gate.passes(
                byPanel,
                panels.stream().mapToLong(panel -> withholdingIn(plan, panel)).sum());
        return bySite(plan, panels, byPanel, passes, inexactOf(evidence, focus));
    }

    private static Map<String, Wish> bySite(
            Plan plan,
            List<List<SiteContribution>> panels,
            List<Wish> byPanel,
            boolean isForAll,
            Map<String, List<GroupKey>> inexact) {
        var wishes = new HashMap<String, Wish>();
        for (int panel = 0; (isForAll || !inexact.isEmpty()) && panel < panels.size(); panel++) {
            for (SiteContribution site : panels.get(panel)) {
                if (!site.isComplete() && (isForAll || inexact.containsKey(site.site()))) {
                    List<GroupKey> notCurrent = inexact.getOrDefault(site.site(), List.of());
                    wishes.put(site.site(), byPanel.get(panel).ofSite(notCurrent, needsOrders(plan, site)));
                }
            }
        }
        return wishes;
    }

    /** Until every site reports such a cap, a rule's candidates are all the groups that have a name. The caps will rule out nearly all of them. */
    private static boolean awaitsRelativeCaps(Plan plan, BoundsMerger evidence, DecidingGroups focus) {
        return plan.limit().isEmpty()
                && focus.limit().filter(WithholdingLimit::isRelative).isPresent()
                && focus.watch().length > MOST_REMINDERS
                && evidence.panels().stream()
                        .flatMap(List::stream)
                        .filter(site -> site.withholds() && !site.isComplete() && !site.isPressed())
                        .anyMatch(site -> site.siteTotals() instanceof SiteTotals totals
                                && totals.ratioCeilings().ratios().findAny().isEmpty());
    }

    private static long withholdingIn(Plan plan, List<SiteContribution> panel) {
        return panel.stream().filter(site -> needsOrders(plan, site)).count();
    }

    /** A site that holds back even the large groups of an unwatched listing would ignore its orders. */
    private static boolean needsOrders(Plan plan, SiteContribution site) {
        return site.withholds()
                && !(plan.listsAll()
                        && site.slowed()
                        && site.siteTotals() instanceof SiteTotals sent
                        && sent.hasOnlyCaps()
                        && requireNonNull(sent.caps())[0] > DecidingGroups.WITHHELD_SHARE * site.records());
    }

    private static List<SendThreshold> aheadFor(
            Plan plan, List<SiteContribution> panel, DecidingGroups focus, Haste haste, List<SendThreshold> usual) {
        return switch (haste) {
            case NONE, MAKE_WAY -> List.of();
            case SEND_AHEAD ->
                focus.limit().stream()
                        .filter(limit -> !limit.isRelative())
                        .map(limit -> shareOf(plan, panel, limit.measure(), limit.narrow()))
                        .toList();
            case LOWER_CAPS -> usual.isEmpty() ? List.of(SendThreshold.OPEN) : usual;
        };
    }

    /** Returns, by measure, the totals of all the sites' records, sent or not. */
    public static long[] totalsOf(Plan plan, List<SiteContribution> contributions) {
        long[] totals = new long[plan.view().measures().size()];
        for (SiteContribution site : contributions) {
            for (int measure = 0; measure < totals.length; measure++) {
                totals[measure] = Fold.add(totals[measure], totalOf(site, measure));
            }
        }
        return totals;
    }

    public static long totalOf(SiteContribution contribution, int measure) {
        return contribution.siteTotals() == null
                ? 0
                : Math.max(0, contribution.siteTotals().total(measure));
    }

    /** A site that is pressed is left out: it has its orders, and no room for them. */
    private static Map<String, List<GroupKey>> inexactOf(BoundsMerger evidence, DecidingGroups focus) {
        var bySite = new HashMap<String, List<GroupKey>>();
        BoundedGroups groups = evidence.groups();
        Arrays.stream(focus.watch())
                .filter(row -> groups.low()[0][row] < groups.high()[0][row])
                .limit(MOST_REMINDERS)
                .forEach(row -> {
                    for (SiteContribution contribution : evidence.contributions(row)) {
                        if (!contribution.isPressed()
                                && contribution.siteTotals() instanceof SiteTotals siteTotals
                                && !siteTotals.isExact(evidence.windowRow(row))) {
                            bySite.computeIfAbsent(contribution.site(), _ -> new ArrayList<>())
                                    .add(evidence.name(row));
                        }
                    }
                });
        return bySite;
    }

    private static List<SendThreshold> sievesFor(
            Plan plan, List<SiteContribution> panel, Result result, DecidingGroups focus) {
        if (focus.limit().isEmpty()) {
            return result.count() < plan.limit().orElse(0) && !plan.hasHaving()
                    ? List.of()
                    : List.of(SendThreshold.OPEN);
        }
        WithholdingLimit limit = focus.limit().get().fittedTo(panel, plan);
        if (limit.isRelative() || (plan.hasHaving() && plan.limit().isEmpty())) {
            boolean isShared = limit.isShared(plan);
            return List.of(
                    focus.isCrowded() && isShared
                            ? limit.growthThresholdFor(panel.size())
                            : limit.thresholdAt(limit.amountFor(isShared ? 1.0 / panel.size() : 1)));
        }
        if (plan.listsAll()) {
            return List.of(new SendThreshold(0, 0, DecidingGroups.WITHHELD_SHARE));
        }
        // In a window's first seconds that share is less than a record, and every new name would cross.
        float share = shareOf(plan, panel, limit.measure(), limit.total()).share();
        return List.of(new SendThreshold(limit.measure(), limit.most() >= 2L * panel.size() ? 1 : 0, share));
    }

    /** The send threshold with which the sites' caps on that measure add up to that much. */
    private static SendThreshold shareOf(Plan plan, List<SiteContribution> panel, int measure, long caps) {
        Fold fold = plan.view().measures().get(measure).fold();
        // In doubles, since the sites' totals together may pass the greatest long.
        double total = panel.stream()
                .mapToDouble(contribution -> totalOf(contribution, measure))
                .reduce(0, fold.isAdditive() ? Double::sum : Math::max);
        return new SendThreshold(measure, 0, Math.min(1, (float) caps / (float) Math.max(1, total)));
    }
}
