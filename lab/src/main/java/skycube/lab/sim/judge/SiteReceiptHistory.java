package skycube.lab.sim.judge;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.lab.sim.world.SimulatedLog;
import skycube.lab.sim.world.SimulatedSite;
import skycube.site.SiteLog;

/** What one site has given receipts for, in each log that it has had, and what an operator has done to it. */
public final class SiteReceiptHistory {
    /** A hub rounds a drain up to whole slices, by a clock that may be a little off. */
    private static final long DRAIN_SLACK_MILLIS = 10_000;

    /** A batch, and when it was saved. */
    public record Saved(long position, long at) {}

    /** A log that the site has left without knowing it, and the last position that the next log shares with it. */
    private record Fork(AcknowledgedRecords lost, long sharedThrough) {}

    private final SimulatedSite site;
    private final List<Fork> hiddenForks = new ArrayList<>();
    /** The oldest first. */
    private final List<AcknowledgedRecords> logs = new ArrayList<>();

    private final List<Span> drainsAsked = new ArrayList<>();
    private boolean mayBeLeftOut;
    private boolean hadOtherRules;

    public SiteReceiptHistory(SimulatedSite site) {
        this.site = site;
        logs.add(new AcknowledgedRecords(name(), site.log()));
    }

    public SimulatedSite site() {
        return site;
    }

    public String name() {
        return site.layout().name();
    }

    public SiteLocation place() {
        return site.layout().place();
    }

    public void add(SiteLog.Receipt receipt, List<LoggedRequest> hits, long now) {
        present().add(receipt, hits, now);
    }

    /** The window's last batch among those that were saved by that time. */
    public Optional<Saved> newest(Span window, long savedBy) {
        return present().newest(window, savedBy);
    }

    /** The window's records up to that position. Those that are booked at one time are in the order of the log. */
    public List<LoggedRequest> hits(Span window, long through) {
        return hits(present(), window, through);
    }

    /** As {@link #hits}, in each log that the site has had. */
    public List<List<LoggedRequest>> hitsOfEachLog(Span window, long through) {
        return logs.stream().map(log -> hits(log, window, through)).toList();
    }

    private static List<LoggedRequest> hits(AcknowledgedRecords log, Span window, long through) {
        var hits = new ArrayList<LoggedRequest>();
        log.collect(window, through, hits);
        return hits;
    }

    /** Call it just before the site's log is replaced by that old copy of it, or by that empty log. */
    public void onRestore(SimulatedLog copy) {
        logs.add(present().restoredAs(copy));
    }

    /**
     * The same, for a copy that no hub can tell from the log until it has asked the witnesses or the other hub. Open answers
     * wait for neither, so they may fall.
     *
     * @param isWitnessed whether a final rests on the lost history. If none does, the loss may leave no trace at all.
     */
    public void onHiddenRestore(SimulatedLog copy, boolean isWitnessed) {
        hiddenForks.add(new Fork(present(), copy.position()));
        AcknowledgedRecords restored = present().restoredAs(copy);
        logs.add(isWitnessed ? restored : restored.withLossesOf(present()));
    }

    /**
     * Whether an answer up to that position may conflict with a log that the site has lost unnoticed. It may if that log had the
     * position too, or had sealed the window, so that a final from it can turn up.
     */
    boolean mayHaveLostUnseen(Span window, long position) {
        return hiddenForks.stream()
                .filter(fork -> position > fork.sharedThrough())
                .map(Fork::lost)
                .anyMatch(lost -> position <= lost.position()
                        || lost.sealPosition(window.end()).isPresent());
    }

    /** The site is being added, retired or written off, so only the fleet says which answers must name it. */
    public void onMembershipChange() {
        mayBeLeftOut = true;
    }

    public void onDrainAsked(long from, long to) {
        drainsAsked.add(new Span(Span.sliceOf(from - DRAIN_SLACK_MILLIS), Span.sliceOf(to + DRAIN_SLACK_MILLIS)));
    }

    /** Whether a drain may end at that time. What producers have kept until then is late. */
    public boolean mayHaveSealedForDrain(long sealedBefore) {
        return drainsAsked.stream()
                .anyMatch(drain ->
                        drain.contains(sealedBefore - 1) && sealedBefore >= drain.end() - 2 * DRAIN_SLACK_MILLIS);
    }

    /** Whether an operator has asked for a drain of each slice of that window. */
    boolean wasDrainAskedFor(Span window) {
        return LongStream.iterate(window.start(), slice -> slice < window.end(), slice -> slice + Span.SLICE_MILLIS)
                .allMatch(slice -> drainsAsked.stream().anyMatch(drain -> drain.contains(slice)));
    }

    /** Whether each of its logs has booked records in that window. A restored one alone may have, since it can forget a drain. */
    boolean hasEachLogBookedIn(Span window) {
        return hitsOfEachLog(window, Long.MAX_VALUE).stream().noneMatch(List::isEmpty);
    }

    /** Some node was given another region for it, or another rule for a level. */
    public void onOtherRules() {
        hadOtherRules = true;
    }

    boolean mayBeLeftOut() {
        return mayBeLeftOut;
    }

    boolean hadOtherRules() {
        return hadOtherRules;
    }

    /** Which of its logs the site runs on. The first is 0. */
    int presentLog() {
        return logs.indexOf(present());
    }

    List<AcknowledgedRecords> logs() {
        return logs;
    }

    private AcknowledgedRecords present() {
        return logs.stream().filter(log -> log.isOf(site.log())).findFirst().orElseThrow();
    }
}
