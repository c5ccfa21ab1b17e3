package skycube.site.views;

/** A query would hold more groups or lines than it may, or one of its expressions needs too much time or memory. */
public final class TooCostlyException extends RuntimeException {
    TooCostlyException(long cells) {
        this("the query has more than " + cells + " groups and histogram buckets at this site: "
                + "narrow its WHERE, group by coarser columns, or ask for a shorter span");
    }

    private TooCostlyException(String message) {
        super(message);
    }

    public static TooCostlyException ofExpression(String reason) {
        return new TooCostlyException("an expression over the records is too costly: " + reason);
    }

    static TooCostlyException ofSpill() {
        return new TooCostlyException("the query's groups fit neither this node's memory nor its spare disk: "
                + "narrow its WHERE, group by coarser columns, or ask for a shorter span");
    }

    static TooCostlyException ofLines(long maxBytes) {
        return new TooCostlyException("the log lines take more than " + maxBytes
                + " bytes at this site: lower the LIMIT, or select fewer columns");
    }
}
