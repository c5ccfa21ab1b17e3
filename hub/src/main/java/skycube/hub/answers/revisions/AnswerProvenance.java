package skycube.hub.answers.revisions;

import static java.util.Objects.requireNonNull;

import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.Span;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.ledger.SiteTotals;
import skycube.hub.ledger.SourceFrames;

/**
 * Records which frames of which sites went into an answer. Clients see it as the answer's revision, by which any hub
 * can tell whether its own answer is at least as good.
 *
 * @param sites in the order of their names; empty for a final answer, which only the final answer can follow
 * @param bundle 0 if the sites' frames were read under the query's own view. The same frames can tell more under one view than under another
 * @param hidesSites whether its reader sees only the sites that it names, and judges an answer by those alone. It is not written
 */
public record AnswerProvenance(
        long start, boolean isFinal, SiteProvenanceTable sites, long bundle, boolean hidesSites) {
    /** A hub puts this before the revision of a reader from whom it {@linkplain #hidesSites hides sites}. It is never shown. */
    public static final String HIDES_SITES = "!";

    /** It has a later history than any log of the site, and none of its records. */
    private static final Knowledge WRITTEN_OFF = new Knowledge(Long.MAX_VALUE, 0, -1, List.of(), 0);

    /**
     * @param lossAt names the history of the site's log: when its newest loss of data was agreed, or 0
     * @param wholeAt the last position at which the site is known to have withheld nothing, or -1; not written, since
     *     only a hub's own revision needs it
     * @param outdone how many of the first sources no longer matter to the answer, and are not written either
     */
    public record Knowledge(long lossAt, long through, long wholeAt, List<SourceFrames> sources, int outdone) {
        boolean includes(SourceFrames other) {
            return sources.stream().anyMatch(source -> source.includes(other));
        }

        List<SourceFrames> essential() {
            return outdone == 0 ? sources : sources.subList(outdone, sources.size());
        }
    }

    public AnswerProvenance(long start, boolean isFinal, Map<String, Knowledge> sites) {
        this(start, isFinal, SiteProvenanceTable.copyOf(sites), 0);
    }

    public AnswerProvenance(long start, boolean isFinal, SiteProvenanceTable sites, long bundle) {
        this(start, isFinal, sites, bundle, false);
    }

    public AnswerProvenance inBundle(long digest) {
        return new AnswerProvenance(start, isFinal, sites, digest);
    }

    /** That of the sites which pass the test. */
    public AnswerProvenance ofSites(Predicate<String> test) {
        var some = new TreeMap<>(sites);
        some.keySet().removeIf(test.negate());
        return new AnswerProvenance(start, isFinal, some).inBundle(bundle);
    }

    public static AnswerProvenance of(
            Span window, List<SiteContribution> contributions, ToLongFunction<String> lossAt) {
        var sites = new SiteProvenanceTable(contributions.size());
        for (SiteContribution contribution : contributions) {
            SiteTotals siteTotals = contribution.siteTotals();
            sites.append(
                    contribution.site(),
                    new Knowledge(
                            lossAt.applyAsLong(contribution.site()),
                            contribution.through(),
                            contribution.withholds() ? -1 : contribution.through(),
                            siteTotals == null ? List.of() : siteTotals.sources(),
                            siteTotals == null ? 0 : siteTotals.outdoneSources()));
        }
        return new AnswerProvenance(window.start(), false, sites, 0);
    }

    public static AnswerProvenance ofFinal(Span window) {
        return new AnswerProvenance(window.start(), true, new TreeMap<>());
    }

    /** @throws IllegalArgumentException if the text is no revision */
    public static AnswerProvenance parse(String text) {
        boolean hidesSites = text.startsWith(HIDES_SITES);
        AnswerProvenance read = decode(hidesSites ? text.substring(HIDES_SITES.length()) : text);
        return new AnswerProvenance(read.start, read.isFinal, read.sites, read.bundle, hidesSites);
    }

    private static AnswerProvenance decode(String text) {
        try {
            if (text.startsWith(CompactProvenanceCodec.MARK)) {
                return CompactProvenanceCodec.unpack(
                        Base64.getUrlDecoder().decode(text.substring(CompactProvenanceCodec.MARK.length())));
            }
            var in = new ByteReader(Base64.getUrlDecoder().decode(text));
            long start = in.signed() * Span.SLICE_MILLIS;
            boolean isFinal = in.flag();
            var sites = new TreeMap<String, Knowledge>();
            for (int left = in.count(); left > 0; left--) {
                sites.put(
                        in.text(),
                        new Knowledge(in.varint(), in.varint(), -1, in.list(() -> SourceFrames.read(in)), 0));
            }
            long bundle = readBundle(in);
            if (in.remaining() > 0) {
                throw new CorruptException("it goes on after its end");
            }
            return new AnswerProvenance(start, isFinal, sites).inBundle(bundle);
        } catch (CorruptException | IllegalArgumentException e) {
            throw new IllegalArgumentException("that is not the revision of an answer", e);
        }
    }

    /**
     * The text for an answer that names those sites as written off. Each appears with a history that no log has. So no open answer
     * {@linkplain #covers covers} that revision unless it has the site as written off too, while any final answer does.
     */
    public String text(List<String> writtenOff) {
        if (writtenOff.isEmpty()) {
            return text();
        }
        var all = new TreeMap<>(sites);
        writtenOff.forEach(site -> all.put(site, WRITTEN_OFF));
        return new AnswerProvenance(start, isFinal, all).inBundle(bundle).text();
    }

    public String text() {
        var out = new ByteWriter(24 * (1 + sites.size()))
                .signed(start / Span.SLICE_MILLIS)
                .flag(isFinal);
        out.varint(sites.size());
        sites.forEach((site, known) -> out.text(site)
                .varint(known.lossAt)
                .varint(known.through)
                .list(known.essential(), source -> source.write(out)));
        return Base64.getUrlEncoder()
                .withoutPadding()
                .encodeToString(writeBundle(out).toArray());
    }

    /** It comes last, and is left out if it is 0. */
    ByteWriter writeBundle(ByteWriter out) {
        return bundle == 0 ? out : out.fixed(bundle);
    }

    static long readBundle(ByteReader in) {
        return in.remaining() > 0 ? in.fixed() : 0;
    }

    /** That revision without what no longer counts: the sites that are left out, and logs that have been replaced. */
    AnswerProvenance owedOf(AnswerProvenance other, List<String> leftOut) {
        var owed = new TreeMap<>(other.sites);
        leftOut.forEach(owed::remove);
        sites.forEach((site, mine) ->
                owed.computeIfPresent(site, (_, theirs) -> theirs.lossAt < mine.lossAt ? null : theirs));
        return new AnswerProvenance(other.start, other.isFinal, owed).inBundle(other.bundle);
    }

    /**
     * Keeps what the earlier revision knew of sites that withheld nothing. That still holds, since lower bounds never
     * fall at one hub.
     */
    AnswerProvenance remembering(AnswerProvenance earlier) {
        if (sites.wholeSites() == sites.size() || earlier.sites.wholeSites() == 0) {
            return this;
        }
        var merged = new SiteProvenanceTable(sites.size());
        sites.forEach((site, mine) -> merged.append(
                site,
                earlier.sites.get(site) instanceof Knowledge old && mine.lossAt == old.lossAt
                        ? new Knowledge(
                                mine.lossAt,
                                mine.through,
                                Math.max(mine.wholeAt, old.wholeAt),
                                mine.sources,
                                mine.outdone)
                        : mine));
        return new AnswerProvenance(start, isFinal, merged, bundle);
    }

    public boolean covers(AnswerProvenance other) {
        return !other.isFinal
                && other.sites.entrySet().stream()
                        .allMatch(site -> sites.get(site.getKey()) instanceof Knowledge mine
                                && mine.lossAt == site.getValue().lossAt
                                && mine.through >= site.getValue().through);
    }

    /**
     * Whether an answer of this revision cannot regress from one of the other. Exact values are as high as any lower
     * bound ever was, and as narrow as any bounds; short of that, this hub must have had all the same frames.
     *
     * @param exact whether this revision's answer is exact
     * @param rowsExact whether its listed rows are, in a query that need not go on listing a row
     */
    boolean follows(AnswerProvenance other, boolean exact, boolean rowsExact) {
        if (isFinal || !covers(other)) {
            return isFinal;
        }
        return exact
                || (isLaterThan(other) && rowsExact)
                || (bundle == other.bundle && lacking(other).isEmpty());
    }

    /** By site, the sources of a revision that this one covers, wherever it may know less. */
    public SortedMap<String, List<SourceFrames>> lacking(AnswerProvenance other) {
        boolean isLater = isLaterThan(other);
        var lacks = new TreeMap<String, List<SourceFrames>>();
        other.sites.forEach((site, theirs) -> {
            Knowledge mine = requireNonNull(sites.get(site));
            if (!(isLater && mine.wholeAt >= theirs.through)
                    && !theirs.sources.stream().allMatch(mine::includes)) {
                lacks.put(site, theirs.sources);
            }
        });
        return lacks;
    }

    private boolean isLaterThan(AnswerProvenance other) {
        return sites.entrySet().stream().anyMatch(site -> site.getValue().through > other.through(site.getKey()));
    }

    private long through(String site) {
        Knowledge knowledge = sites.get(site);
        return knowledge == null ? -1 : knowledge.through;
    }
}
