package skycube.hub.asks;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import skycube.cube.Buckets;
import skycube.cube.Name;
import skycube.cube.Range;
import skycube.cube.Split.Piece;
import skycube.hub.evidence.BoundsMerger;
import skycube.hub.evidence.Percentiles;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.ledger.WindowId;
import skycube.sql.Groups;
import skycube.sql.Plan;
import skycube.sql.Result;
import skycube.wire.OrderMessage.Ask;
import skycube.wire.SendThreshold;

/**
 * The next round of asks for a sealed window. In order: lower the caps until no unnamed group can be in the answer;
 * fetch the candidates by name; split the buckets that hold a percentile. Where no cap rules anything out (a ranking
 * by a ratio, the smallest groups, a listing) the sites send all. Each round asks for something new, so it ends.
 */
public final class Refinement {
    /** Beyond this many, lowering the caps is cheaper than naming the candidates. */
    private static final int MOST_NAMES = 4_000;

    private static final int MOST_RANGES = 20_000;

    private final Plan plan;
    private final BoundsMerger evidence;
    private final Focus focus;
    private final Map<String, Draft> drafts = new TreeMap<>();
    private long nameBytes;

    private record Draft(List<SendThreshold> sieves, Set<Name> groups, Set<Range> ranges) {}

    private Refinement(Plan plan, BoundsMerger evidence, Focus focus) {
        this.plan = plan;
        this.evidence = evidence;
        this.focus = focus;
    }

    /** By site. It reads the sites' totals as they are now, so that what has come meanwhile is not asked for again. */
    public static Map<String, Ask> of(WindowId id, Plan plan, BoundsMerger evidence, Result result, Focus focus) {
        var refinement = new Refinement(plan, evidence, focus);
        Groups.Bounds unseen = evidence.groups().unseen();
        boolean few =
                focus.candidates().length <= MOST_NAMES + 4L * plan.limit().orElse(0);
        if (unseen != null && (plan.listsAll() || !few || !result.excludes(unseen))) {
            evidence.panels().forEach(panel -> refinement.lowerCaps(panel, result.count(), !few));
        }
        if (few && !plan.listsAll() && (unseen == null || result.excludes(unseen))) {
            refinement.name(focus.candidates(), false);
        }
        if (plan.listsAll()) {
            refinement.name(focus.watch(), true);
        }
        refinement.split();
        return refinement.asks(id);
    }

    /**
     * While some sites have yet to seal. Steering no longer reaches those that have, so their candidates are asked for.
     */
    public static Map<String, Ask> namesOnly(WindowId id, Plan plan, BoundsMerger evidence, Focus focus) {
        var refinement = new Refinement(plan, evidence, focus);
        if (focus.candidates().length <= focus.watch().length) {
            refinement.name(focus.candidates(), false);
        }
        return refinement.asks(id);
    }

    /** For a listing: its large groups, from the sites that have sealed the window and not yet made them exact. */
    public static Map<String, Ask> largeGroups(WindowId id, Plan plan, BoundsMerger evidence, Focus focus) {
        var refinement = new Refinement(plan, evidence, focus);
        refinement.name(focus.watch(), false);
        return refinement.asks(id);
    }

    private Map<String, Ask> asks(WindowId id) {
        var asks = new TreeMap<String, Ask>();
        drafts.forEach((site, draft) -> asks.put(
                site,
                new Ask(
                        id.view(),
                        id.window(),
                        false,
                        draft.sieves,
                        List.copyOf(draft.groups),
                        List.copyOf(draft.ranges))));
        return asks;
    }

    private void lowerCaps(List<SiteContribution> panel, int rows, boolean tooManyCandidates) {
        for (SiteContribution contribution : panel) {
            long[] caps = contribution.caps();
            if (caps == null || !contribution.isComplete()) {
                continue;
            }
            SendThreshold sendThreshold = SendThreshold.OPEN;
            if (!plan.listsAll() && focus.limit().isPresent()) {
                Focus.Limit limit = focus.limit().get();
                long cap = caps[limit.measure()];
                long floor = Math.min(shareOf(contribution, panel, limit), tooManyCandidates ? cap / 2 : cap);
                if (floor == cap && !(tooManyCandidates && isSpent(panel, limit))) {
                    continue;
                }
                sendThreshold = floor < cap ? new SendThreshold(limit.measure(), floor, 0) : sendThreshold;
            } else if (rows < plan.limit().orElse(0) && !plan.hasHaving()) {
                sendThreshold = new SendThreshold(0, caps[0] / 4, 0);
            }
            draft(contribution).sieves.add(sendThreshold);
        }
    }

    /** A site's part of the limit follows its part of the total. */
    private long shareOf(SiteContribution contribution, List<SiteContribution> panel, Focus.Limit limit) {
        if (!plan.view().measures().get(limit.measure()).fold().isAdditive()) {
            return limit.total();
        }
        double all = panel.stream()
                .mapToDouble(one -> Steering.totalOf(one, limit.measure()))
                .sum();
        return (long) ((double) limit.total() * Steering.totalOf(contribution, limit.measure()) / Math.max(1, all));
    }

    private static boolean isSpent(List<SiteContribution> panel, Focus.Limit limit) {
        return panel.stream()
                .filter(SiteContribution::isComplete)
                .map(SiteContribution::caps)
                .allMatch(caps -> caps == null || caps[limit.measure()] <= 0);
    }

    /**
     * @param ifPressed only of sites that will be long in sending all, so that the large groups need not wait for that
     */
    private void name(int[] rows, boolean ifPressed) {
        for (int i = 0; i < rows.length && hasRoomForNames(); i++) {
            int row = rows[i];
            List<SiteContribution> lacking = evidence.contributions(row).stream()
                    .filter(contribution -> contribution.isComplete()
                            && (!ifPressed || contribution.isPressed())
                            && !requireNonNull(contribution.siteTotals()).isExact(evidence.windowRow(row)))
                    .toList();
            if (!lacking.isEmpty()) {
                Name name = nameOf(row);
                lacking.forEach(contribution -> draft(contribution).groups.add(name));
            }
        }
    }

    /** What one round has no room for is asked in the next. */
    private boolean hasRoomForNames() {
        return nameBytes < Focus.MOST_NAME_BYTES;
    }

    private Name nameOf(int row) {
        Name name = evidence.name(row);
        nameBytes += name.bytes().length;
        return name;
    }

    private void split() {
        Groups groups = evidence.groups();
        int firstSlot = plan.view().measures().size();
        int ranges = 0;
        for (int row : plan.percentiles().isEmpty() ? new int[0] : focus.candidates()) {
            for (int i = 0; i < plan.percentiles().size() && ranges < MOST_RANGES && hasRoomForNames(); i++) {
                long low = groups.low()[firstSlot + i][row];
                long high = groups.high()[firstSlot + i][row];
                if (low < high
                        && high <= Buckets.high(Buckets.COUNT - 1)
                        && groups.low()[0][row] == groups.high()[0][row]) {
                    ranges += split(row, plan.percentiles().get(i).distribution(), low, high);
                }
            }
        }
    }

    private int split(int row, int distribution, long low, long high) {
        List<SiteContribution> contributions = evidence.contributions(row).stream()
                .filter(contribution -> contribution.siteTotals() != null)
                .toList();
        // One site's unsplit bucket would keep the bounds as wide as they are.
        if (!contributions.stream().allMatch(SiteContribution::isComplete)) {
            return 0;
        }
        Name name = nameOf(row);
        int bucket = Buckets.of(low);
        for (SiteContribution contribution : contributions) {
            for (Piece piece : Percentiles.pieces(
                    requireNonNull(contribution.siteTotals()), distribution, evidence.windowRow(row), name, bucket)) {
                if (piece.low() < piece.high() && piece.low() <= high && piece.high() >= low) {
                    draft(contribution).ranges.add(new Range(distribution, name, piece.low(), piece.high()));
                }
            }
        }
        return 1;
    }

    private Draft draft(SiteContribution contribution) {
        return drafts.computeIfAbsent(
                contribution.site(), _ -> new Draft(new ArrayList<>(), new LinkedHashSet<>(), new LinkedHashSet<>()));
    }
}
