package skycube.hub.answers.evaluating;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import skycube.cube.Now;
import skycube.cube.SiteLocation;
import skycube.hub.answers.revisions.AnswerProvenance;
import skycube.hub.answers.windows.PaneSnapshot;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.ledger.SourceFrames;
import skycube.wire.FrameChainId;

/**
 * One site's part in a window that is made of panes. It is covered up to the furthest position of any pane. A pane that is not
 * complete, and was not reported at that position, is a <em>gap</em>: no answer can be made until the site has filled it.
 */
final class SitePaneCoverage {
    /** In a revision, a pane's frames go by a chain of their own, which this tells from those of the window's other panes. */
    private static final long PANES_PER_CHAIN = 64;

    private final String site;
    private final List<PaneSnapshot> panes;
    private int heardPanes;
    private long through;
    private long leastOpenThrough = Long.MAX_VALUE;
    private long cutAt = Now.LONG_AGO;
    private long records;
    private long late;
    private int silentProducers;
    private boolean withholds;
    private boolean isSlowed;

    /** @param panes none, for a site that is at the start of its log */
    SitePaneCoverage(String site, List<PaneSnapshot> panes) {
        this.site = site;
        this.panes = panes;
        for (PaneSnapshot pane : panes) {
            if (pane.parts().get(site) instanceof PaneSnapshot.Part part) {
                add(part);
            }
        }
    }

    private void add(PaneSnapshot.Part part) {
        heardPanes++;
        through = Math.max(through, part.through());
        leastOpenThrough = part.isComplete() ? leastOpenThrough : Math.min(leastOpenThrough, part.through());
        cutAt = Math.max(cutAt, part.cutAt());
        records += part.records();
        late += part.late();
        silentProducers = Math.max(silentProducers, part.silentProducers());
        withholds |= part.withholds();
        isSlowed |= part.isSlowed();
    }

    String site() {
        return site;
    }

    boolean isHeard() {
        return heardPanes > 0 && heardPanes == panes.size();
    }

    private boolean isComplete() {
        return isHeard() && leastOpenThrough == Long.MAX_VALUE;
    }

    boolean hasGap() {
        return leastOpenThrough < through;
    }

    boolean isWhole() {
        return !hasGap() && !withholds;
    }

    /** The elapsed time until which all the site's batches are covered. Once the last pane is sealed, no batch can be lacking. */
    private long cutAt(Now now) {
        return isHeard() && panes.getLast().parts().get(site) instanceof PaneSnapshot.Part last && last.isComplete()
                ? now.elapsed()
                : cutAt;
    }

    SiteContribution contribution(SiteLocation place, Now now) {
        return new SiteContribution(
                place,
                through,
                cutAt(now),
                isSlowed,
                null,
                isComplete(),
                !isWhole(),
                false,
                records,
                late,
                silentProducers);
    }

    /** A run of panes that are complete and exact is written as one source of no chain, since any frames that give that are as good. */
    AnswerProvenance.Knowledge knowledge(long lossAt) {
        var unwritten = new ArrayList<SourceFrames>();
        var written = new ArrayList<SourceFrames>();
        var runs = new ArrayList<SourceFrames>();
        for (int place = 0; place < panes.size(); place++) {
            if (panes.get(place).parts().get(site) instanceof PaneSnapshot.Part part) {
                boolean isSettled = part.isComplete() && !part.withholds();
                for (SourceFrames source : part.sources()) {
                    (isSettled ? unwritten : written).add(inPane(place, source));
                }
                if (isSettled) {
                    boolean goesOn = !runs.isEmpty() && runs.getLast().lastFrame() == place - 1;
                    runs.add(new SourceFrames(
                            FrameChainId.NONE, goesOn ? runs.removeLast().firstFrame() : place, place));
                }
            }
        }
        List<SourceFrames> sources =
                Stream.of(unwritten, written, runs).flatMap(List::stream).toList();
        return new AnswerProvenance.Knowledge(lossAt, through, isWhole() ? through : -1, sources, unwritten.size());
    }

    private static SourceFrames inPane(int place, SourceFrames source) {
        var chain = new FrameChainId(source.chain().term(), source.chain().serial() * PANES_PER_CHAIN + place);
        return new SourceFrames(chain, source.firstFrame(), source.lastFrame());
    }
}
