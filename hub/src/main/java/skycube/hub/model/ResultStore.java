package skycube.hub.model;

import java.util.List;
import java.util.Optional;
import skycube.cube.Span;

/** Keeps results that were computed from final answers, for as long as those are kept. It is safe for any thread. */
public interface ResultStore {
    /** @param name it tells apart the results that lie beside that plan's answer for that window */
    record Address(long plan, Span window, long name) {}

    Optional<List<byte[]>> get(Address address);

    /** @param blocks one at least. They are synced with the hub's next writes */
    void put(Address address, List<byte[]> blocks);
}
