package skycube.site.views;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Span;
import skycube.site.FileCopies;
import skycube.site.RollUpCopySource;

/**
 * A family of pane files that outlive their records, one for each span. Every file is synced, and one that is lacking is
 * copied from another node. Safe for any thread.
 */
final class DurablePanes {
    private static final Logger LOG = LoggerFactory.getLogger(DurablePanes.class);

    enum Copy {
        HERE,
        /** Every other node has answered, and their copies do not make a sound one. */
        NOWHERE,
        /** A node that has not answered may have it. */
        UNKNOWN
    }

    private final RollUpCopySource.Family family;
    private final Predicate<PaneFormat.Directory> isUsable;
    private final PaneFileSet panes;
    private final Supplier<List<RollUpCopySource>> peers;
    private final Set<Span> givenUp = ConcurrentHashMap.newKeySet();
    private final AtomicLong copied = new AtomicLong();

    /** @param isUsable tells by its directory whether a file has the views that it must have */
    DurablePanes(SiteCube.Parts parts, RollUpCopySource.Family family, Predicate<PaneFormat.Directory> isUsable) {
        this.family = family;
        this.isUsable = isUsable;
        this.panes = new PaneFileSet(parts, family.name().toLowerCase(Locale.ROOT), true);
        this.peers = parts.peers();
    }

    PaneFileSet panes() {
        return panes;
    }

    /** The spans whose files no node had and none could make, when that was last tried. */
    Set<Span> givenUp() {
        return givenUp;
    }

    long copied() {
        return copied.get();
    }

    void checkDirectory(PaneFileSet.Pane pane) {
        panes.check(pane, isUsable, false);
    }

    void checkWhole(PaneFileSet.Pane pane) {
        panes.check(pane, isUsable, true);
    }

    /** Copies the file from another node, unless this one has it. */
    synchronized Copy copy(Span span) {
        if (panes.index().hasFile(span)) {
            return Copy.HERE;
        }
        Copy outcome = Copy.NOWHERE;
        List<FileCopies.Copy> remotes = peers.get().stream()
                .<FileCopies.Copy>map(peer -> offset -> peer.readRollUp(family, span, offset))
                .toList();
        for (FileCopies.Copy remote : remotes) {
            try {
                if (panes.copyChecked(
                        span,
                        isUsable,
                        remote,
                        remotes.stream().filter(other -> other != remote).toList())) {
                    copied.incrementAndGet();
                    return Copy.HERE;
                }
            } catch (IOException e) {
                LOG.debug("A node did not give the {} file of {}: {}", family, span, e.toString());
                outcome = Copy.UNKNOWN;
            }
        }
        return outcome;
    }

    /**
     * Copies the files of those spans that this node lacks, for a question about expired records.
     *
     * @param copiedBefore the spans that were copied for this question before, to which the new ones are added
     * @return whether any came, so that the question is worth trying again
     * @throws RollUpPendingException if a node that is out of reach may have one, or if a fresh copy could not be read
     */
    boolean copyLacking(List<Span> spans, ViewReader.Ask ask, Set<Span> copiedBefore) {
        boolean hasCopied = false;
        for (Span span : spans) {
            if (!panes.index().hasFile(span) && !givenUp.contains(span)) {
                RecordScanner.requireWanted(ask.isAbandoned());
                Copy copy = copiedBefore.contains(span) ? Copy.UNKNOWN : copy(span);
                if (copy == Copy.UNKNOWN) {
                    throw new RollUpPendingException(span);
                }
                hasCopied |= copy == Copy.HERE && copiedBefore.add(span);
            }
        }
        return hasCopied;
    }
}
