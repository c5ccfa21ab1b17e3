package skycube.lab.sim;

import skycube.hub.model.HubDependencies;
import skycube.lab.sim.world.TestHooks;

/** Makes the hubs keep their finals for five minutes only. */
final class FiveMinuteFinals implements TestHooks {
    @Override
    public HubDependencies hub(HubDependencies parts) {
        return new HubDependencies(
                parts.layout(),
                parts.name(),
                parts.store(),
                parts.signer(),
                parts.dialer(),
                parts.codec(),
                parts.workers(),
                parts.random(),
                parts.memoryBytes(),
                parts.capacity(),
                300_000);
    }
}
