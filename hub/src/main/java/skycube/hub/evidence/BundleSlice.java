package skycube.hub.evidence;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import skycube.cube.ByteWriter;
import skycube.cube.Digest;
import skycube.cube.Fold;
import skycube.cube.LargeSumConverter;
import skycube.cube.ListedValues;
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
 *
 * <p>A site's caps are never used, since they tell of the other members, who can be other customers. What a site withholds, as a new
 * leader does while it loads the window, has no limit instead.
 */
public final class BundleSlice {
    /** No site has a group with this number. */
    private static final int NO_GROUP = Integer.MAX_VALUE;

    private final ViewShape shape;
    private final WindowSnapshot bundle;
    private final WindowSnapshot own;
    private final boolean hasOwnTotals;
    private final NumberedKeySet keys = new NumberedKeySet();

    /** Where to find its totals in the bundle's window, and in that of the own view. */
    private final List<Source> inBundle = new ArrayList<>(1);

    private final List<Source> inOwn = new ArrayList<>(1);

    /** A group of a window that goes into a row of {@link #keys}. Without GROUP BY, those of all constants go into one. */
    private record Source(int group, int row) {}

    /** @param view the member's own */
    public BundleSlice(View view, BundleMember member, WindowSnapshot bundle, WindowSnapshot own) {
        shape = view.shape();
        this.bundle = bundle;
        this.own = own;
        hasOwnTotals = own.hasTotals();
        for (String constant : member.constants()) {
            byte[] key = ListedValues.keyOf(member.column(), constant);
            inBundle.add(new Source(groupOf(key, bundle), keys.add(view.keys().isEmpty() ? new byte[0] : key)));
        }
        for (int row = 0; row < keys.size(); row++) {
            inOwn.add(new Source(groupOf(keys.get(row), own), row));
        }
    }

    private static int groupOf(byte[] key, WindowSnapshot window) {
        int group = window.hasTotals() ? window.keys().find(key) : NumberedKeySet.ABSENT;
        return group == NumberedKeySet.ABSENT ? NO_GROUP : group;
    }

    NumberedKeySet keys() {
        return keys;
    }

    /** Empty if the site has said nothing of that window. It counts the records of the whole bundle. */
    public Optional<SiteContribution> contribution(SiteLocation place) {
        return (isFromOwnView(place.site()) ? own : bundle).contribution(place);
    }

    /** If not, its sites' parts are those of every other such member. */
    public boolean hasOwnTotals() {
        return hasOwnTotals;
    }

    /** Those of the sites that have had no record of this member. */
    public List<String> withoutRecords(List<SiteContribution> sites) {
        return sites.stream()
                .filter(site -> !site.withholds() && recordsAt(site) == 0)
                .map(SiteContribution::site)
                .toList();
    }

    /** It is equal for two slices of a window only if each site's part is from the same view in both. */
    public long digest(long bundleView, List<SiteContribution> sites) {
        var out = new ByteWriter().fixed(bundleView);
        sites.stream().map(SiteContribution::site).filter(this::isFromOwnView).forEach(out::text);
        return Digest.of(out.toArray());
    }

    private boolean isFromOwnView(String site) {
        return hasOwnTotals
                && own.siteTotals(site) instanceof SiteTotals totals
                && totals.isComplete()
                && totals.caps() == null;
    }

    private long recordsAt(SiteContribution site) {
        long records = 0;
        if (site.siteTotals() instanceof SiteTotals totals) {
            for (Source source : sourcesAt(site)) {
                int found = totals.groups().find(source.group);
                records += found == NumberedKeySet.ABSENT ? 0 : totals.groups().known(found, 0);
            }
        }
        return records;
    }

    /** The bounds of its rows over those sites. */
    GroupBounds merge(SiteLocation place, List<SiteContribution> panel) {
        long[][] known = GroupBounds.empty(shape, shape.width(), keys.size());
        long[][] furthest = GroupBounds.empty(shape, shape.width(), keys.size());
        for (SiteContribution site : panel) {
            if (site.siteTotals() instanceof SiteTotals totals) {
                sourcesAt(site).forEach(source -> add(totals, source, known, furthest));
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

    /** By measure, how far any of the panels' rows can be that is not known to have records. The count is 0 if none can have any. */
    long[] capsOfUnseen(List<GroupBounds> panels) {
        long[] caps = shape.identities();
        for (GroupBounds panel : panels) {
            for (int row = 0; row < keys.size(); row++) {
                for (int measure = 0; panel.low()[0][row] == 0 && measure < caps.length; measure++) {
                    Fold fold = shape.folds().get(measure);
                    caps[measure] =
                            fold.furthest(caps[measure], (fold == Fold.MIN ? panel.low() : panel.high())[measure][row]);
                }
            }
        }
        return caps;
    }

    private void add(SiteTotals totals, Source source, long[][] known, long[][] furthest) {
        int found = totals.groups().find(source.group);
        int row = source.row;
        boolean isExact = totals.isExact(source.group);
        for (int measure = 0; measure < shape.width(); measure++) {
            Fold fold = shape.folds().get(measure);
            long total = found == NumberedKeySet.ABSENT
                    ? fold.identity()
                    : totals.groups().known(found, measure);
            known[measure][row] = fold.merge(known[measure][row], total);
            furthest[measure][row] = fold.merge(furthest[measure][row], isExact ? total : fold.noLimit());
        }
    }

    private void addInFull(List<SiteContribution> panel, int measure, int row, LargeSumBounds large) {
        BigInteger low = BigInteger.ZERO;
        BigInteger high = BigInteger.ZERO;
        for (SiteContribution site : panel) {
            for (Source source : sourcesAt(site)) {
                if (source.row == row && site.siteTotals() instanceof SiteTotals totals) {
                    BigInteger known = totals.leastSum(source.group, measure);
                    low = low.add(known);
                    high = high.add(totals.isExact(source.group) ? known : LargeSumConverter.NO_LIMIT);
                }
            }
        }
        large.put(measure, row, low, high);
    }

    private List<Source> sourcesAt(SiteContribution site) {
        return isFromOwnView(site.site()) ? inOwn : inBundle;
    }
}
