package skycube.shipper.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class IngestTokenTest {
    @Test
    void aNewTokenIsUsedBeforeTheOldOneIsRefused() throws InterruptedException {
        var file = new AtomicReference<>("old");
        var token = new IngestToken(file::get, true);

        file.set("new");
        Thread.sleep(1_100);

        assertThat(token.text()).isEqualTo("new");
    }
}
