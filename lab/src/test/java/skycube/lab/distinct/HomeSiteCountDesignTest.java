package skycube.lab.distinct;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Playing a minute checks each bound, and the final count. */
class HomeSiteCountDesignTest {
    @Test
    void theCountIsRightWhereverClientsGoAndSavesMostBytesIfTheyKeepToOneSite() {
        assertThat(secondMinute(new HomeSiteCountDesign(3), 0.03))
                .isLessThan(secondMinute(new SendAllAddressesDesign(3, true), 0.03) / 3);
        assertThat(secondMinute(new HomeSiteCountDesign(3), 1))
                .isGreaterThan(3 * secondMinute(new HomeSiteCountDesign(3), 0.03));
    }

    private static long secondMinute(DistinctCountDesign design, double strayShare) {
        var visitors = new VisitorGenerator(3, 10_000, 40, strayShare, new SplittableRandom(1));
        DistinctCommand.play(design, visitors);
        return DistinctCommand.play(design, visitors).bytes();
    }
}
