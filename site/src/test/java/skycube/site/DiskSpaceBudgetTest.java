package skycube.site;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DiskSpaceBudgetTest {
    private static final long MEGABYTE = 1 << 20;

    @Test
    void onADiskThatAnotherProgramHasFilledThePanesGetAllThatTheLogDoesNotNeed() {
        assertThat(DiskSpaceBudget.bytesForPanes(3 * MEGABYTE, MEGABYTE)).isBetween(MEGABYTE, 2 * MEGABYTE - 1);
        assertThat(DiskSpaceBudget.bytesForPanes(3 * MEGABYTE, 3 * MEGABYTE)).isZero();
    }
}
