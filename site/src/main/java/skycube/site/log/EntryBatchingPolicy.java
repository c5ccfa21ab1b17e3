package skycube.site.log;

/**
 * Decides how long the leader gathers commands for its next entry. Ratis costs by the entry, so a longer wait saves CPU, but
 * it must never hold up a producer that has more to send. See {@code journal/decisions/site-near-its-limit.md}. Not safe for several threads.
 */
final class EntryBatchingPolicy {
    /** The property exists to repeat the measurement in {@code journal/decisions/site-log.md}. */
    private static final long SHORTEST_MILLIS = Long.getLong("skycube.log.paceMillis", 40);
    /** It still leaves slack to a producer that sends ten batches a second. */
    private static final long LONGEST_MILLIS = SHORTEST_MILLIS * 9 / 4;

    private static final long MILLIS_PER_COMMAND = SHORTEST_MILLIS * 3 / 4;
    private static final long SLOW_COMMIT_MILLIS = 70;

    /** With each entry, so much of the estimate of the number of producers remains. */
    private static final double MEMORY = 0.9;

    private int lastCommands;
    /** An entry that came early has only some of them. */
    private double producers;

    private boolean areCommitsSlow;
    private boolean areProducersBehind;

    void onProposed(int commands) {
        lastCommands = commands;
        producers = Math.max(commands, MEMORY * producers);
        areProducersBehind = false;
    }

    void onCommitted(long tookMillis) {
        areCommitsSlow = tookMillis > SLOW_COMMIT_MILLIS;
    }

    /** If as many commands are waiting soon after an entry as there are producers, those have sent again at once. */
    void onQueued(int commands, long millisSinceEntry) {
        areProducersBehind |= commands >= (int) producers && millisSinceEntry < SHORTEST_MILLIS;
    }

    /** From the last entry to the next. The more commands shared the last, the more there is to save. */
    long millis() {
        return areProducersBehind || areCommitsSlow
                ? SHORTEST_MILLIS
                : Math.clamp(lastCommands * MILLIS_PER_COMMAND, SHORTEST_MILLIS, LONGEST_MILLIS);
    }
}
