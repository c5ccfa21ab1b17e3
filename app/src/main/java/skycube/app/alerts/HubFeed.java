package skycube.app.alerts;

import java.util.OptionalLong;
import java.util.SortedMap;
import skycube.cube.Now;
import skycube.cube.Schema;
import skycube.hub.Hub;
import skycube.hub.alerts.AnswerFeed;
import skycube.hub.model.Follower;
import skycube.hub.model.HubStatus;
import skycube.sql.Plan;
import skycube.wire.Definition;

/** Gives alerts the same answers that a stream gets. */
public record HubFeed(Hub hub, Schema schema) implements AnswerFeed {
    @Override
    public void setPresentSince(long time) {
        hub.peerPresence().setOwn(time);
    }

    @Override
    public long twinPresentSince() {
        return hub.peerPresence().peers();
    }

    @Override
    public boolean isServing(Now now) {
        hub.noticePause(now);
        return hub.waitingFor().isEmpty();
    }

    @Override
    public HubStatus status(Now now) {
        return hub.status(now);
    }

    @Override
    public long time(Now now) {
        return hub.time(now);
    }

    @Override
    public SortedMap<String, Definition> queries() {
        return hub.definitions();
    }

    @Override
    public Shape shapeOf(Definition query) {
        Plan plan = Plan.compileStored(schema, query.sql());
        return new Shape(plan.keyOutputs(), plan.hasUpperLimit());
    }

    @Override
    public boolean follow(String name, Follower follower, Now now) {
        return hub.follow(name, OptionalLong.empty(), null, follower, now);
    }
}
