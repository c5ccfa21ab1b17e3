package skycube.hub.links;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import skycube.cube.Fold;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.wire.Report;

class BacklogForecastTest {
    private static final ViewShape SHAPE = new ViewShape(List.of(), List.of(Fold.COUNT), 0);
    private static final long LISTING = 2_500;

    private final BacklogForecast backlog = new BacklogForecast();

    @Test
    void amongThousandsOfViewsADearOneKeepsItsOwnPriceAndTheCheapOnesShareTheirs() {
        var sealed = new Report.Status(new Span(0, 60_000), true, 1, 0, null, List.of());
        for (long view = 0; view < 5_000; view++) {
            var report = new Report(view, SHAPE, 1, List.of(), false, List.of(), List.of(sealed));
            backlog.onReport(report, view == LISTING ? 300_000 : 20, new Now(0, 0));
        }

        assertThat(bytesFor(Map.of(LISTING, 2L))).isEqualTo(600_000);
        assertThat(bytesFor(Map.of(LISTING, 1L, 1_000L, 3L, 4_999L, 1L, 77_777L, 1L)))
                .isEqualTo(300_100);
    }

    private long bytesFor(Map<Long, Long> windowsByView) {
        int windows = windowsByView.values().stream().mapToInt(Long::intValue).sum();
        return backlog.bytes(new BacklogForecast.Debt(
                windows, OptionalLong.empty(), List.of(new BacklogForecast.Unsent(windows, windowsByView)), 0));
    }
}
