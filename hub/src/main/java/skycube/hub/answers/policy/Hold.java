package skycube.hub.answers.policy;

import java.util.List;
import skycube.hub.model.AnswerReply;

/**
 * Why a window has no final answer yet, or why its open answer is not shown.
 *
 * @param sites those that it waits for, if it ends with {@link Until#RETURN}; otherwise none
 */
public record Hold(Reason reason, List<String> sites) {
    /** What ends a hold. The scheduler goes by this, so a new reason needs no code of its own to wake its window. */
    public enum Until {
        /** Sites that are in reach send more. Their reports wake the window. */
        REPORTS,

        /** Absent sites or silent producers come back, which can take days. A report or a change of such a site wakes the window. */
        RETURN,

        /** The hub's knowledge changes, or the other hub replies. The scheduler asks the policy again and again. */
        KNOWLEDGE,

        /** The sites have voted on a claim or on a change of the fleet. The result hands the window back to be evaluated. */
        VOTE,

        /** Nothing but the final answer does. */
        FINAL
    }

    public enum Reason {
        // These hold the final answer.
        SITES_REPORTING(Until.REPORTS, "some sites have yet to seal and report that window"),
        SITES_ABSENT(Until.RETURN, "that window waits only for sites that are out of reach"),
        PRODUCERS_SILENT(Until.RETURN, "that window waits for sites that cannot seal it, because a producer is silent"),
        NOT_ENDED(Until.KNOWLEDGE, "that window may not have ended yet"),
        FLEET_UNSURE(Until.KNOWLEDGE, "this hub may have missed a change of the fleet"),
        EARLIER_FINAL_POSSIBLE(Until.KNOWLEDGE, "a hub may have made that window final before a write-off or a loss"),
        HISTORY_DISPUTED(Until.KNOWLEDGE, "the hubs may have counted different histories of a site's log"),
        DEFINITION_UNDECIDED(Until.KNOWLEDGE, "a replacement of the query has yet to be confirmed or withdrawn"),
        REGION_UNDECIDED(Until.VOTE, "a site's region in that window may yet change"),
        CLAIM_OVERDUE(Until.VOTE, "a quorum of the sites has yet to record the claim to that window"),

        // These hold the open answer. Readers are given the text.
        CATCHING_UP(Until.KNOWLEDGE, "this hub is catching up after a pause"),
        REGIONS_UNKNOWN(
                Until.KNOWLEDGE,
                "this hub may have missed a change of region. It must first hear every site in service, or else the other"
                        + " hub. If that hub's disk may be old too, it takes a quorum of the sites as well"),
        FINAL_OF_LOST_RECORDS_POSSIBLE(
                Until.KNOWLEDGE,
                "a site may have been put back to old disks since that window ended, so the other hub may have"
                        + " a final answer with other records. Bring that hub back, or remove it if it is lost"),
        FINAL_MISSED(
                Until.KNOWLEDGE,
                "this hub was away when that window ended, and is asking the other for its final answer"),
        REPORTS_MISSED(Until.KNOWLEDGE, "this hub was away, and the sites have yet to report that window to it"),
        PANES_MISSING(Until.REPORTS, "a site that was away has yet to send some of that window"),
        PANES_UNUSABLE(
                Until.FINAL,
                "that window's panes have more groups than this hub's heap can hold, or a failure has cost"
                        + " it one of them, so it has no answer before the final one"),
        TOO_LARGE(
                Until.FINAL,
                "that window has more groups than this hub's heap can hold, so it has no answer before the final one"),
        TOTALS_LOST(
                Until.FINAL,
                "a failure, which its log tells of, has cost this hub that window's totals,"
                        + " so it has no answer before the final one; ask the other hub");

        private final Until until;
        private final String text;

        Reason(Until until, String text) {
            this.until = until;
            this.text = text;
        }
    }

    public Hold(Reason reason) {
        this(reason, List.of());
    }

    public Until until() {
        return reason.until;
    }

    public AnswerReply asReply() {
        return new AnswerReply.NotYet(reason.text);
    }
}
