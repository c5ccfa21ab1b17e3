package skycube.outer.hub;

import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.Span;
import skycube.hub.model.Answer;

/**
 * The revision of a derived query's answer. It cannot list those of thousands of windows, so it has only how far each site is covered in any of them.
 *
 * <pre>
 * MARK, and in base64:  start process:8 rows:8 sites
 * sites                 a list, each with its name, its position, and whether it is complete
 * </pre>
 *
 * @param process tells the run of the hub that made it. It is 0 in a final answer, which has nothing else
 * @param rows a digest of the rows that it was made from
 */
record DerivedRevision(long start, long process, long rows, List<Answer.Coverage> sites) {
    /** No other revision has this character. */
    private static final String MARK = "~~";

    static DerivedRevision ofFinal(Span window) {
        return new DerivedRevision(window.start(), 0, 0, List.of());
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
                    in.list(() -> new Answer.Coverage(in.text(), in.varint(), in.flag(), 0, Set.of())));
        } catch (CorruptException | IllegalArgumentException e) {
            throw new IllegalArgumentException("that is not the revision of an answer of this query", e);
        }
    }

    String text() {
        var out = new ByteWriter().signed(start).fixed(process).fixed(rows);
        out.list(sites, site -> out.text(site.site()).varint(site.through()).flag(site.complete()));
        return MARK + Base64.getUrlEncoder().withoutPadding().encodeToString(out.toArray());
    }

    /**
     * Whether an open answer of this revision cannot regress from one of the other. One process never lets a source's windows regress. Any other
     * must cover each site, in every window, as far as the other did in any, and be exact or have the same rows.
     */
    boolean follows(DerivedRevision other, WindowsSummary windows) {
        if (other.process == 0 || other.process == process) {
            return other.process == process;
        }
        Map<String, Answer.Coverage> own =
                sites.stream().collect(Collectors.toMap(Answer.Coverage::site, site -> site));
        return (windows.coverage().isExact() || rows == other.rows)
                && other.sites.stream()
                        .allMatch(seen -> own.get(seen.site()) instanceof Answer.Coverage site
                                ? site.dataLoss()
                                        || (Math.min(
                                                                site.through(),
                                                                windows.leastThrough()
                                                                        .getOrDefault(site.site(), Long.MAX_VALUE))
                                                        >= seen.through()
                                                && (site.complete() || !seen.complete()))
                                : windows.coverage().writtenOff().contains(seen.site()));
    }
}
