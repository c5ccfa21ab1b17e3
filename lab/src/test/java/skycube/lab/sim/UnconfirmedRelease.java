package skycube.lab.sim;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import skycube.cube.ByteWriter;
import skycube.hub.model.HubDependencies;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.lab.sim.world.TestHooks;
import skycube.wire.Fleet;
import skycube.wire.vote.FinalWindowClaims;

/** Starts both hubs with a fleet of an earlier format, by default that of release 0.3, as in a cluster that was upgraded and could still be rolled back. */
final class UnconfirmedRelease implements TestHooks {
    private final Set<String> started = new HashSet<>();
    private final int format;

    UnconfirmedRelease() {
        this(9);
    }

    UnconfirmedRelease(int format) {
        this.format = format;
    }

    @Override
    public HubDependencies hub(HubDependencies parts) {
        if (started.add(parts.name())) {
            Fleet file = parts.draft();
            var out = new ByteWriter();
            new Fleet(1, TwoHubs.at(0), file.schema(), file.hubs(), file.sites(), file.finalsMillis(), file.history())
                    .withVoting(file.voters(), FinalWindowClaims.NONE)
                    .withFormat(format)
                    .write(out);
            parts.store().write(List.of(new Store.Put(StoreTable.FLEET.prefix(), out.toArray())));
        }
        return parts;
    }
}
