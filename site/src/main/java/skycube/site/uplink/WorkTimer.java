package skycube.site.uplink;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import skycube.wire.FreshnessBudget;

/**
 * Measures the uplink's own work, so that it can do less when a flood, or a lack of cores, makes that slow. A
 * <em>round</em> is a cut and the refreshes that follow it, in one frame or several. Waiting for the link is not work.
 */
final class WorkTimer {
    /** The usual time for building one frame. Its reports wait that long, and so do the hubs' acknowledgements and asks. */
    private static final long FRAME_MILLIS = 500;

    /** Of the promised 15 s, a pressed view's refresh interval takes 6.25, and the link and the hubs need some too. */
    private static final long ROUND_MILLIS = 1_500;

    /**
     * A round merges small groups only for this long. With a second for the reports that remain, it then fits between the
     * {@link FreshnessBudget}'s gaps before a report and before an evaluation.
     */
    private static final long MERGE_MILLIS = 3_000;

    /** After a round that took this long, the next is overdue already. */
    private static final long LATE_MILLIS = 5_500;

    /** Work that is put off after late rounds still gets its turn after one in so many. */
    private static final int LATE_ROUNDS_PER_TURN = 4;

    /** A smaller report takes its time mostly for other things than its cells. */
    private static final int LEAST_CELLS = 5_000;

    /** After a survey of the active views, so many times as long is left to other work. */
    private static final long SURVEY_REST_FACTOR = 4;

    private final LongSupplier clock;
    private long nextSurveyAt = Long.MIN_VALUE;
    private long beganAt;

    /** When a turn last began or ended its frame, and how long the rest of each of the last two turns took. */
    private long workedAt;

    private long lastRestMillis;
    private long restMillis;
    /** What the round had taken before the present frame. */
    private long roundMillis;

    /** The longest of the last few rounds. */
    private long longRoundMillis;

    /** How many rounds in a row were late, before the present one. */
    private int lateRounds;

    private double millisPerCell;

    /** What the round had taken when it last had a cut. */
    private long roundMillisAtCut;

    /** @param clock elapsed milliseconds */
    WorkTimer(LongSupplier clock) {
        this.clock = clock;
        workedAt = clock.getAsLong();
    }

    void onTurnBegun() {
        lastRestMillis = restMillis;
        restMillis = clock.getAsLong() - workedAt;
        workedAt += restMillis;
    }

    void onFrameEnded() {
        workedAt = clock.getAsLong();
    }

    /** Begins a frame, or other work that may take as long as one. */
    void beginFrame() {
        beganAt = clock.getAsLong();
    }

    /** Call it within a frame. A cube that is behind its log has used up some of the round's time already. */
    void beginRound(long cutAgeMillis) {
        lateRounds = roundMillis >= LATE_MILLIS ? lateRounds + 1 : 0;
        roundMillis = Math.min(cutAgeMillis, ROUND_MILLIS);
        roundMillisAtCut = roundMillis;
        longRoundMillis -= longRoundMillis / 4;
    }

    /**
     * Call it after a cut within a frame. The cut's time belongs to the round, but the frame's time and the cut's age begin now. Otherwise a
     * slow cut would leave time for only one view, and would itself be the reason for the next cut.
     */
    void onCutTaken() {
        onRefreshed();
        roundMillisAtCut = roundMillis;
        beginFrame();
    }

    /**
     * Runs a survey of all active views, unless that would take over a fifth of the uplink's time. A new chain has thousands, and
     * they become idle only as they are reported. A slow survey of few views has met a pause, so the rest is a millisecond a view at most.
     */
    void surveyIfRested(int views, Runnable survey) {
        long began = clock.getAsLong();
        if (began >= nextSurveyAt) {
            survey.run();
            long ended = clock.getAsLong();
            nextSurveyAt = ended + Math.min(Math.min(views, ROUND_MILLIS), SURVEY_REST_FACTOR * (ended - began));
        }
    }

    /** Counts the frame so far as part of the round. */
    void onRefreshed() {
        roundMillis += frameMillis();
        longRoundMillis = Math.max(longRoundMillis, roundMillis);
    }

    /** How long the next round may have to wait for this one, and for the top-ups between them. */
    long millisBetweenRounds() {
        return 2 * longRoundMillis;
    }

    /** True once each time that the round has worked so long on one cut that the views which remain should have a newer one. */
    boolean takeIsCutOld() {
        boolean isOld = roundMillis - roundMillisAtCut >= MERGE_MILLIS;
        roundMillisAtCut = isOld ? roundMillis : roundMillisAtCut;
        return isOld;
    }

    long frameMillis() {
        return clock.getAsLong() - beganAt;
    }

    /** A turn builds one frame. So that gets as long as the rest of a turn takes, or a starved leader would spend ever less of its time on reports. */
    boolean hasFrameTime() {
        return frameMillis() < Math.clamp(Math.min(lastRestMillis, restMillis), FRAME_MILLIS, MERGE_MILLIS);
    }

    boolean hasRoundTime() {
        return roundMillis + frameMillis() < ROUND_MILLIS;
    }

    /** Whether work that may take seconds, and for which the 15 s do not run, should wait until after the next round. */
    boolean putsOffLongWork() {
        return roundMillis >= LATE_MILLIS && (lateRounds + 1) % LATE_ROUNDS_PER_TURN != 0;
    }

    /** Whether the round before this one was late. */
    boolean areRoundsLate() {
        return lateRounds > 0;
    }

    boolean hasMergeTime() {
        return roundMillis + frameMillis() < MERGE_MILLIS;
    }

    /** Begins one view's turn at work that can be taken up again, and tells whether there is time left for it. */
    BooleanSupplier beginTurnOfView(boolean isInRound) {
        long end = clock.getAsLong() + FRAME_MILLIS;
        return () -> clock.getAsLong() < end && (!isInRound || hasMergeTime());
    }

    /** New names take several times as long as known ones, so a slow report is believed at once, and forgotten slowly. */
    void onCoded(long cells, long millis) {
        if (cells >= LEAST_CELLS) {
            millisPerCell = Math.max((double) millis / cells, 0.8 * millisPerCell);
        }
    }

    /** How many cells can be coded in the time of a frame. Nothing tells where a flood's known names end, hence the limit. */
    int cellsInFrame() {
        return (int) Math.clamp(FRAME_MILLIS / millisPerCell, 2 * LEAST_CELLS, FrameDraft.MAX_CELLS);
    }
}
