package skycube.site.uplink;

import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import skycube.cube.Now;
import skycube.cube.ViewDemand;
import skycube.wire.TailMessage.TailRequest;

/** Makes the frames and tails that an {@link Uplink} delivers. A node uses {@link CubeReports}. The lab lets many uplinks share one. */
public interface ReportSource {
    /** The frames of a chain that owes nothing to an earlier one. */
    FrameSource beginFrames(Now now);

    /**
     * Call it while no chain is running, so that the next can be readied.
     *
     * @param mayRehearse whether a follower should practise taking over
     */
    default void standBy(boolean mayRehearse, Now now) {}

    /** Says which views there are to load tails of, by their ids on the link. */
    void demand(SortedMap<Long, List<ViewDemand>> byView);

    /**
     * Empty if the tail cannot be loaded yet, as while no query that this site knows has its view.
     *
     * @param epoch the log's newest
     */
    Optional<TailLoad> loadTail(TailRequest request, long epoch, long memoryBytes);
}
