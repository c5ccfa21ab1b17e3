package skycube.site.log.state;

import java.util.List;
import skycube.cube.BatchCodec;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.Schema;
import skycube.site.LeaseRequest;
import skycube.site.SiteLog;
import skycube.site.SiteLog.Sender;
import skycube.site.SiteLog.Submission;
import skycube.wire.ControlMessageCodec;
import skycube.wire.LogHistory.Folders;
import skycube.wire.SignedEntry;

/**
 * Commands as bytes, inside log entries that have their own version and checksum.
 *
 * <pre>
 * 0 named? [producer sequence bodyHash] rejections rejectedCount batch [context]     see {@link OutcomeCodec}, {@link BatchCodec}
 * 1 before keepFrom                                                        only read: 7 has replaced it
 * 2 count entry* [clockMillis]                                             see {@link SignedEntry}
 * 3 term id:8 startMillis [endsSegment]
 * 4 changes     see {@link SiteSettings}
 * 5 asOf keepFrom                                                          only read: 8 has replaced it
 * 6 like 3, for an epoch that begins on folders that may be old
 * 7 before keepFrom neededFrom
 * 8 asOf keepFrom neededFrom
 * 9 news     see {@link HubCheckResults}
 * 10 count digest:8*
 * 11 request     see {@link ControlMessageCodec}
 * 20 request     see {@link LeaseRequestCodec}
 * 21 clockMillis
 * 22 like 0, and then a renewal of the lease if it is named, or else its attempt: id:8 digest:8 differsThrough repeats:8
 * 40 like 3, for an epoch that begins on folders that are known to be copies
 * </pre>
 *
 * An entry of an earlier release has neither a context nor the time of 2.
 */
public final class CommandCodec {
    private CommandCodec() {}

    public static byte[] encode(Command command) {
        var out = new ByteWriter();
        switch (command) {
            case Command.Save(Submission submission, byte[] encoded) -> {
                Sender sender = submission.sender();
                out.oneByte(submission.renewal() == null && submission.attempt() == null ? 0 : 22)
                        .flag(sender != null);
                if (sender != null) {
                    ProducerDeduplicationTable.write(sender, out);
                }
                OutcomeCodec.writeRejections(submission.rejected(), out);
                out.varint(submission.rejectedCount()).bytes(encoded);
                OutcomeCodec.writeContext(submission.context(), out);
                writeMore(submission, out);
            }
            case Command.Seal(long before, long keepFrom, long neededFrom) ->
                out.oneByte(7).varint(before).varint(keepFrom).varint(neededFrom);
            case Command.Remember(List<SignedEntry> entries, long clockMillis) -> {
                SignedEntry.write(entries, out.oneByte(2));
                out.signed(clockMillis);
            }
            case Command.Forget(List<Long> digests) -> out.oneByte(10).list(digests, out::fixed);
            case Command.Vote(var request) -> out.oneByte(11).bytes(ControlMessageCodec.encode(request));
            case Command.NoteFleetNews(HubCheckResults hubChecks) -> hubChecks.write(out.oneByte(9));
            case Command.BeginEpoch(long term, long id, long startMillis, Folders folders, boolean endsSegment) ->
                out.oneByte(kindOfEpochOn(folders))
                        .varint(term)
                        .fixed(id)
                        .signed(startMillis)
                        .flag(endsSegment);
            case Command.ChangeLease(LeaseRequest request) -> LeaseRequestCodec.write(request, out.oneByte(20));
            case Command.NoteServing(long clockMillis) -> out.oneByte(21).varint(clockMillis);
            case Command.Configure(SiteSettings changes) -> changes.write(out.oneByte(4));
            case Command.Expire(long asOf, long keepFrom, long neededFrom) ->
                out.oneByte(8).varint(asOf).varint(keepFrom).varint(neededFrom);
        }
        return out.toArray();
    }

    public static Command decode(Schema schema, byte[] bytes) {
        var in = new ByteReader(bytes);
        int kind = in.oneByte();
        return switch (kind) {
            case 0, 22 -> readSave(schema, kind == 22, in);
            case 1 -> new Command.Seal(in.varint(), in.varint());
            case 2 -> new Command.Remember(SignedEntry.read(in), in.remaining() > 0 ? in.signed() : 0);
            case 3 -> readEpoch(Folders.OWN, in);
            case 4 -> new Command.Configure(SiteSettings.read(in));
            case 5 -> new Command.Expire(in.varint(), in.varint());
            case 6 -> readEpoch(Folders.MAYBE_OLD, in);
            case 40 -> readEpoch(Folders.COPIED, in);
            case 7 -> new Command.Seal(in.varint(), in.varint(), in.varint());
            case 8 -> new Command.Expire(in.varint(), in.varint(), in.varint());
            case 9 -> new Command.NoteFleetNews(HubCheckResults.read(in));
            case 11 -> new Command.Vote(ControlMessageCodec.decodeRequest(in.bytes()));
            case 10 -> new Command.Forget(in.list(in::fixed));
            case 20 -> new Command.ChangeLease(LeaseRequestCodec.read(in));
            case 21 -> new Command.NoteServing(in.varint());
            default -> throw new CorruptException("there is no command of kind " + kind);
        };
    }

    private static Command readEpoch(Folders folders, ByteReader in) {
        return new Command.BeginEpoch(in.varint(), in.fixed(), in.signed(), folders, in.remaining() > 0 && in.flag());
    }

    private static int kindOfEpochOn(Folders folders) {
        return switch (folders) {
            case OWN -> 3;
            case MAYBE_OLD -> 6;
            case COPIED -> 40;
        };
    }

    private static Command readSave(Schema schema, boolean hasMore, ByteReader in) {
        Sender sender = in.flag() ? ProducerDeduplicationTable.readSender(in) : null;
        List<SiteLog.Rejection> rejected = OutcomeCodec.readRejections(in);
        int rejectedCount = OutcomeCodec.number(in);
        byte[] encoded = in.bytes();
        var context = in.remaining() > 0 ? OutcomeCodec.readContext(in) : SiteLog.ParseContext.UNKNOWN;
        var submission =
                new Submission(sender, BatchCodec.decodeOnDemand(schema, encoded), rejected, rejectedCount, context);
        return new Command.Save(hasMore ? readMore(submission, in) : submission, encoded);
    }

    private static void writeMore(Submission submission, ByteWriter out) {
        if (submission.renewal() instanceof LeaseRequest.Renew renewal) {
            LeaseRequestCodec.write(renewal, out);
        } else if (submission.attempt() instanceof SiteLog.Attempt attempt) {
            out.fixed(attempt.id()).fixed(attempt.digest());
            out.varint(attempt.differsThrough()).fixed(attempt.repeats());
        }
    }

    private static Submission readMore(Submission submission, ByteReader in) {
        if (submission.sender() == null) {
            return submission.withAttempt(new SiteLog.Attempt(in.fixed(), in.fixed(), in.varint(), in.fixed()));
        }
        if (LeaseRequestCodec.read(in) instanceof LeaseRequest.Renew renewal) {
            return submission.withRenewal(renewal);
        }
        throw new CorruptException("a batch can only renew a lease");
    }
}
