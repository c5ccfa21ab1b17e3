package skycube.shipper;

/**
 * What an operator watches. The lines are counted from the start of the process.
 *
 * @param keptLines those that did not count, and are kept in the state
 * @param sentThroughMillis every line that the logs held at that time is done with; 0 until that is known
 * @param missingLinesMillis when it last found a sign of lines that are in no file, or 0
 */
public record ShipperStats(
        String producer,
        long countedLines,
        long keptLines,
        int failingLogs,
        long backlogBytes,
        long sentThroughMillis,
        long missingLinesMillis) {}
