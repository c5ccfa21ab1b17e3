package skycube.outer.hub;

import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.Span;
import skycube.hub.model.Answer;

/**
 * The revision of a derived query's answer. It cannot list those of thousands of windows, so it has only how far each site is covered in all of them, and in any.
 *
 * <pre>
 * MARK, and in base64:  start process:8 rows:8 awaitsClaim sites
 * sites                 a list, each with its name, its position, how much further it is in any window, and whether it is complete
 * </pre>
 *
 * @param process tells the run of the hub that made it. It is 0 in a final answer, which has nothing else
 * @param rows a digest of the rows that it was made from
 * @param awaitsClaim whether it can become final without any change of the windows over the records, so that it must be read again
 */
record DerivedRevision(long start, long process, long rows, boolean awaitsClaim, List<Site> sites) {
    record Site(String name, long through, long ahead, boolean isComplete) {
        long furthest() {
            return through + ahead;
        }
    }

    /** No other revision has this character. */
    private static final String MARK = "~~";

    static DerivedRevision ofFinal(Span window) {
        return new DerivedRevision(window.start(), 0, 0, false, List.of());
    }

    /** It is empty unless that is a derived query's answer. */
    static Optional<DerivedRevision> of(Answer answer) {
        return Optional.of(answer.revision()).filter(DerivedRevision::isOne).map(DerivedRevision::parse);
    }

    static boolean isOne(@Nullable String text) {
        return text != null && text.startsWith(MARK);
    }

    /** @throws IllegalArgumentException if the text is none */
    static DerivedRevision parse(String text) {
        try {
            var in = new ByteReader(Base64.getUrlDecoder().decode(isOne(text) ? text.substring(MARK.length()) : ""));
            return new DerivedRevision(
                    in.signed(),
                    in.fixed(),
                    in.fixed(),
                    in.flag(),
                    in.list(() -> new Site(in.text(), in.varint(), in.varint(), in.flag())));
        } catch (CorruptException | IllegalArgumentException e) {
            throw new IllegalArgumentException("that is not the revision of an answer of this query", e);
        }
    }

    String text() {
        var out = new ByteWriter().signed(start).fixed(process).fixed(rows).flag(awaitsClaim);
        out.list(
                sites,
                site -> out.text(site.name)
                        .varint(site.through)
                        .varint(site.ahead)
                        .flag(site.isComplete));
        return MARK + Base64.getUrlEncoder().withoutPadding().encodeToString(out.toArray());
    }

    /**
     * Whether an open answer of this revision cannot regress from one of the other. One process never lets a source's windows regress. Any other
     * must cover each site, in every window, as far as the other did in any, and be exact or have the same rows.
     */
    boolean follows(DerivedRevision other, List<Answer.Coverage> covered, WindowsSummary windows) {
        if (other.process == 0 || other.process == process) {
            return other.process == process;
        }
        Map<String, Answer.Coverage> own =
                covered.stream().collect(Collectors.toMap(Answer.Coverage::site, site -> site));
        Map<String, Long> least = windows.coverage().sites().stream()
                .collect(Collectors.toMap(Answer.Coverage::site, windows::leastThrough));
        return (windows.coverage().isExact() || rows == other.rows)
                && other.sites.stream()
                        .allMatch(seen -> own.get(seen.name) instanceof Answer.Coverage site
                                ? site.dataLoss()
                                        || (least.getOrDefault(seen.name, 0L) >= seen.furthest()
                                                && (site.complete() || !seen.isComplete))
                                : windows.coverage().writtenOff().contains(seen.name));
    }
}
