package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import skycube.cube.Now;

class PendingRequestsTest {
    private final PendingRequests requests = new PendingRequests();

    @Test
    void aRequestThatWasPutOffHoldsTheSealUntilItsRetryIsDueAndOneThatWasSavedDoesNot() {
        requests.expect(new Now(0, 0)).close();
        try (var refused = requests.expect(new Now(1_000, 0))) {
            refused.onPutOff();
        }

        assertThat(requests.isEmpty())
                .as("nothing keeps the node from stopping")
                .isTrue();
        assertThat(requests.unsettledMillis(new Now(12_000, 0))).isEqualTo(11_000);
        assertThat(requests.unsettledMillis(new Now(16_000, 0))).isZero();
    }
}
