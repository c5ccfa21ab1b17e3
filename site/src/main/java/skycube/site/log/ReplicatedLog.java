package skycube.site.log;

import skycube.site.SiteLog;

/** A site's log on Apache Ratis. */
public final class ReplicatedLog {
    private ReplicatedLog() {}

    /** Returns at once. The node then finds its peers and catches up, as {@link SiteLog#health} tells. */
    public static SiteLog open(LogConfig config) {
        throw new UnsupportedOperationException("the log of " + config.node() + " cannot run yet");
    }
}
