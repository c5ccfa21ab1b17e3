package skycube.lab.sim.judge;

/** What the contract promises, by name. Its section is given first. */
public enum Promise {
    /** 2: a batch that is sent again gets the same receipt. */
    RECORDS_COUNT_ONCE,
    /** 2: failures of nodes make no record of a named, orderly producer late. */
    PUNCTUAL_RECORDS_ARE_NOT_LATE,
    /** 2: a site seals nothing beyond a lease until its wait has run out, and then does. A final that lacks records for that is marked. */
    LEASES_HOLD_FINALS,
    /** 2: open answers show a silent producer, and all answers that are complete for a window give it the same mark. */
    SILENCE_IS_SHOWN,
    /** 3: an acknowledged query is known at both hubs in the end, and a deleted one at neither. */
    QUERIES_ARE_KEPT,
    /** 3: while links have room, a plain listing is exact in open windows too. */
    LISTINGS_ARE_LIVE,
    /** 4: an answer agrees with itself. */
    ANSWERS_ARE_WELL_FORMED,
    /** 4: {@code through}, {@code complete}, {@code late} and {@code missing} say what is so. */
    COVERAGE_IS_HONEST,
    /** 4: an exact answer is the truth for its coverage, in order. */
    EXACT_IS_THE_TRUTH,
    /** 4: the truth lies within the bounds of rows, of {@code unlisted} and of rollups. */
    BOUNDS_HOLD,
    /** 4: at one hub, across its restarts, and across hubs with {@code after}. */
    REVISIONS_NEVER_REGRESS,
    /** 4: {@code after} is answered within 15 s on healthy links. */
    AFTER_IS_ANSWERED,
    /** 5: a batch is covered within 15 s. */
    ANSWERS_ARE_FRESH,
    /** 5: while nothing fails, a window is final within 30 s. */
    WINDOWS_ARE_FINAL_SOON,
    /** 5: after any faults, every window is final at both hubs within 20 minutes. */
    BACKFILL_ENDS,
    /** 5: the floors on what a degraded answer shows. */
    BOUNDS_ARE_OF_USE,
    /** 6: while nothing has failed, a hub has the final answer about a sealed span before its timeout. */
    LOOKING_BACK_IS_ANSWERED,
    /** 11: no window is final before its end. */
    NO_FINAL_IS_EARLY,
    /** 4 and 11: a final answer never changes, and is the same at both hubs. */
    FINALS_ARE_EQUAL,
    /** 11: a final answer names exactly the sites that the agreed fleet gives its window. */
    FINALS_HAVE_THE_FLEETS_SITES,
    /** 11: an answer rests on one rule for each column, and on one history of each site's log. */
    ANSWERS_MIX_NOTHING,
    /** 11: a final answer that lacks records with receipts says so. */
    LOSSES_ARE_REPORTED,
    /** 11: when a hub calls a site retired, every window with that site is final there. */
    RETIRED_SITES_ARE_NOT_NEEDED,
    /** 11: the fleet has only what was asked for and not refused. */
    REFUSALS_CHANGE_NOTHING,
    /** 11: no later version of the fleet drops a site, a retirement, a write-off or a loss. */
    CHANGES_LAST,
    /** 11: after any faults, an operator who follows the documents gets to the end of each procedure. */
    PROCEDURES_END,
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
