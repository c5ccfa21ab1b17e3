package skycube.site.log.state;

import java.util.List;
import skycube.cube.BatchCodec;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Schema;
import skycube.site.SiteLog;
import skycube.site.SiteLog.Sender;
import skycube.site.SiteLog.Submission;
import skycube.wire.SignedEntry;
import skycube.wire.vote.ControlMessages;

/**
 * Commands as bytes, inside log entries that have their own version and checksum.
 *
 * <pre>
 * 0 named? [producer sequence bodyHash] rejections rejectedCount batch [context]     see {@link Outcomes}, {@link BatchCodec}
 * 1 before keepFrom                                                        only read: 7 has replaced it
 * 2 count entry*                                                           see {@link SignedEntry}
 * 3 term id:8 startMillis
 * 4 changes     see {@link SiteSettings}
 * 5 asOf keepFrom                                                          only read: 8 has replaced it
 * 6 like 3, for an epoch that begins on copied folders
 * 7 before keepFrom neededFrom
 * 8 asOf keepFrom neededFrom
 * 9 news     see {@link FleetNews}
 * 10 count digest:8*
 * 11 request     see {@link ControlMessages}
 * </pre>
 *
 * An entry of an earlier release has no context.
 */
public final class Commands {
    private Commands() {}

    public static byte[] encode(Command command) {
        var out = new ByteWriter();
        switch (command) {
            case Command.Save(Submission submission, byte[] encoded) -> {
                Sender sender = submission.sender();
                out.oneByte(0).flag(sender != null);
                if (sender != null) {
                    Producers.write(sender, out);
                }
                Outcomes.writeRejections(submission.rejected(), out);
                out.varint(submission.rejectedCount()).bytes(encoded);
                Outcomes.writeContext(submission.context(), out);
            }
            case Command.Seal(long before, long keepFrom, long neededFrom) ->
                out.oneByte(7).varint(before).varint(keepFrom).varint(neededFrom);
            case Command.Remember(List<SignedEntry> entries) -> SignedEntry.write(entries, out.oneByte(2));
            case Command.Forget(List<Long> digests) -> out.oneByte(10).list(digests, out::fixed);
            case Command.Vote(var request) -> out.oneByte(11).bytes(ControlMessages.encode(request));
            case Command.NoteFleetNews(FleetNews news) -> news.write(out.oneByte(9));
            case Command.BeginEpoch(long term, long id, long startMillis, boolean isOnCopies) ->
                out.oneByte(isOnCopies ? 6 : 3).varint(term).fixed(id).signed(startMillis);
            case Command.Configure(SiteSettings changes) -> changes.write(out.oneByte(4));
            case Command.Expire(long asOf, long keepFrom, long neededFrom) ->
                out.oneByte(8).varint(asOf).varint(keepFrom).varint(neededFrom);
        }
        return out.toArray();
    }

    public static Command decode(Schema schema, byte[] bytes) {
        var in = new ByteReader(bytes);
        return switch (in.below(12)) {
            case 0 -> readSave(schema, in);
            case 1 -> new Command.Seal(in.varint(), in.varint());
            case 2 -> new Command.Remember(SignedEntry.read(in));
            case 3 -> new Command.BeginEpoch(in.varint(), in.fixed(), in.signed());
            case 4 -> new Command.Configure(SiteSettings.read(in));
            case 5 -> new Command.Expire(in.varint(), in.varint());
            case 7 -> new Command.Seal(in.varint(), in.varint(), in.varint());
            case 8 -> new Command.Expire(in.varint(), in.varint(), in.varint());
            case 9 -> new Command.NoteFleetNews(FleetNews.read(in));
            case 11 -> new Command.Vote(ControlMessages.decodeRequest(in.bytes()));
            case 10 -> new Command.Forget(in.list(in::fixed));
            default -> new Command.BeginEpoch(in.varint(), in.fixed(), in.signed(), true);
        };
    }

    private static Command readSave(Schema schema, ByteReader in) {
        Sender sender = in.flag() ? Producers.readSender(in) : null;
        List<SiteLog.Rejection> rejected = Outcomes.readRejections(in);
        int rejectedCount = Outcomes.number(in);
        byte[] encoded = in.bytes();
        var context = in.remaining() > 0 ? Outcomes.readContext(in) : SiteLog.ParseContext.UNKNOWN;
        return new Command.Save(
                new Submission(sender, BatchCodec.decodeOnDemand(schema, encoded), rejected, rejectedCount, context),
                encoded);
    }
}
