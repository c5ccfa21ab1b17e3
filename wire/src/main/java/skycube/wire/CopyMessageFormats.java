package skycube.wire;

import static skycube.wire.MessageFormat.format;
import static skycube.wire.MessageFormat.writeWindow;

import java.util.List;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.wire.CopyMessage.FinalPart;
import skycube.wire.CopyMessage.FinalWanted;
import skycube.wire.CopyMessage.HeldHours;
import skycube.wire.CopyMessage.SiteTotalsPart;
import skycube.wire.CopyMessage.SiteTotalsWanted;

/** The bytes of each {@link CopyMessage}. */
final class CopyMessageFormats {
    static final List<MessageFormat<?>> ALL = List.of(
            format(
                    12,
                    FinalWanted.class,
                    (m, out) -> writeWindow(m.plan(), m.window(), out).varint(m.part()),
                    in -> new FinalWanted(in.fixed(), StatelessValueCodec.readSpan(in), in.below(Integer.MAX_VALUE))),
            format(13, FinalPart.class, CopyMessageFormats::writeFinalPart, CopyMessageFormats::readFinalPart),
            format(14, SiteTotalsWanted.class, CopyMessageFormats::write, CopyMessageFormats::readSiteTotalsWanted),
            format(
                    15,
                    SiteTotalsPart.class,
                    (m, out) -> write(m.request(), out)
                            .varint(m.part())
                            .flag(m.isLast())
                            .bytes(m.bytes()),
                    in -> new SiteTotalsPart(
                            readSiteTotalsWanted(in), in.below(Integer.MAX_VALUE), in.flag(), in.bytes())),
            format(
                    61,
                    HeldHours.class,
                    (m, out) -> out.list(m.starts(), out::signed).signed(m.newestEnd()),
                    in -> new HeldHours(in.list(in::signed), in.signed())));

    private CopyMessageFormats() {}

    private static void writeFinalPart(FinalPart part, ByteWriter out) {
        writeWindow(part.plan(), part.window(), out)
                .varint(part.part())
                .varint(part.offset())
                .flag(part.isLast())
                .bytes(part.bytes());
    }

    private static FinalPart readFinalPart(ByteReader in) {
        return new FinalPart(
                in.fixed(),
                StatelessValueCodec.readSpan(in),
                in.below(Integer.MAX_VALUE),
                in.below(Integer.MAX_VALUE),
                in.flag(),
                in.bytes());
    }

    private static ByteWriter write(SiteTotalsWanted request, ByteWriter out) {
        return writeWindow(request.view(), request.window(), out)
                .text(request.site())
                .signed(request.askedAt());
    }

    private static SiteTotalsWanted readSiteTotalsWanted(ByteReader in) {
        return new SiteTotalsWanted(in.fixed(), StatelessValueCodec.readSpan(in), in.text(), in.signed());
    }
}
