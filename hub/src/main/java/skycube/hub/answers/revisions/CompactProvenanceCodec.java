package skycube.hub.answers.revisions;

import java.util.Base64;
import java.util.Iterator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.hub.ledger.SourceFrames;
import skycube.wire.FrameChainId;
import skycube.wire.StatelessValueCodec;

/**
 * An {@link AnswerProvenance} in about half the text. It still has every site's name, position and frames, so any hub can read it, whatever
 * version of the fleet that goes by. Like values stand together, so those that most sites share are compressed away.
 *
 * <pre>
 * '~' base64(zstd(start sites name* lossAt* through* sources* chain* firstFrame* frames* [bundle]))
 * </pre>
 */
public final class CompactProvenanceCodec {
    static final String MARK = "~";

    /** It is far more than the sites of the largest fleet take. */
    private static final int MAX_BYTES = 1 << 20;

    private CompactProvenanceCodec() {}

    /** The shorter form of that text. One that is no hub's revision stays as it is. */
    public static String of(String text) {
        try {
            AnswerProvenance revision = AnswerProvenance.parse(text);
            String packed = revision.isFinal()
                    ? text
                    : MARK + Base64.getUrlEncoder().withoutPadding().encodeToString(pack(revision));
            return packed.length() < text.length() ? packed : text;
        } catch (IllegalArgumentException _) {
            return text;
        }
    }

    private static byte[] pack(AnswerProvenance revision) {
        List<AnswerProvenance.Knowledge> sites = List.copyOf(revision.sites().values());
        List<SourceFrames> sources =
                sites.stream().flatMap(site -> site.essential().stream()).toList();
        var out = new ByteWriter().signed(revision.start());
        out.list(revision.sites().keySet(), out::text);
        sites.forEach(site -> out.varint(site.lossAt()));
        sites.forEach(site -> out.varint(site.through()));
        sites.forEach(site -> out.varint(site.essential().size()));
        sources.forEach(source -> source.chain().write(out));
        sources.forEach(source -> out.varint(source.firstFrame()));
        sources.forEach(source -> out.varint(source.lastFrame() - source.firstFrame()));
        return StatelessValueCodec.compress(revision.writeBundle(out).toArray());
    }

    /** @throws CorruptException if the bytes are no revision */
    static AnswerProvenance unpack(byte[] packed) {
        var in = new ByteReader(StatelessValueCodec.decompress(packed, MAX_BYTES));
        long start = in.signed();
        var sites = new TreeMap<String, AnswerProvenance.Knowledge>();
        List<String> names = in.list(in::text);
        List<Long> lossAt = column(names.size(), in::varint);
        List<Long> through = column(names.size(), in::varint);
        List<Integer> counts = column(names.size(), in::count);
        Iterator<SourceFrames> sources = readSources(
                        counts.stream().mapToLong(Integer::longValue).sum(), in)
                .iterator();
        for (int site = 0; site < names.size(); site++) {
            sites.put(
                    names.get(site),
                    new AnswerProvenance.Knowledge(
                            lossAt.get(site), through.get(site), -1, column(counts.get(site), sources::next), 0));
        }
        return new AnswerProvenance(start, false, sites).inBundle(AnswerProvenance.readBundle(in));
    }

    private static List<SourceFrames> readSources(long count, ByteReader in) {
        Iterator<FrameChainId> chains =
                column(count, () -> FrameChainId.read(in)).iterator();
        return column(count, in::varint).stream()
                .map(first -> new SourceFrames(chains.next(), first, first + in.varint()))
                .toList();
    }

    private static <T> List<T> column(long count, Supplier<T> next) {
        return Stream.generate(next).limit(count).toList();
    }
}
