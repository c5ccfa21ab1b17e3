package skycube.site;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RetentionHorizonTest {
    private static final long DAY = 86_400_000;
    private static final long BEGUN = 20_000 * DAY;
    private static final Retention RETENTION = new Retention(DAY, 7 * DAY, 400 * DAY);

    @Test
    void aSiteThatIsYoungerThanItsRetentionCallsNoSpanExpired() {
        RetentionHorizon first = RetentionHorizon.NONE.afterSeal(BEGUN, BEGUN, RETENTION);

        assertThat(first.afterSeal(BEGUN + DAY - 5_000, BEGUN + DAY, RETENTION).recordsFrom())
                .isZero();
        assertThat(first.afterSeal(BEGUN + DAY, BEGUN + DAY, RETENTION).recordsFrom())
                .isEqualTo(BEGUN);
        assertThat(first.afterSeal(BEGUN + DAY + 5_000, BEGUN + DAY, RETENTION).recordsFrom())
                .isEqualTo(BEGUN + 5_000);
    }
}
