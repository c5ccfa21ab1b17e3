package skycube.lab.sim.judge;

/** The promises that the simulator checks, by name. */
public enum Promise {
    /** A batch that is sent again gets the same receipt. */
    RECORDS_COUNT_ONCE,
    /** Failures of nodes make no record of a named, orderly producer late. */
    PUNCTUAL_RECORDS_ARE_NOT_LATE,
    /** A site seals nothing beyond a lease until its wait has run out, and then does. A final that lacks records for that is marked. */
    LEASES_HOLD_FINALS,
    /** Open answers show a silent producer, and all answers that are complete for a window give it the same mark. */
    SILENCE_IS_SHOWN,
    /** A quorum of the sites has each acknowledged change. In the end both hubs know an acknowledged query, and neither a deleted one. */
    QUERIES_ARE_KEPT,
    /** In the end both hubs have the last version of a board that was acknowledged, or one that may have come after it. */
    BOARDS_ARE_KEPT,
    /** Through replacements, a query's finals leave no gap, and each window has one definition: no earlier one than was acknowledged for it. */
    EDITS_LOSE_NOTHING,
    /** While links have room, a plain listing is exact in open windows too. */
    LISTINGS_ARE_LIVE,
    /** The first reader of a query that nobody watched waits up to 2 s, and then gets all that the query promises. */
    FIRST_READERS_ARE_SERVED,
    /** An answer agrees with itself. */
    ANSWERS_ARE_WELL_FORMED,
    /** {@code through}, {@code complete}, {@code late} and {@code missing} say what is so. */
    COVERAGE_IS_HONEST,
    /** An exact answer is the truth for its coverage, in order. */
    EXACT_IS_THE_TRUTH,
    /** The truth lies within the bounds of rows, of {@code unlisted} and of rollups. */
    BOUNDS_HOLD,
    /** A token with a condition gets no site, rollup or bound of a shared query that tells of other rows. */
    CUSTOMERS_SEE_ONLY_THEIR_ROWS,
    /** At one hub, across its restarts, and across hubs with {@code after}. */
    REVISIONS_NEVER_REGRESS,
    /** {@code after} is answered within 15 s on healthy links. */
    AFTER_IS_ANSWERED,
    /** A batch is covered within 15 s. */
    ANSWERS_ARE_FRESH,
    /** While nothing fails, a window is final within 30 s. */
    WINDOWS_ARE_FINAL_SOON,
    /** After any faults, every window is final at both hubs within 20 minutes. */
    BACKFILL_ENDS,
    /** The floors on what a degraded answer shows. */
    BOUNDS_ARE_OF_USE,
    /** While nothing has failed, a hub has the final answer about a sealed span before its timeout. */
    LOOKING_BACK_IS_ANSWERED,
    /** No window is final before its end. */
    NO_FINAL_IS_EARLY,
    /** A final answer never changes, and is the same at both hubs. */
    FINALS_ARE_EQUAL,
    /** A final answer names exactly the sites that the agreed fleet gives its window. */
    FINALS_HAVE_THE_FLEETS_SITES,
    /** An answer rests on one rule for each column, and on one history of each site's log. */
    ANSWERS_MIX_NOTHING,
    /** A final answer that lacks records with receipts says so. */
    LOSSES_ARE_REPORTED,
    /** When a hub calls a site retired, every window with that site is final there. */
    RETIRED_SITES_ARE_NOT_NEEDED,
    /** The fleet has only what was asked for and not refused. */
    REFUSALS_CHANGE_NOTHING,
    /** A site has no record in a window that names it as drained. */
    DRAINS_HIDE_NOTHING,
    /** No later version of the fleet drops a site, a retirement, a write-off or a loss. */
    CHANGES_LAST,
    /** After any faults, an operator who follows the documents gets to the end of each procedure. */
    PROCEDURES_END,
    /** From the design: a final answer is what the sites' reports add up to. */
    FINALS_ARE_THE_REPORTED_TOTALS,
    /** From the design: all that an answer rests on is synced before anybody can read it. */
    ANSWERS_ARE_SYNCED_FIRST,
    /** From the design: no connection queues more than a few seconds of its usual capacity. */
    NO_QUEUE_GROWS,
    /** From the design: no fault makes a node's logic throw. */
    NODES_KEEP_RUNNING;

    public Violation broken(String how, Object... details) {
        return new Violation(this, how.formatted(details));
    }

    public void require(boolean holds, String otherwise, Object... details) {
        if (!holds) {
            throw broken(otherwise, details);
        }
    }
}
