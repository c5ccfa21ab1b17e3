package skycube.site.log.state;

import java.util.List;
import skycube.site.LeaseRequest;
import skycube.site.SiteLog;
import skycube.wire.LogHistory;
import skycube.wire.SignedEntry;
import skycube.wire.VoteRequest;

/** What a log entry can ask for. */
public sealed interface Command {
    /** @param encoded the batch as it travelled, which the segments store unchanged */
    record Save(SiteLog.Submission submission, byte[] encoded) implements Command {}

    /**
     * Closes all time before {@code before} that no lease holds open, and lets records expire by the retention, except those from {@code keepFrom} on.
     * Retained totals from {@code neededFrom} on stay too.
     */
    record Seal(long before, long keepFrom, long neededFrom) implements Command {
        public Seal(long before, long keepFrom) {
            this(before, keepFrom, keepFrom);
        }
    }

    /** Lets records expire as a seal at {@code asOf} would, but closes no time and takes no position. */
    record Expire(long asOf, long keepFrom, long neededFrom) implements Command {
        public Expire(long asOf, long keepFrom) {
            this(asOf, keepFrom, keepFrom);
        }
    }

    record Remember(List<SignedEntry> entries, long clockMillis) implements Command {
        /** For entries that add no field to the schema, so that the time does not matter. */
        public Remember(List<SignedEntry> entries) {
            this(entries, 0);
        }
    }

    /** Drops the catalog's entries with those digests. */
    record Forget(List<Long> digests) implements Command {}

    /** A hub asks the site as a voter. {@link LogState#vote} gives the reply. */
    record Vote(VoteRequest request) implements Command {}

    record NoteFleetNews(HubCheckResults hubChecks) implements Command {}

    /**
     * A leader's first command in its term. See {@link LogHistory}.
     *
     * @param endsSegment see {@link RecordWriter#endSegment}. It is false only in entries from before folder format 8.
     */
    record BeginEpoch(long term, long id, long startMillis, LogHistory.Folders folders, boolean endsSegment)
            implements Command {
        public BeginEpoch(long term, long id, long startMillis, LogHistory.Folders folders) {
            this(term, id, startMillis, folders, true);
        }

        public BeginEpoch(long term, long id, long startMillis) {
            this(term, id, startMillis, LogHistory.Folders.OWN);
        }
    }

    record ChangeLease(LeaseRequest request) implements Command {}

    /** The site takes records at this time, which therefore counts towards its wait for silent producers. */
    record NoteServing(long clockMillis) implements Command {}

    /** Changes these settings, and leaves the others. */
    record Configure(SiteSettings changes) implements Command {}
}
