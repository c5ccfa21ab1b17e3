package skycube.wire;

/**
 * Shows how the 15 s from a batch's receipt to the answers that cover it are spent. Every timer that a batch can wait for on its
 * way is here. A fault on the way adds one of the detours, and a hold gets only the time that the rest have left.
 *
 * <pre>
 * step                                        usually   at most
 * the site's next report of the view          5 s       7.5 s   REPORT_GAP
 * building, sending and syncing its frame     0.5 s
 * the hub's next evaluation of the window     0.25 s    2.5 s   EVALUATION_GAP
 * holding the answer for replies              0         2 s     HOLD
 *
 * detour
 * the site finds that its hub is silent                 4 s     HUB_SILENCE
 * the site finds that its hub keeps a frame unstored    3 s     HUB_HOLD
 * the hub finds that the site can no longer send        7.5 s   SENDER_SILENCE
 * the site finds that the relay lags                    3 s     RELAY_LAG
 * </pre>
 */
public final class FreshnessBudget {
    /** The promise. An answer that may lack an older batch of a site names that site as missing. */
    public static final long LIMIT_MILLIS = 15_000;

    /** A view is reported at least this often, whatever its refresh and however pressed its link. */
    public static final long REPORT_GAP_MILLIS = LIMIT_MILLIS / 2;

    /** A hub hangs up on a site that was sending frames, once it has been silent for this long. */
    public static final long SENDER_SILENCE_MILLIS = 7_500;

    /**
     * A view with a slower refresh, or one that nobody watches, is reported this often. After that hang-up, it leaves the site 1.5 s to
     * open another way.
     */
    public static final long SLOWEST_REFRESH_MILLIS = LIMIT_MILLIS - SENDER_SILENCE_MILLIS - 1_500;

    /** A window that has news is evaluated at least this often, however costly it is and however many frames wait. */
    public static final long EVALUATION_GAP_MILLIS = 2_500;

    /** An evaluation waits at most this long for the other sites' reports. That runs during the gap, not after it. */
    public static final long STRAGGLER_MILLIS = 1_000;

    /** How long an answer may wait for replies that would narrow its bounds. */
    public static final long HOLD_MILLIS = 2_000;

    /** A query counts as watched for this long after it was read. */
    public static final long WATCHED_MILLIS = 120_000;

    /** How long the first reader of an unwatched query waits for the sites. The rest of the promised 2 s is for the hub's own work. */
    public static final long FIRST_READER_MILLIS = 1_750;

    /** A site turns to the other hub when its own has been silent for this long. */
    public static final long HUB_SILENCE_MILLIS = 4_000;

    /** A site turns to the other hub when its own has kept a frame for this long, and the other is prompt. */
    public static final long HUB_HOLD_MILLIS = 3_000;

    /** A hub answers nothing once a turn has taken this long. If it has not computed for this long, it catches up before it answers again. */
    public static final long HUB_PAUSE_MILLIS = 5_000;

    /** A site sends to both hubs when the relay between them is this far behind. */
    public static final long RELAY_LAG_MILLIS = 3_000;

    private FreshnessBudget() {}
}
