package skycube.site.log.state;

import java.util.List;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.site.Lease;
import skycube.site.SiteLog.Conflict;
import skycube.site.SiteLog.EqualBodies;
import skycube.site.SiteLog.LeaseReceipt;
import skycube.site.SiteLog.Outcome;
import skycube.site.SiteLog.ParseContext;
import skycube.site.SiteLog.Receipt;
import skycube.site.SiteLog.Refusal;
import skycube.site.SiteLog.Rejection;
import skycube.site.SiteLog.Trouble;

/**
 * Outcomes as bytes, inside messages and files that have their own version and checksum.
 *
 * <pre>
 * 0 position saved late sealedBefore rejections rejectedCount     rejections = count (line text)*
 * 1 newestSequence [length outcome]
 * 2 trouble text
 * 3 like 0, and then a context                                    context = clockMillis format+256*gainedFields
 * 4 count attempt:8* newestPosition
 * 5 held? [Lease] isKnown sealedBefore
 * </pre>
 */
public final class OutcomeCodec {
    private OutcomeCodec() {}

    public static byte[] encode(Outcome outcome) {
        var out = new ByteWriter();
        switch (outcome) {
            case Receipt receipt -> {
                ParseContext context = receipt.parseAgainIn();
                out.oneByte(context == null ? 0 : 3).varint(receipt.position()).varint(receipt.saved());
                out.varint(receipt.late()).varint(receipt.sealedBefore());
                writeRejections(receipt.rejected(), out);
                out.varint(receipt.rejectedCount());
                if (context != null) {
                    writeContext(context, out);
                }
            }
            case Conflict conflict -> {
                out.oneByte(1).varint(conflict.newestSequence());
                if (conflict.ofSameNumber() instanceof Receipt receipt) {
                    out.bytes(encode(receipt));
                }
            }
            case EqualBodies(List<Long> attempts, long newestPosition) ->
                out.oneByte(4).list(attempts, out::fixed).varint(newestPosition);
            case LeaseReceipt receipt -> {
                out.oneByte(5).flag(receipt.lease() != null);
                if (receipt.lease() instanceof Lease lease) {
                    lease.write(out);
                }
                out.flag(receipt.isKnown()).varint(receipt.sealedBefore());
            }
            case Refusal(Trouble trouble, String detail) ->
                out.oneByte(2).varint(trouble.ordinal()).text(detail);
        }
        return out.toArray();
    }

    public static Outcome decode(byte[] bytes) {
        var in = new ByteReader(bytes);
        return switch (in.below(6)) {
            case 0 -> readReceipt(in);
            case 1 -> new Conflict(in.varint(), in.remaining() > 0 ? (Receipt) decode(in.bytes()) : null);
            case 2 -> new Refusal(Trouble.values()[in.below(Trouble.values().length)], in.text());
            case 3 -> readReceipt(in).withoutRejected(readContext(in));
            case 4 -> new EqualBodies(in.list(in::fixed), in.varint());
            default -> new LeaseReceipt(in.flag() ? Lease.read(in) : null, in.flag(), in.varint());
        };
    }

    private static Receipt readReceipt(ByteReader in) {
        return new Receipt(in.varint(), number(in), number(in), in.varint(), readRejections(in), number(in));
    }

    static void writeContext(ParseContext context, ByteWriter out) {
        out.signed(context.clockMillis()).varint(context.format() + 256L * context.gainedFields());
    }

    static ParseContext readContext(ByteReader in) {
        long clockMillis = in.signed();
        int both = number(in);
        return new ParseContext(clockMillis, both % 256, both / 256);
    }

    static void writeRejections(List<Rejection> rejections, ByteWriter out) {
        out.list(rejections, rejection -> out.varint(rejection.line()).text(rejection.error()));
    }

    static List<Rejection> readRejections(ByteReader in) {
        return in.list(() -> new Rejection(number(in), in.text()));
    }

    static int number(ByteReader in) {
        return in.below(Integer.MAX_VALUE);
    }
}
