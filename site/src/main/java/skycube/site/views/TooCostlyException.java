package skycube.site.views;

/** A look at the past would hold more groups than one query may. */
public final class TooCostlyException extends RuntimeException {
    TooCostlyException(long cells) {
        super("the query has more than " + cells + " groups and histogram buckets at this site: "
                + "narrow its WHERE, group by coarser columns, or ask for a shorter span");
    }
}
