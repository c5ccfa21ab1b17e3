package skycube.wire;

import static skycube.wire.MessageFormat.format;
import static skycube.wire.MessageFormat.pack;
import static skycube.wire.MessageFormat.packed;
import static skycube.wire.MessageFormat.unpack;

import java.util.List;
import skycube.cube.ByteReader;
import skycube.cube.CorruptException;
import skycube.wire.CatalogMessage.CatalogListing;
import skycube.wire.CatalogMessage.CatalogSummary;
import skycube.wire.CatalogMessage.ChangesSent;
import skycube.wire.CatalogMessage.ChangesWanted;
import skycube.wire.CatalogMessage.Definitions;
import skycube.wire.CatalogMessage.Differences;
import skycube.wire.CatalogMessage.Stored;
import skycube.wire.CatalogMessage.Unproved;

/** The bytes of each {@link CatalogMessage}. */
final class CatalogMessageFormats {
    static final List<MessageFormat<?>> ALL = List.of(
            packed(
                            2,
                            Definitions.class,
                            (m, out) -> pack(out, body -> SignedEntry.write(m.entries(), body))
                                    .flag(m.isLast()),
                            (in, maxBytes) -> new Definitions(SignedEntry.read(unpack(in, maxBytes)), in.flag()))
                    .fromSiteUpTo(MessageFormat.MAX_PIECE_BYTES),
            format(45, Differences.class, (m, out) -> out.bytes(m.packed()), in -> new Differences(in.bytes())),
            format(3, Stored.class, (m, out) -> out.varint(m.messages()), in -> new Stored(in.varint())),
            format(
                    40,
                    CatalogSummary.class,
                    (m, out) -> out.list(m.sums(), out::fixed),
                    CatalogMessageFormats::readSummary),
            format(
                    41,
                    CatalogListing.class,
                    (m, out) ->
                            out.list(m.buckets(), bucket -> out.varint(bucket)).list(m.digests(), out::fixed),
                    in -> new CatalogListing(in.list(() -> in.below(Integer.MAX_VALUE)), in.list(in::fixed))),
            format(42, ChangesWanted.class, (m, out) -> out.varint(m.request()), in -> new ChangesWanted(in.varint())),
            format(43, ChangesSent.class, (m, out) -> out.varint(m.request()), in -> new ChangesSent(in.varint())),
            format(
                    44,
                    Unproved.class,
                    (m, out) -> out.list(m.digests(), out::fixed),
                    in -> new Unproved(in.list(in::fixed))));

    private CatalogMessageFormats() {}

    private static CatalogSummary readSummary(ByteReader in) {
        var summary = new CatalogSummary(in.list(in::fixed));
        if (summary.sums().isEmpty()) {
            throw new CorruptException("a catalog's summary has no buckets");
        }
        return summary;
    }
}
