package skycube.hub.evidence;

import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteWriter;
import skycube.cube.Digest;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.NumberedKeySet;
import skycube.cube.SiteLocation;
import skycube.cube.View;
import skycube.cube.ViewShape;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.ledger.SiteTotals;
import skycube.hub.ledger.WindowSnapshot;
import skycube.sql.BundleMember;
import skycube.sql.LargeSumBounds;

/**
 * One member's rows of a bundle's window, under the keys that its own view gives them. It reads the snapshots, so it must be used
 * before their totals change.
 *
 * <p>A site's part is taken from the member's own view instead, if the hub has all of that. A site that has let a window's records
 * go before it heard of the bundle has nothing else to give.
 */
public final class BundleSlice {
    private final ViewShape shape;
    private final WindowSnapshot bundle;
    private final WindowSnapshot own;
    private final NumberedKeySet keys = new NumberedKeySet();

    /** By row of {@link #keys}, its number in the bundle's window and in that of the own view. Either may be absent. */
    private final int[] inBundle;

    private final int[] inOwn;

    /** @param view the member's own */
    public BundleSlice(View view, BundleMember member, WindowSnapshot bundle, WindowSnapshot own) {
        shape = view.shape();
        this.bundle = bundle;
        this.own = own;
        inBundle = new int[member.constants().size()];
        inOwn = new int[inBundle.length];
        for (String constant : member.constants()) {
            byte[] key = new GroupKeyBuilder().text(constant).toArray();
            int row = keys.add(view.keys().isEmpty() ? new byte[0] : key);
            inBundle[row] = bundle.hasTotals() ? bundle.keys().find(key) : NumberedKeySet.ABSENT;
            inOwn[row] = own.hasTotals() ? own.keys().find(keys.get(row)) : NumberedKeySet.ABSENT;
        }
    }

    NumberedKeySet keys() {
        return keys;
    }

    /** Empty if the site has said nothing of that window. It counts the member's records alone. */
    public Optional<SiteContribution> contribution(SiteLocation place) {
        return (isFromOwnView(place.site()) ? own : bundle)
                .contribution(place)
                .map(site -> site.withRecords(recordsAt(site)));
    }

    /** It is equal for two slices of a window only if each site's part is from the same view in both. */
    public long digest(long bundleView, List<SiteContribution> sites) {
        var out = new ByteWriter().fixed(bundleView);
        sites.stream().map(SiteContribution::site).filter(this::isFromOwnView).forEach(out::text);
        return Digest.of(out.toArray());
    }

    private boolean isFromOwnView(String site) {
        return own.siteTotals(site) instanceof SiteTotals totals && totals.isComplete() && totals.caps() == null;
    }

    private long recordsAt(SiteContribution site) {
        long records = 0;
        for (int row = 0; site.siteTotals() instanceof SiteTotals totals && row < keys.size(); row++) {
            int found = find(totals, groupsAt(site)[row]);
            records += found == NumberedKeySet.ABSENT ? 0 : totals.groups().known(found, 0);
        }
        return records;
    }

    /** The bounds of its rows over those sites. */
    GroupBounds merge(SiteLocation place, List<SiteContribution> panel) {
        long[][] known = GroupBounds.empty(shape, shape.width(), keys.size());
        long[][] furthest = GroupBounds.empty(shape, shape.width(), keys.size());
        for (SiteContribution site : panel) {
            for (int row = 0; site.siteTotals() instanceof SiteTotals totals && row < keys.size(); row++) {
                add(totals, find(totals, groupsAt(site)[row]), row, known, furthest);
            }
        }
        var large = new LargeSumBounds();
        for (int measure = 0; measure < shape.width(); measure++) {
            for (int row = 0; shape.folds().get(measure) == Fold.SUM && row < keys.size(); row++) {
                if (furthest[measure][row] == Fold.UNBOUNDED) {
                    addInFull(panel, measure, row, large);
                }
            }
        }
        return GroupBounds.between(place, shape, known, furthest, large);
    }

    /** Whether each of its groups is known to have records in each of those panels, so that the sites' caps stand for no other. */
    boolean hasAllGroups(List<GroupBounds> panels) {
        return panels.stream()
                .allMatch(panel -> IntStream.range(0, keys.size()).allMatch(row -> panel.low()[0][row] > 0));
    }

    private void add(SiteTotals totals, int found, int row, long[][] known, long[][] furthest) {
        long @Nullable [] caps = totals.caps();
        for (int measure = 0; measure < shape.width(); measure++) {
            Fold fold = shape.folds().get(measure);
            if (found != NumberedKeySet.ABSENT) {
                known[measure][row] =
                        fold.merge(known[measure][row], totals.groups().known(found, measure));
                furthest[measure][row] = fold.merge(furthest[measure][row], totals.furthest(found, measure));
            } else if (caps != null) {
                furthest[measure][row] = fold.merge(furthest[measure][row], caps[measure]);
            }
        }
    }

    private void addInFull(List<SiteContribution> panel, int measure, int row, LargeSumBounds large) {
        BigInteger low = BigInteger.ZERO;
        BigInteger high = BigInteger.ZERO;
        for (SiteContribution site : panel) {
            if (site.siteTotals() instanceof SiteTotals totals) {
                // No site has a group with the greatest number.
                int group = groupsAt(site)[row] == NumberedKeySet.ABSENT ? Integer.MAX_VALUE : groupsAt(site)[row];
                low = low.add(totals.leastSum(group, measure));
                high = high.add(totals.greatestSum(group, measure));
            }
        }
        large.put(measure, row, low, high);
    }

    private int[] groupsAt(SiteContribution site) {
        return isFromOwnView(site.site()) ? inOwn : inBundle;
    }

    private static int find(SiteTotals totals, int group) {
        return group == NumberedKeySet.ABSENT ? group : totals.groups().find(group);
    }
}
