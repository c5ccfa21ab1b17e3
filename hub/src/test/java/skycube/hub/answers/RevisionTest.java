package skycube.hub.answers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import skycube.hub.answers.Revision.Knowledge;
import skycube.hub.ledger.Source;
import skycube.wire.Chain;

final class RevisionTest {
    private static final Chain MISSED = new Chain(1, 0);
    private static final Chain HEARD = new Chain(2, 0);

    private final Revision theirs = revision(MISSED, 10, false, false);

    @Test
    void sitesThatWereWholeInTurnMakeUpForMissedFrames() {
        Revision first = revision(HEARD, 11, true, false);
        Revision second = revision(HEARD, 12, false, true);

        assertThat(second.follows(theirs, false, false)).isFalse();
        assertThat(second.remembering(first).follows(theirs, false, false)).isTrue();
    }

    @Test
    void aSiteThatWasWholeOnlyBeforeTheOtherRevisionDoesNot() {
        Revision first = revision(HEARD, 9, true, false);
        Revision second = revision(HEARD, 12, false, true);

        assertThat(second.remembering(first).follows(theirs, false, false)).isFalse();
    }

    @Test
    void missedFramesDoNotMatterOnceALaterChainHasOutdoneThem() {
        List<Source> both = List.of(new Source(MISSED, 0, 5), new Source(HEARD, 0, 10));
        Revision mine = revision(HEARD, 10, false, false);

        assertThat(mine.follows(written(new Knowledge(0, 10, -1, both, 0)), false, false))
                .isFalse();
        assertThat(mine.follows(written(new Knowledge(0, 10, -1, both, 1)), false, false))
                .isTrue();
    }

    @Test
    void aRevisionBindsOnlyWithinOneHistoryOfASitesLog() {
        Revision beforeLoss = written(new Knowledge(0, 90, -1, List.of(), 0));
        Revision afterLoss = written(new Knowledge(7_000, 20, -1, List.of(), 0));
        Revision later = written(new Knowledge(7_000, 30, -1, List.of(), 0));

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
            List<Source> sources = List.of(new Source(MISSED, 7, 9), new Source(HEARD, first, first + 12));
            sites.put(
                    "site" + site,
                    new Knowledge(
                            site / 299, random.nextLong(1 << 24), -1, sources.subList(site % 50 == 0 ? 0 : 1, 2), 0));
        }
        var revision = new Revision(60_000, false, sites);

        String shorter = ShortRevision.of(revision.text());

        assertThat(Revision.parse(shorter)).isEqualTo(revision);
        assertThat(shorter.length()).isLessThan(revision.text().length() / 2);
        assertThatThrownBy(() -> Revision.parse(shorter.substring(0, 401)))
                .isInstanceOf(IllegalArgumentException.class);
    }

    private static Revision written(Knowledge ams) {
        return Revision.parse(new Revision(0, false, new TreeMap<>(Map.of("ams", ams))).text());
    }

    private static Revision revision(Chain chain, long through, boolean amsIsWhole, boolean fraIsWhole) {
        List<Source> sources = List.of(new Source(chain, 0, through));
        var ams = new Knowledge(0, through, amsIsWhole ? through : -1, sources, 0);
        var fra = new Knowledge(0, through, fraIsWhole ? through : -1, sources, 0);
        return new Revision(0, false, new TreeMap<>(Map.of("ams", ams, "fra", fra)));
    }
}
