package skycube.site.log.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import skycube.cube.Span;
import skycube.testing.KnownBug;

class SiteDrainTest {
    @Test
    @KnownBug(value = "/health turns producers away from a closing drain, and nothing is marked", failsWith = "marks")
    void aSiteThatIsUnhealthyWhileItWaitsForEarlierRecordsMarksTheirFinals() {
        long sealedBefore = 60_000;
        SiteDrain drain = SiteDrain.NONE.askedFor(new Span(100_000, 200_000), sealedBefore);

        assertThat(drain.describe(sealedBefore).isEmpty() || drain.marksBefore() > sealedBefore)
                .as("it is healthy, or marks the time that it has yet to seal")
                .isTrue();
    }
}
