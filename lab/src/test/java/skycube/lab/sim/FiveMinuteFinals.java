package skycube.lab.sim;

import skycube.hub.model.HubParts;
import skycube.lab.sim.world.Seams;

/** Makes the hubs keep their finals for five minutes only. */
final class FiveMinuteFinals implements Seams {
    @Override
    public HubParts hub(HubParts parts) {
        return new HubParts(
                parts.layout(),
                parts.name(),
                parts.store(),
                parts.keys(),
                parts.dialer(),
                parts.codec(),
                parts.workers(),
                parts.random(),
                parts.memoryBytes(),
                parts.capacity(),
                300_000);
    }
}
