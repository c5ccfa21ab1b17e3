package skycube.lab.sim;

import java.util.Optional;
import java.util.function.Predicate;
import skycube.lab.sim.world.TestHooks;
import skycube.wire.Endpoint;
import skycube.wire.FleetMessage;
import skycube.wire.Message;
import skycube.wire.MessageCodec;
import skycube.wire.PeerMessage;
import skycube.wire.VoteRequest;

/** Keeps some requests for votes from the sites, while all else reaches them. */
final class LostMotions implements TestHooks {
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
                (arguments, deliver) ->
                        requestIn((byte[]) arguments[1]).filter(isLost).isPresent() ? null : deliver.get());
    }

    static Optional<VoteRequest> requestIn(byte[] message) {
        return requestIn(MessageCodec.decode(message));
    }

    private static Optional<VoteRequest> requestIn(Message message) {
        return switch (message) {
            case PeerMessage.Relayed relayed -> requestIn(relayed.message());
            case FleetMessage.ToVoter toVoter -> Optional.of(toVoter.request());
            default -> Optional.empty();
        };
    }
}
