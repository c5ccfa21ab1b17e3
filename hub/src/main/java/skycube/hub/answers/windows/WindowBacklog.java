package skycube.hub.answers.windows;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.Consumer;
import skycube.cube.Span;
import skycube.hub.answers.policy.SiteReach;
import skycube.hub.answers.windows.ParkedRanges.Rhythm;
import skycube.hub.ledger.WindowStore;

/**
 * The windows of one plan and {@link Rhythm} that have begun, and are neither open nor final: those that are parked, and the old
 * ones that a query has yet to open after a start. Both kinds are opened in the same way, newest first and a few at a time.
 *
 * <p>The oldest window is never parked. It goes on asking the other hub for its final answer, and can expire. If it ends so, the next
 * takes its place, and so whatever ends a window without its sites reaches the parked ones too.
 */
public final class WindowBacklog {
    /** So many may be open while sites work on them. */
    private static final int WAKING_AT_ONCE = 64;

    private final SharedPlan plan;
    private final ParkedRanges parked;
    private final List<LiveQueryState> queries = new ArrayList<>();
    private final SequencedSet<LiveQueryState> withOldWindows = new LinkedHashSet<>();

    WindowBacklog(SharedPlan plan, Rhythm rhythm) {
        this.plan = plan;
        parked = new ParkedRanges(rhythm);
    }

    public ParkedRanges parked() {
        return parked;
    }

    public boolean isFollowed() {
        return !plan.followedQueries().isEmpty();
    }

    /** Whether a window is to be opened, and there is room for it. */
    public boolean hasWindowToWake(SiteReach reach) {
        return (parked.newestToWake(reach).isPresent() || nextWithOldWindows().isPresent()) && room() > 0;
    }

    /**
     * Looks at up to that many windows, and opens those that are not final.
     *
     * @return how many it has looked at
     */
    public int wake(int most, SiteReach reach, Consumer<PendingAnswer> onWoken) {
        plan.wake();
        Consumer<PendingAnswer> noteWoken = pending -> {
            if (!pending.isWaking()) {
                pending.setWaking(true);
                onWoken.accept(pending);
            }
        };
        long limit = Math.min(most, room());
        int looked = 0;
        for (; looked < limit && parked.newestToWake(reach).orElse(null) instanceof Span window; looked++) {
            open(window).ifPresent(noteWoken);
        }
        for (; looked < limit && nextWithOldWindows().orElse(null) instanceof LiveQueryState query; looked++) {
            query.openNewestOld().ifPresent(noteWoken);
        }
        return looked;
    }

    /** Opens the oldest parked window, unless an older one is open. */
    public void keepOldestOpen() {
        for (int looked = 0; looked < WAKING_AT_ONCE; looked++) {
            if (!(parked.oldestFrom(Long.MIN_VALUE).orElse(null) instanceof Span oldest) || hasOpenBefore(oldest)) {
                return;
            }
            var _ = open(oldest);
        }
        plan.wake();
    }

    boolean hasOpenBefore(Span window) {
        return plan.pendingAnswers().headMap(window).keySet().stream().anyMatch(parked.rhythm()::has);
    }

    /** Whether a query of this rhythm has that window. */
    boolean concerns(Span window) {
        return parked.rhythm().has(window) && queries.stream().anyMatch(query -> query.has(window));
    }

    /** The window is open or final now. */
    void forget(Span window) {
        if (parked.has(window)) {
            parked.remove(window.start(), window.start() + 1);
        }
    }

    /** Followers are owed a new revision of each window that has new totals. */
    void onNews(WindowStore.News news) {
        for (Span named : news.named()) {
            if (plan.panes().isPresent()) {
                wantIfFollowed(named.end() - parked.rhythm().length(), named.start() + 1);
            } else if (parked.has(named)) {
                wantIfFollowed(named.start(), named.start() + 1);
            }
        }
    }

    /** Followers are owed a new revision of the windows that those sites have not sealed, as when one is no longer missing. */
    public void onChangeOf(BitSet sites, SiteReach reach) {
        for (ParkedRanges.Range range : parked.all().toList()) {
            long sealed = range.sites().stream()
                    .filter(sites::get)
                    .mapToLong(reach::sealOf)
                    .reduce(Long.MAX_VALUE, Math::min);
            long length = parked.rhythm().length();
            wantIfFollowed(Math.max(range.from() + length - 1, sealed) - length + 1, range.to());
        }
    }

    /** Has all parked windows evaluated again. */
    public void wantAll() {
        parked.want(Long.MIN_VALUE, Long.MAX_VALUE);
        plan.wake();
    }

    void add(LiveQueryState query) {
        queries.add(query);
    }

    void noteOldWindowsOf(LiveQueryState query) {
        if (query.hasOldWindowsToOpen()) {
            withOldWindows.add(query);
        }
    }

    /** Forgets the windows that only that query had. */
    void remove(LiveQueryState query) {
        queries.remove(query);
        withOldWindows.remove(query);
        parked.remove(
                Long.MIN_VALUE,
                queries.stream().mapToLong(other -> other.windows().first()).reduce(Long.MAX_VALUE, Math::min));
    }

    boolean hasQueries() {
        return !queries.isEmpty();
    }

    private void wantIfFollowed(long from, long to) {
        if (parked.oldestFrom(from).filter(window -> window.start() < to).isPresent()
                && plan.isFollowed(parked.rhythm()
                        .window(parked.rhythm().startFrom(to) - parked.rhythm().slide()))) {
            parked.want(from, to);
            plan.wake();
        }
    }

    /** Empty if the window is final, given up, or no longer asked. */
    private Optional<PendingAnswer> open(Span window) {
        forget(window);
        queries.stream().filter(query -> query.has(window)).forEach(query -> query.open(window));
        return Optional.ofNullable(plan.pendingAnswers().get(window));
    }

    private Optional<LiveQueryState> nextWithOldWindows() {
        while (!withOldWindows.isEmpty() && !withOldWindows.getFirst().hasOldWindowsToOpen()) {
            withOldWindows.removeFirst();
        }
        return withOldWindows.stream().findFirst();
    }

    private long room() {
        return WAKING_AT_ONCE
                - plan.pendingAnswers().values().stream()
                        .filter(pending -> pending.isWaking() && parked.rhythm().has(pending.window()))
                        .count();
    }
}
