package skycube.site;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import skycube.cube.Span;
import skycube.wire.OverdueProducers;

class SilentProducersTest {
    @Test
    void theOverdueProducersDateFromWhenTheSealsLastPassedOverFewer() {
        SilentProducers silence = SilentProducers.NONE
                .with(new SilentProducers.Mark(new Span(0, 10_000), 1))
                .with(new SilentProducers.Mark(new Span(20_000, 40_000), 1))
                .with(new SilentProducers.Mark(new Span(40_000, 60_000), 2))
                .with(new SilentProducers.Mark(new Span(60_000, 80_000), 1));

        assertThat(silence.overdueAt(20_000, 2_000)).isEqualTo(OverdueProducers.NONE);
        assertThat(silence.overdueAt(55_000, 2_000)).isEqualTo(new OverdueProducers(2, 47_000));
        assertThat(silence.overdueAt(80_000, 2_000)).isEqualTo(new OverdueProducers(1, 27_000));
        assertThat(silence.overdueAt(85_000, 2_000)).isEqualTo(OverdueProducers.NONE);
    }
}
