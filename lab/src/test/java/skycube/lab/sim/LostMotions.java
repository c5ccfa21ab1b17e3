package skycube.lab.sim;

import java.util.function.Predicate;
import skycube.lab.sim.world.Seams;
import skycube.wire.Endpoint;
import skycube.wire.FleetMessage;
import skycube.wire.Message;
import skycube.wire.Messages;
import skycube.wire.PeerMessage;
import skycube.wire.VoteRequest;

/** Keeps some requests for votes from the sites, while all else reaches them. */
final class LostMotions implements Seams {
    private Predicate<VoteRequest> isLost = _ -> false;

    void lose(Class<? extends VoteRequest> kind) {
        isLost = kind::isInstance;
    }

    void loseNone() {
        isLost = _ -> false;
    }

    @Override
    public Endpoint endpoint(Endpoint real) {
        return Tampering.around(
                Endpoint.class,
                real,
                "onMessage",
                (arguments, deliver) -> isLost(Messages.decode((byte[]) arguments[1])) ? null : deliver.get());
    }

    private boolean isLost(Message message) {
        return switch (message) {
            case PeerMessage.Relayed relayed -> isLost(relayed.message());
            case FleetMessage.ToVoter toVoter -> isLost.test(toVoter.request());
            default -> false;
        };
    }
}
