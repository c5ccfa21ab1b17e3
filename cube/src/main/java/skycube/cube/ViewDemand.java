package skycube.cube;

import java.util.OptionalLong;

/**
 * All that a site must know of one standing query.
 *
 * @param id names the view on the link. It is the view's own id, unless the query's filters test the site's region.
 * @param until the windows that start at this time or later are not demanded
 * @param whole whether every group is wanted while a window is open; if not, the hub says which are
 * @param depth about how many of the largest groups the query shows, as a first guess until the hub steers
 * @param listsAll whether every group is wanted once a window is sealed
 * @param reachMillis a new chain also reports the windows that were sealed up to this long ago, together with the open ones
 * @param partOf the query, if that has several parts. Its answers are exact only if all their views are reported from one cut
 * @param owner of the token that asked, if the view lists records
 * @param pace how often its open windows are to be reported
 * @param unwatchedPace the same, should nobody watch the query
 * @param roughFrom the fraction of its lowest percentile, if rough histograms of the large groups will do where there are many groups. A rank
 *     search then finds the percentiles. Otherwise it is {@link #NOT_ROUGH}
 */
public record ViewDemand(
        long id,
        View view,
        WindowSeries windows,
        long until,
        long refreshMillis,
        boolean whole,
        int depth,
        boolean listsAll,
        long reachMillis,
        OptionalLong partOf,
        String owner,
        ReportPace pace,
        ReportPace unwatchedPace,
        boolean isOneTime,
        double roughFrom) {
    public static final double NOT_ROUGH = -1;

    /** A window that ended less than this ago may have batches that no hub has heard of. */
    private static final long JUST_ENDED_MILLIS = 45_000;

    /** A window that is no longer than this has at most two reports while it is unwatched, so withholding groups would save nothing. */
    private static final long SHORT_WINDOW_MILLIS = 10_000;

    private static final long LONGEST_REFRESH_MILLIS = 10_000;

    public ViewDemand(
            long id,
            View view,
            WindowSeries windows,
            long until,
            long refreshMillis,
            boolean whole,
            int depth,
            boolean listsAll) {
        this(
                id,
                view,
                windows,
                until,
                refreshMillis,
                whole,
                depth,
                listsAll,
                0,
                OptionalLong.empty(),
                "",
                ReportPace.AT_REFRESH,
                ReportPace.AT_REFRESH,
                false,
                NOT_ROUGH);
    }

    /** The same for those panes of its windows. */
    public ViewDemand byPanes(WindowSeries panes) {
        return new ViewDemand(
                id,
                view,
                panes,
                until,
                refreshMillis,
                whole,
                depth,
                listsAll,
                windows.length() + JUST_ENDED_MILLIS,
                partOf,
                owner,
                pace,
                unwatchedPace,
                isOneTime,
                roughFrom);
    }

    /** The same for some of its windows, under another view, such as a bundle's. */
    public ViewDemand underView(long otherId, View other, WindowSeries some, long someUntil) {
        return new ViewDemand(
                otherId,
                other,
                some,
                someUntil,
                refreshMillis,
                whole,
                depth,
                listsAll,
                reachMillis,
                partOf,
                owner,
                pace,
                unwatchedPace,
                isOneTime,
                roughFrom);
    }

    /** Without the windows that start at that time or later. */
    public ViewDemand endingBy(long time) {
        return underView(id, view, windows, Math.min(until, time));
    }

    public ViewDemand asPartOf(long query) {
        return new ViewDemand(
                id,
                view,
                windows,
                until,
                refreshMillis,
                whole,
                depth,
                listsAll,
                reachMillis,
                OptionalLong.of(query),
                owner,
                pace,
                unwatchedPace,
                isOneTime,
                roughFrom);
    }

    public ViewDemand askedBy(String asker) {
        return new ViewDemand(
                id,
                view,
                windows,
                until,
                refreshMillis,
                whole,
                depth,
                listsAll,
                reachMillis,
                partOf,
                asker,
                pace,
                unwatchedPace,
                isOneTime,
                roughFrom);
    }

    public ViewDemand asOneTime() {
        return new ViewDemand(
                id,
                view,
                windows,
                until,
                refreshMillis,
                whole,
                depth,
                listsAll,
                reachMillis,
                partOf,
                owner,
                pace,
                unwatchedPace,
                true,
                roughFrom);
    }

    public ViewDemand withRoughHistograms(double lowestFraction) {
        return new ViewDemand(
                id,
                view,
                windows,
                until,
                refreshMillis,
                whole,
                depth,
                listsAll,
                reachMillis,
                partOf,
                owner,
                pace,
                unwatchedPace,
                isOneTime,
                lowestFraction);
    }

    public ViewDemand withUnwatchedPace(ReportPace slower) {
        return new ViewDemand(
                id,
                view,
                windows,
                until,
                refreshMillis,
                whole,
                depth,
                listsAll,
                reachMillis,
                partOf,
                owner,
                pace,
                slower,
                isOneTime,
                roughFrom);
    }

    /** What is left of it while nobody watches the query. If it is reported less often, small groups wait for the window's end too. */
    public ViewDemand unwatched() {
        boolean staysWhole =
                whole && (unwatchedPace == ReportPace.AT_REFRESH || windows.length() <= SHORT_WINDOW_MILLIS);
        return new ViewDemand(
                id,
                view,
                windows,
                until,
                refreshMillis,
                staysWhole,
                depth,
                listsAll,
                reachMillis,
                partOf,
                owner,
                unwatchedPace,
                unwatchedPace,
                isOneTime,
                roughFrom);
    }

    /** What is left of it once all its windows have been final. It asks for nothing that another demand of its view would not. */
    public ViewDemand onRequest() {
        return new ViewDemand(
                id,
                view,
                windows,
                until,
                LONGEST_REFRESH_MILLIS,
                false,
                0,
                listsAll,
                reachMillis,
                OptionalLong.empty(),
                owner,
                ReportPace.ON_REQUEST,
                ReportPace.ON_REQUEST,
                isOneTime,
                roughFrom);
    }

    /** A demand that has no end, under the view's own id. */
    public ViewDemand(View view, WindowSeries windows, long refreshMillis, boolean whole, int depth, boolean listsAll) {
        this(view.id(), view, windows, Long.MAX_VALUE, refreshMillis, whole, depth, listsAll);
    }
}
