package skycube.hub.tails;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.NoSuchElementException;
import org.junit.jupiter.api.Test;
import skycube.cube.Span;
import skycube.hub.MemoryStore;
import skycube.hub.history.CountedLogPrefix;
import skycube.hub.ledger.WindowId;
import skycube.wire.LogHistory;
import skycube.wire.TailMessage.TailPiece;
import skycube.wire.TailMessage.TailSeal;
import skycube.wire.pages.SortedPage;

class TailStoreTest {
    private static final TailId ID = new TailId("fra", new WindowId(5, new Span(0, 60_000)));
    private static final TailSeal SEAL = new TailSeal(1, 7);
    private static final byte[] START = {};
    private static final LogHistory HISTORY = LogHistory.EMPTY.with(new LogHistory.Epoch(1, 0, 0, 0, false));

    private final MemoryStore disk = new MemoryStore();
    private CountedLogPrefix log = new CountedLogPrefix(HISTORY, 9, 0);
    private TailStore store = new TailStore(disk, _ -> log);

    @Test
    void afterAPowerLossATailGoesOnFromItsLastPageOnDisk() {
        append(START, SEAL, 'b', false);
        disk.sync();
        append(key('b'), SEAL, 'd', true);
        disk.losePower();
        store = new TailStore(disk, _ -> log);

        assertThat(store.isWhole(ID)).isFalse();
        assertThat(append(key('b'), SEAL, 'c', true)).isTrue();
        assertThat(store.find(ID).orElseThrow().run().index()).containsExactly(key('b'), key('c'));
    }

    @Test
    void aPageThatWouldLeaveAGapIsRefused() {
        append(START, SEAL, 'b', false);

        assertThat(append(key('c'), SEAL, 'd', true)).isFalse();
        assertThat(store.isWhole(ID)).isFalse();
    }

    @Test
    void aPageOfALogThatTheHubDoesNotFollowIsRefused() {
        assertThat(append(START, new TailSeal(2, 7), 'b', true)).isFalse();
        assertThat(append(START, new TailSeal(1, 10), 'b', true)).isFalse();
        log = new CountedLogPrefix(HISTORY.with(new LogHistory.Epoch(2, 6, 0, 0, false)), 9, 0);
        assertThat(append(START, SEAL, 'b', true)).isFalse();
    }

    @Test
    void aLossOfDataVoidsATailAlthoughTheWindowIsSealedAtTheSamePosition() {
        append(START, SEAL, 'b', false);
        log = new CountedLogPrefix(HISTORY.with(new LogHistory.Epoch(2, 3, 0, 0, true)), 9, 2);

        assertThat(store.find(ID)).isEmpty();
        assertThat(append(key('b'), new TailSeal(2, 7), 'd', true)).isFalse();
        assertThat(append(START, new TailSeal(2, 7), 'a', true)).isTrue();
        assertThat(store.find(ID).orElseThrow().run().index()).containsExactly(key('a'));
    }

    @Test
    void theOtherHubGetsThePageThatHasItsNextKeyOnceThatHasCome() {
        append(START, SEAL, 'b', false);
        assertThat(store.pieceFrom(ID, key('b'))).isEmpty();
        append(key('b'), SEAL, 'd', true);

        assertThat(store.pieceFrom(ID, key('a')).orElseThrow().page().end()).isEqualTo(key('b'));
        assertThat(store.pieceFrom(ID, key('b')).orElseThrow().page().end()).isEqualTo(key('d'));
        assertThat(store.pieceFrom(ID, key('z')).orElseThrow().isLast()).isTrue();
    }

    @Test
    void aStartDeletesTheRunsOfSortsAndKeepsTheTails() {
        append(START, SEAL, 'b', true);
        StoredPageRun sorted = store.newScratchRun().with(SortedPage.EMPTY, change -> disk.write(List.of(change)));
        store = new TailStore(disk, _ -> log);
        store.deleteLeftovers();

        assertThatThrownBy(() -> sorted.page(0)).isInstanceOf(NoSuchElementException.class);
        assertThat(store.find(ID).orElseThrow().run().page(0).end()).isEqualTo(key('b'));
    }

    private boolean append(byte[] from, TailSeal seal, char end, boolean isLast) {
        return store.append(ID, from, new TailPiece(seal, new SortedPage(key(end), new byte[0]), isLast));
    }

    private static byte[] key(char letter) {
        return new byte[] {(byte) letter};
    }
}
