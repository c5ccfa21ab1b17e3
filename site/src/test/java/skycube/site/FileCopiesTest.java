package skycube.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FileCopiesTest {
    private static final int PAGE = 4_096;

    private final byte[] sound = new byte[30 * PAGE];

    FileCopiesTest() {
        new SplittableRandom(1).nextBytes(sound);
    }

    @Test
    void threeCopiesOutvoteAnyNumberOfDamagedPlaces() {
        List<FileCopies.Copy> copies = IntStream.range(0, 3)
                .mapToObj(first -> withZeroedPages(
                        IntStream.range(0, 10).map(each -> first + 3 * each).toArray()))
                .toList();

        assertThat(recover(copies)).contains(sound);
    }

    @Test
    void twoCopiesMendSixDamagedPlacesWhileTheThirdCannotBeRead() {
        FileCopies.Copy failing = _ -> {
            throw new IOException("the node is down");
        };

        assertThat(recover(List.of(withZeroedPages(0, 9, 20), failing, withZeroedPages(4, 12, 29))))
                .contains(sound);
    }

    @Test
    void nothingIsRecoveredIfEveryCopyIsDamagedInTheSamePlace() {
        assertThat(recover(List.of(withZeroedPages(3), withZeroedPages(3, 5), withZeroedPages(3, 7))))
                .isEmpty();
    }

    private Optional<byte[]> recover(List<FileCopies.Copy> copies) {
        return new FileCopies(copies).recover(0, sound.length, bytes -> Arrays.equals(bytes, sound));
    }

    private FileCopies.Copy withZeroedPages(int... pages) {
        byte[] bytes = sound.clone();
        Arrays.stream(pages).forEach(page -> Arrays.fill(bytes, page * PAGE, (page + 1) * PAGE, (byte) 0));
        return offset -> Arrays.copyOfRange(bytes, (int) offset, (int) Math.min(bytes.length, offset + 10_000));
    }
}
