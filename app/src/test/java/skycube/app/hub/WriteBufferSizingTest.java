package skycube.app.hub;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteBufferSizingTest {
    @ParameterizedTest(name = "{0} MB of heap and {1} MB of disk")
    @CsvSource({
        "14000, 500000, 128",
        "200000, 500000, 128",
        "4000, 500000, 32",
        "512, 500000, 16",
        "14000, 10000, 32",
        "14000, 0, 16"
    })
    void theBuffersAreLargeOnlyIfBothHeapAndDiskAre(long heapMegabytes, long diskMegabytes, long megabytes) {
        assertThat(WriteBufferSizing.bytesFor(heapMegabytes << 20, diskMegabytes << 20))
                .isEqualTo(megabytes << 20);
    }
}
