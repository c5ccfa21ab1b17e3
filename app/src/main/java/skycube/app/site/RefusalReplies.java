package skycube.app.site;

import skycube.app.http.Problem;
import skycube.site.SiteLog.Refusal;

/** Turns the log's refusals into replies. */
final class RefusalReplies {
    private RefusalReplies() {}

    /** @param what the request asked the site to save, such as "the batch" */
    static Problem problemOf(Refusal refusal, String what) {
        String inDoubt = "%s; %s may or may not be saved, so send it again".formatted(refusal.detail(), what);
        return switch (refusal.trouble()) {
            case OVERLOADED -> new Problem(429, inDoubt);
            case UNAVAILABLE -> new Problem(503, inDoubt);
            case DISK_FULL -> new Problem(507, inDoubt);
            case WRITTEN_OFF -> outOfService(refusal, "written_off");
            case RETIRED -> outOfService(refusal, "retired");
            case NOT_YET_IN_SERVICE -> outOfService(refusal, "not_yet");
        };
    }

    private static Problem outOfService(Refusal refusal, String reason) {
        return new Problem(503, refusal.detail() + ". The batch is not saved").with("out_of_service", reason);
    }
}
