package skycube.site.uplink;

import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Consumer;
import skycube.cube.Now;
import skycube.cube.ViewDemand;
import skycube.wire.FlowMessage.FlowControl;
import skycube.wire.FrameMessage.Progress;
import skycube.wire.Message;
import skycube.wire.OrderMessage.Orders;

/** The frames of one chain, and of those that renew it. {@link FrameScheduler} explains each method. */
public interface FrameSource {
    record Built(byte[] frame, Progress progress) {}

    void demand(SortedMap<Long, List<ViewDemand>> byView, Now now);

    void onOrders(Orders orders, Now now);

    void poll(Consumer<Message> toHubs, Now now);

    void heed(List<FlowControl> outlooks, Now now);

    void heed(FrameCredit credit);

    void setTailBytes(long unsent);

    Optional<Built> build(long number, long bytesPerSecond, long boldestBytes, Now now);

    void breakSilence();

    /** Whether its next frames need a new chain, although the hubs could follow the present one. */
    default boolean needsNewChain() {
        return false;
    }

    void startOver();

    void close();

    long sealedBefore();

    long backlogBytes();
}
