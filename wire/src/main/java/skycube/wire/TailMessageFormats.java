package skycube.wire;

import static skycube.wire.MessageFormat.format;
import static skycube.wire.MessageFormat.writeWindow;

import java.util.List;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.wire.TailMessage.Declined;
import skycube.wire.TailMessage.TailCredit;
import skycube.wire.TailMessage.TailPage;
import skycube.wire.TailMessage.TailPiece;
import skycube.wire.TailMessage.TailRequest;
import skycube.wire.TailMessage.TailSeal;
import skycube.wire.TailMessage.TailsWanted;
import skycube.wire.pages.SortedPage;

/** The bytes of each {@link TailMessage}. */
final class TailMessageFormats {
    /** A page has a few hundred kilobytes at most, unless a single key is longer. */
    private static final int MAX_PAGE_BYTES = 8 << 20;

    static final List<MessageFormat<?>> ALL = List.of(
            format(120, TailsWanted.class, TailMessageFormats::writeWanted, TailMessageFormats::readWanted),
            format(121, TailCredit.class, (m, out) -> out.varint(m.upToBytes()), in -> new TailCredit(in.varint())),
            format(122, TailPage.class, TailMessageFormats::writePage, TailMessageFormats::readPage)
                    .fromSiteUpTo(MAX_PAGE_BYTES),
            format(
                    123,
                    Declined.class,
                    (m, out) -> writeWindow(m.view(), m.window(), out)
                            .varint(m.measure())
                            .varint(m.floor()),
                    in -> new Declined(
                            in.fixed(), StatelessValueCodec.readSpan(in), in.below(Integer.MAX_VALUE), in.varint())));

    private TailMessageFormats() {}

    private static void writeWanted(TailsWanted wanted, ByteWriter out) {
        out.list(
                wanted.requests(),
                one -> writeWindow(one.view(), one.window(), out.varint(one.serial()))
                        .bytes(one.from()));
    }

    private static TailsWanted readWanted(ByteReader in) {
        return new TailsWanted(in.list(
                TailsWanted.MOST_REQUESTS,
                () -> new TailRequest(in.varint(), in.fixed(), StatelessValueCodec.readSpan(in), in.bytes())));
    }

    private static void writePage(TailPage message, ByteWriter out) {
        TailPiece piece = message.piece();
        out.varint(message.serial()).varint(message.number());
        out.fixed(piece.seal().epoch()).varint(piece.seal().position());
        out.bytes(piece.page().end()).bytes(piece.page().bytes()).flag(piece.isLast());
    }

    private static TailPage readPage(ByteReader in) {
        return new TailPage(
                in.varint(),
                in.varint(),
                new TailPiece(
                        new TailSeal(in.fixed(), in.varint()), new SortedPage(in.bytes(), in.bytes()), in.flag()));
    }
}
