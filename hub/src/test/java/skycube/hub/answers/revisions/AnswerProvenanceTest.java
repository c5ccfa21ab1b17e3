package skycube.hub.answers.revisions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import skycube.hub.answers.revisions.AnswerProvenance.Knowledge;
import skycube.hub.ledger.SourceFrames;
import skycube.wire.FrameChainId;

final class AnswerProvenanceTest {
    private static final FrameChainId MISSED = new FrameChainId(1, 0);
    private static final FrameChainId HEARD = new FrameChainId(2, 0);

    private final AnswerProvenance theirs = revision(MISSED, 10, false, false);

    @Test
    void sitesThatWereWholeInTurnMakeUpForMissedFrames() {
        AnswerProvenance first = revision(HEARD, 11, true, false);
        AnswerProvenance second = revision(HEARD, 12, false, true);

        assertThat(second.follows(theirs, false, false)).isFalse();
        assertThat(second.remembering(first).follows(theirs, false, false)).isTrue();
    }

    @Test
    void aSiteThatWasWholeOnlyBeforeTheOtherRevisionDoesNot() {
        AnswerProvenance first = revision(HEARD, 9, true, false);
        AnswerProvenance second = revision(HEARD, 12, false, true);

        assertThat(second.remembering(first).follows(theirs, false, false)).isFalse();
    }

    @Test
    void missedFramesDoNotMatterOnceALaterChainHasOutdoneThem() {
        List<SourceFrames> both = List.of(new SourceFrames(MISSED, 0, 5), new SourceFrames(HEARD, 0, 10));
        AnswerProvenance mine = revision(HEARD, 10, false, false);

        assertThat(mine.follows(written(new Knowledge(0, 10, -1, both, 0)), false, false))
                .isFalse();
        assertThat(mine.follows(written(new Knowledge(0, 10, -1, both, 1)), false, false))
                .isTrue();
    }

    @Test
    void aRevisionBindsOnlyWithinOneHistoryOfASitesLog() {
        AnswerProvenance beforeLoss = written(new Knowledge(0, 90, -1, List.of(), 0));
        AnswerProvenance afterLoss = written(new Knowledge(7_000, 20, -1, List.of(), 0));
        AnswerProvenance later = written(new Knowledge(7_000, 30, -1, List.of(), 0));

        assertThat(afterLoss.covers(afterLoss.owedOf(beforeLoss, List.of()))).isTrue();
        assertThat(beforeLoss.covers(beforeLoss.owedOf(afterLoss, List.of()))).isFalse();
        assertThat(afterLoss.covers(afterLoss.owedOf(later, List.of()))).isFalse();
        assertThat(afterLoss.covers(afterLoss.owedOf(later, List.of("ams")))).isTrue();
    }

    @Test
    void aShortRevisionOfManySitesSaysTheSameInLessText() {
        var random = new SplittableRandom(1);
        var sites = new TreeMap<String, Knowledge>();
        for (int site = 0; site < 300; site++) {
            long first = random.nextLong(100_000);
            List<SourceFrames> sources =
                    List.of(new SourceFrames(MISSED, 7, 9), new SourceFrames(HEARD, first, first + 12));
            sites.put(
                    "site" + site,
                    new Knowledge(
                            site / 299, random.nextLong(1 << 24), -1, sources.subList(site % 50 == 0 ? 0 : 1, 2), 0));
        }
        var revision = new AnswerProvenance(60_000, false, sites);

        String shorter = CompactProvenanceCodec.of(revision.text());

        assertThat(AnswerProvenance.parse(shorter)).isEqualTo(revision);
        assertThat(shorter.length()).isLessThan(revision.text().length() / 2);
        assertThatThrownBy(() -> AnswerProvenance.parse(shorter.substring(0, 401)))
                .isInstanceOf(IllegalArgumentException.class);
    }

    private static AnswerProvenance written(Knowledge ams) {
        return AnswerProvenance.parse(new AnswerProvenance(0, false, new TreeMap<>(Map.of("ams", ams))).text());
    }

    private static AnswerProvenance revision(FrameChainId chain, long through, boolean amsIsWhole, boolean fraIsWhole) {
        List<SourceFrames> sources = List.of(new SourceFrames(chain, 0, through));
        var ams = new Knowledge(0, through, amsIsWhole ? through : -1, sources, 0);
        var fra = new Knowledge(0, through, fraIsWhole ? through : -1, sources, 0);
        return new AnswerProvenance(0, false, new TreeMap<>(Map.of("ams", ams, "fra", fra)));
    }
}
