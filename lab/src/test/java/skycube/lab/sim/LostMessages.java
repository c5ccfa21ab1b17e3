package skycube.lab.sim;

import java.util.function.BiPredicate;
import skycube.lab.sim.world.TestHooks;
import skycube.wire.CatalogMessage;
import skycube.wire.Connection;
import skycube.wire.Endpoint;
import skycube.wire.Message;
import skycube.wire.MessageCodec;

/** Keeps some messages from every node, by their sender and their kind. */
final class LostMessages implements TestHooks {
    private BiPredicate<String, Message> isLost = (_, _) -> false;

    void lose(BiPredicate<String, Message> those) {
        isLost = those;
    }

    @Override
    public Endpoint endpoint(Endpoint real) {
        return Tampering.around(
                Endpoint.class,
                real,
                "onMessage",
                (arguments, deliver) ->
                        isLost.test(((Connection) arguments[0]).peer(), MessageCodec.decode((byte[]) arguments[1]))
                                ? null
                                : deliver.get());
    }

    static boolean hasEntries(Message message) {
        return message instanceof CatalogMessage.Definitions || message instanceof CatalogMessage.Differences;
    }
}
