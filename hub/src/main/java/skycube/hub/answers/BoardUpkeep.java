package skycube.hub.answers;

import java.util.Set;
import java.util.TreeSet;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.ledger.Board;
import skycube.hub.ledger.BoardId;
import skycube.hub.ledger.Ledger;
import skycube.hub.links.Links;
import skycube.wire.Definition;

/** Keeps the ledger's boards within bounds. It marks as full those whose answers would be too large, and discards those that no query needs. */
final class BoardUpkeep {
    private static final long WEIGH_MILLIS = 250;

    /** No record is booked further ahead of the time, or of a seal, than this. */
    private static final long MAX_AHEAD_MILLIS = 7_200_000;

    private final Ledger ledger;
    private final Topics topics;
    private final Links links;
    private final EvaluationBudget budget;
    private final long memoryBytes;
    /** The boards that have had news since they were last weighed. */
    private final Set<BoardId> grown = new TreeSet<>();

    private long weighedAt = Now.LONG_AGO;

    BoardUpkeep(Ledger ledger, Topics topics, Links links, EvaluationBudget budget, long memoryBytes) {
        this.ledger = ledger;
        this.topics = topics;
        this.links = links;
        this.budget = budget;
        this.memoryBytes = memoryBytes;
    }

    void onNews(Ledger.News news) {
        news.named().forEach(window -> grown.add(new BoardId(news.view(), window)));
    }

    void markFullIfDue(Now now) {
        if (now.since(weighedAt) >= WEIGH_MILLIS) {
            weighedAt = now.elapsed();
            grown.stream().filter(this::isNearlyTooLarge).forEach(ledger::markFull);
            grown.clear();
        }
    }

    void discardUnneeded(long time, Now now) {
        long horizon = links.latestTime(now) + MAX_AHEAD_MILLIS;
        ledger.tidy(
                board -> isWorthKeeping(board, time, horizon), topics::unfinished, links::hasLeftBy, memoryBytes, now);
    }

    /** What an evaluation takes depends on the plan, which the ledger does not know. Not every open window is evaluated. */
    private boolean isNearlyTooLarge(BoardId id) {
        return ledger.isInMemory(id)
                && ledger.board(id) instanceof Board board
                && topics.ofBoard(id)
                        .map(topic -> topic.questions().get(id.window()))
                        .anyMatch(question ->
                                question != null && budget.isNearlyTooLarge(EvaluationBudget.bytesOf(question, board)));
    }

    /**
     * A site may know a query that this hub does not, so a board is kept until its window has ended. That is not so for one that
     * begins after the horizon, which is a lie or a wrong clock's, or for a one-time question's that ends far beyond it.
     */
    private boolean isWorthKeeping(BoardId board, long time, long horizon) {
        Span window = board.window();
        boolean isCurrent =
                window.end() > time - Ledger.LINGER_MILLIS && window.end() <= horizon + Definition.MAX_WINDOW_MILLIS;
        return window.start() <= horizon && (isCurrent || topics.needs(board));
    }
}
