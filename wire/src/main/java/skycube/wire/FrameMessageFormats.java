package skycube.wire;

import static skycube.wire.MessageFormat.format;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.Span;
import skycube.wire.FrameMessage.Ack;
import skycube.wire.FrameMessage.EncodedFrame;
import skycube.wire.FrameMessage.LogLacksRecords;
import skycube.wire.FrameMessage.LogWentBack;
import skycube.wire.FrameMessage.Lost;
import skycube.wire.FrameMessage.Origin;
import skycube.wire.FrameMessage.Progress;
import skycube.wire.FrameMessage.Role;
import skycube.wire.FrameMessage.StartWitnessed;
import skycube.wire.vote.SealDigest;

/** The bytes of each {@link FrameMessage}. */
final class FrameMessageFormats {
    static final List<MessageFormat<?>> ALL = List.of(
            format(4, EncodedFrame.class, FrameMessageFormats::writeFrame, FrameMessageFormats::readFrame)
                    .fromSiteUpTo(Integer.MAX_VALUE),
            format(
                    6,
                    Ack.class,
                    (m, out) ->
                            m.chain().write(out).varint(m.next()).flag(m.gap()).varint(m.waitedMillis()),
                    in -> new Ack(FrameChainId.read(in), in.varint(), in.flag(), in.varint())),
            format(7, Lost.class, (m, out) -> m.chain().write(out), in -> new Lost(FrameChainId.read(in))),
            format(
                    124,
                    FrameMessage.RenewalOffer.class,
                    (m, out) -> m.chain().write(out),
                    in -> new FrameMessage.RenewalOffer(FrameChainId.read(in))),
            format(95, LogWentBack.class, (m, out) -> out.signed(m.sealedBefore()), in -> new LogWentBack(in.signed())),
            format(96, StartWitnessed.class, StartWitnessed::write, StartWitnessed::read),
            format(
                    97,
                    LogLacksRecords.class,
                    (m, out) -> out.signed(m.from()),
                    in -> new LogLacksRecords(in.signed())));

    private FrameMessageFormats() {}

    private static void writeFrame(EncodedFrame frame, ByteWriter out) {
        Progress progress = frame.progress();
        frame.chain()
                .write(out)
                .varint(frame.number())
                .varint(frame.role().ordinal())
                .varint(progress.position())
                .varint(progress.cutAgeMillis())
                .signed(progress.sealedBefore() / Span.SLICE_MILLIS)
                .signed(Math.floorDiv(progress.clock() - progress.sealedBefore() + 500, 1_000))
                .varint(progress.kilobytesPerSecond())
                .varint(progress.backlogKilobytes())
                .varint(progress.silentProducers());
        write(progress.sealDigest(), progress.sealedBefore(), out);
        if (frame.number() == 0) {
            Origin origin = frame.origin().orElseThrow();
            origin.log().write(out.fixed(origin.schemaDigest()));
            origin.keptFrom().write(out.varint(origin.checkedEpoch()));
        }
        out.varint(frame.waitedSeconds()).signed(frame.builtSince()).raw(frame.frame(), 0, frame.frame().length);
    }

    private static EncodedFrame readFrame(ByteReader in) {
        FrameChainId chain = FrameChainId.read(in);
        long number = in.varint();
        return new EncodedFrame(
                chain,
                number,
                Role.values()[in.below(Role.values().length)],
                readProgress(in),
                number == 0 ? Optional.of(readOrigin(in)) : Optional.empty(),
                in.below(Integer.MAX_VALUE),
                in.signed(),
                in.raw(in.remaining()));
    }

    private static Origin readOrigin(ByteReader in) {
        var origin = new Origin(in.fixed(), LogHistory.read(in), in.varint(), AddedFieldStartTimes.read(in));
        if (origin.log().epochs().isEmpty() || origin.log().epochs().size() > LogHistory.MAX_EPOCHS) {
            throw new CorruptException(
                    "a chain's log has " + origin.log().epochs().size() + " epochs");
        }
        return origin;
    }

    private static Progress readProgress(ByteReader in) {
        long position = in.varint();
        long cutAgeMillis = in.below(Integer.MAX_VALUE);
        long sealedBefore = in.signed() * Span.SLICE_MILLIS;
        return new Progress(
                position,
                cutAgeMillis,
                sealedBefore,
                sealedBefore + 1_000 * in.signed(),
                in.varint(),
                in.varint(),
                in.below(Report.Status.MAX_SILENT_PRODUCERS + 1),
                readMark(in, sealedBefore));
    }

    /** A mark's time is given in slices beyond the frame's sealed time. */
    private static void write(SealDigest sealDigest, long sealedBefore, ByteWriter out) {
        out.flag(!sealDigest.equals(SealDigest.NONE));
        if (!sealDigest.equals(SealDigest.NONE)) {
            out.signed((sealDigest.sealedBefore() - sealedBefore) / Span.SLICE_MILLIS);
            out.raw(
                    ByteBuffer.allocate(Integer.BYTES)
                            .putInt(sealDigest.digest())
                            .array(),
                    0,
                    Integer.BYTES);
        }
    }

    private static SealDigest readMark(ByteReader in, long sealedBefore) {
        if (!in.flag()) {
            return SealDigest.NONE;
        }
        long slice = sealedBefore / Span.SLICE_MILLIS + in.signed();
        if (slice <= 0 || slice > SealDigest.LAST_SLICE) {
            throw new CorruptException("a frame has a mark at the slice " + slice + ", which is no time");
        }
        return new SealDigest(
                slice * Span.SLICE_MILLIS,
                ByteBuffer.wrap(in.raw(Integer.BYTES)).getInt());
    }
}
