package skycube.site.uplink;

import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import skycube.cube.Now;
import skycube.cube.ViewDemand;
import skycube.cube.aggregate.ExactPercentileView;
import skycube.site.SiteSchema;
import skycube.wire.TailMessage.TailRequest;

/** Makes a site's frames and tails from its cube. */
public final class CubeReports implements ReportSource {
    private final Uplink.Parts parts;
    private final SiteSchema schema;
    private final StandbyFrames standby;
    private SortedMap<Long, List<ViewDemand>> demands = new TreeMap<>();

    public CubeReports(Uplink.Parts parts) {
        this.parts = parts;
        schema = new SiteSchema(parts.layout().schema(), parts.catalog()::catalog);
        standby = new StandbyFrames(parts, schema);
    }

    @Override
    public FrameSource beginFrames(Now now) {
        return standby.take().orElseGet(() -> new FrameScheduler(parts, schema, now));
    }

    @Override
    public void standBy(boolean mayRehearse, Now now) {
        standby.poll(mayRehearse, now);
    }

    @Override
    public void demand(SortedMap<Long, List<ViewDemand>> byView) {
        demands = byView;
    }

    @Override
    public Optional<TailLoad> loadTail(TailRequest request, long epoch, long memoryBytes) {
        boolean ofValues = !demands.containsKey(request.view());
        return Optional.ofNullable(demands.get(ofValues ? ExactPercentileView.idOf(request.view()) : request.view()))
                .map(found ->
                        new TailLoad(parts.cube(), found.getFirst().view(), ofValues, request, epoch, memoryBytes));
    }
}
