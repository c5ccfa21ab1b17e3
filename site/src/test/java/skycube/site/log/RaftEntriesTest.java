package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import skycube.site.log.raft.RunningRatisServer;

class RaftEntriesTest {
    private final RaftEntries entries = new RaftEntries();

    @Test
    void aLargeParcelComesOutWholeWithItsLastPiece() {
        byte[] large = noise(3 * RaftEntries.PIECE_BYTES);
        List<byte[]> pieces = RaftEntries.pack(1, List.of(new byte[] {7}, large));

        assertThat(pieces).hasSize(4).allMatch(piece -> piece.length <= RunningRatisServer.MAX_ENTRY_BYTES);
        pieces.subList(0, 3).forEach(piece -> assertThat(entries.add(piece)).isEmpty());
        assertThat(entries.isBetweenParcels()).isFalse();
        assertThat(entries.add(pieces.getLast())).containsExactly(new byte[] {7}, large);
        assertThat(entries.isBetweenParcels()).isTrue();
    }

    @Test
    void piecesOfTwoBrokenParcelsAreNotJoined() {
        List<byte[]> first = RaftEntries.pack(1, List.of(noise(RaftEntries.PIECE_BYTES)));
        List<byte[]> second = RaftEntries.pack(2, List.of(noise(RaftEntries.PIECE_BYTES)));

        entries.add(first.getFirst());
        assertThat(entries.add(second.getLast())).isEmpty();
        assertThat(entries.add(first.getLast())).isEmpty();
        assertThat(entries.add(RaftEntries.pack(3, List.of(new byte[] {7})).getFirst()))
                .containsExactly(new byte[] {7});
    }

    private static byte[] noise(int length) {
        byte[] bytes = new byte[length];
        new SplittableRandom(length).nextBytes(bytes);
        return bytes;
    }
}
