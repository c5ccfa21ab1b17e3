package skycube.site.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.cube.Filter;
import skycube.cube.Now;
import skycube.cube.PartialTotals;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.SpillFiles;
import skycube.cube.View;
import skycube.wire.FrameCodec;
import skycube.wire.OrderMessage.Ask;

/** Three views each owe a window, and the heap has room to load only one of those at a time. */
class WindowLoadAdmissionTest {
    private static final Span WINDOW = new Span(0, 60_000);

    private final List<CompletableFuture<PartialTotals>> loading = new ArrayList<>();
    private final SealedCube cube = new SealedCube(Map.of()) {
        @Override
        public CompletableFuture<PartialTotals> load(View view, Span span, Overflow overflow) {
            loading.add(new CompletableFuture<>());
            return loading.getLast();
        }
    };
    private final List<View> views = Stream.of("domain", "path", "section")
            .map(name -> List.of(Schema.CDN.column(name).orElseThrow()))
            .map(keys -> new View(Filter.all(), keys, List.of(View.Measure.RECORDS), List.of()))
            .toList();
    private final List<ViewReporter> channels = views.stream()
            .map(view -> new ViewReporter(cube, view.id(), view, Schema.CDN, OutboxBudget.UNLIMITED.newPool()))
            .toList();
    private final WindowLoadAdmission admission = new WindowLoadAdmission(new OutboxBudget(64 << 20, () -> 0), 8 << 20);

    @Test
    void viewsWhoseLoadsHaveFailedSideBySideTakeTurnsOnAShortDisk() {
        for (int second = 0; second < 20; second++) {
            var now = new Now(1_000L * second, 0);
            poll(now);
            finishLoads();
            poll(now);
            askForWhatLacks(now);
        }

        assertThat(channels)
                .noneMatch(channel -> channel.windows().outboxes().isLoading())
                .allMatch(channel -> channel.windows().outboxes().all().size() == 1);
    }

    @Test
    void aWindowThatASlowHubKeepsAskingForIsEvictedOnlyAFewTimes() {
        ViewReporter channel = channels.getFirst();
        int loads = 0;
        for (int second = 0; second < 200; second++) {
            var now = new Now(1_000L * second, 0);
            if (second % 10 == 0) {
                channel.windows()
                        .onAsk(new Ask(0, WINDOW, false, List.of(), List.of(), List.of()), 0, WINDOW.end(), now);
            }
            poll(now);
            loads += loading.size();
            finishLoads();
            poll(now);
            var draft = new FrameDraft(FrameCodec.STANDARD.encoder(), new WorkTimer(() -> 0), second, 100_000, 100_000);
            List<WindowOutbox> owing = channel.windows().outboxes().all().stream()
                    .filter(outbox -> outbox.backlog() > 0)
                    .toList();
            channel.topUp(owing, 100_000, draft, now);
            channel.windows().evictIdle(3_000, 0, now);
        }

        assertThat(loads).isEqualTo(3);
    }

    private void poll(Now now) {
        admission.tidy(channels, now);
        channels.forEach(channel -> channel.poll(admission.roomOf(channel.windows()), _ -> {}, now));
    }

    private void finishLoads() {
        if (loading.size() == 1) {
            loading.getFirst().complete(PartialTotals.empty(views.getFirst().shape()));
        }
        loading.forEach(load -> load.completeExceptionally(new SpillFiles.NoRoomException(1, new IOException("full"))));
        loading.clear();
    }

    private void askForWhatLacks(Now now) {
        var ask = new Ask(0, WINDOW, false, List.of(), List.of(), List.of());
        channels.stream()
                .map(ViewReporter::windows)
                .filter(windows -> windows.outboxes().all().isEmpty())
                .forEach(windows -> windows.onAsk(ask, 0, WINDOW.end(), now));
    }
}
