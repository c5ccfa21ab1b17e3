package skycube.lab.sim;

import skycube.hub.Hub;
import skycube.lab.sim.world.Seams;

/** Makes the hubs keep their finals for five minutes only. */
final class FiveMinuteFinals implements Seams {
    @Override
    public Hub.Parts hub(Hub.Parts parts) {
        return new Hub.Parts(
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
